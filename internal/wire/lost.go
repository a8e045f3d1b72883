package wire

import "time"

// GoneAfter is how long repair gets to bring back a version that every store of its group lacks.
// Reads of it and new writes on it then fail.
const GoneAfter = 30 * time.Second
