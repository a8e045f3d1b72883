//go:build !amd64

package mount

func oldPathArguments(int) []int { return nil }

// isOldRename errs on the safe side, since not every architecture has renameat.
func isOldRename(int) bool { return true }
