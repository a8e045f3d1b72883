package wire

// GapEndAfter returns an inode's gap_end after a change, which keeps so many of the file's bytes and has the given gap_end itself.
func GapEndAfter(before, kept, added uint64) uint64 { return max(min(before, kept), added) }
