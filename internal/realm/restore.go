package realm

// The inodes that a rollback or a clone makes are numbered apart, so that whoever
// resumes it gives them the same numbers. Their serial is
//
//	| 0 0 1 | the restore (21 bits) | a count for each shard (28) |
const (
	copyBit   = 1 << 49
	countBits = 28

	// MaxRestores is how many rollbacks and clones a cluster can make in its life.
	MaxRestores = copyBit>>countBits - 1
	// MaxCopies is how many inodes one of them can make on one shard.
	MaxCopies = 1<<countBits - 1
)

// CopyIno returns the number of a copy. It is on the shard of its original, which
// owns the data that both name.
func CopyIno(original Ino, restore, count uint64) Ino {
	return FileIno(original.Shard(), copyBit|restore<<countBits|count) | original&dirBit
}
