//go:build !amd64

package mount

func oldPathArguments(int) []int { return nil }
