//go:build !cgo

package tuning

func trimMalloc() {}
