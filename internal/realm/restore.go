package realm

// The inodes that a rollback or a clone makes are numbered apart, so that whoever
// resumes it gives them the same numbers. Their serial is firstCopy more than
//
//	| the restore (24 bits) | a count for each shard (28) |
const (
	firstCopy = 1 << 49
	countBits = 28

	// MaxRestores is how many rollbacks and clones a cluster can make in its life.
	MaxRestores = (1<<52-firstCopy)>>countBits - 1
	// MaxCopies is how many inodes one of them can make on one shard.
	MaxCopies = 1<<countBits - 1
)

// CopyIno returns the number of a copy. It is on the shard of its original, which
// owns the data that both name.
func CopyIno(original Ino, restore, count uint64) Ino {
	return FileIno(original.Shard(), firstCopy+restore<<countBits+count) | original&dirBit
}

// CopyTag turns an original's tag into that of the copy which a restore of some time makes, and back.
func CopyTag(tag uint64, time int64) uint64 { return tag ^ uint64(time)<<1 }

// IsCopy reports whether a rollback or a clone made the inode.
func (i Ino) IsCopy() bool { return i>>(shardBits+1) >= firstCopy }

// Copies returns the range of numbers, [first, end), that only one restore's copies have.
func Copies(restore uint64) (first, end Ino) {
	return FileIno(0, firstCopy+restore<<countBits), FileIno(0, firstCopy+(restore+1)<<countBits)
}

// IsCopyOf reports whether an inode was made by the given restore.
func (i Ino) IsCopyOf(restore uint64) bool {
	first, end := Copies(restore)
	return first <= i && i < end
}
