package client

// CheckExpected is what a client does below level 5, at which no simulated cluster starts.
var CheckExpected = (*Client).checkExpected
