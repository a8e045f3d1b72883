//go:build !amd64

package mount

func oldPathArguments(int) []int { return nil }

// isOldRename knows renameat by its generic number, which newer architectures leave unused.
func isOldRename(call int) bool { return call == 38 }
