package pagecache

// size bounds the kernel's size of an inode.
type size struct {
	// low and high are inclusive bounds. They hold now, and once the kernel has acted on all that the mount has said so far.
	low, high uint64
	// allowed is the greatest size that the kernel has been given since the latest measurement began.
	allowed uint64
	// expected is the size that the kernel has if it has ignored nothing that it was told.
	expected uint64
	// seen is a size that the kernel has been measured to have at least, and has not been told to go below since.
	seen uint64
	call call
	rise rise
	// late is the greatest size of the lateCalls: those of Lengthen that have outlasted their rises, and may not have been taken.
	late      uint64
	lateCalls int
}

// call is the latest write, fallocate or setattr, until it is known to be over. The kernel takes its size whatever
// crosses it, but only when the calling thread runs. The kernel keeps the inode locked until then, so there is at most one.
type call struct {
	size      uint64
	handle    uint64 // 0 if it has none.
	isSetattr bool   // It may lower the size too, and clear pages.
}

// rise is the mount's own Lengthen, while that is under way.
type rise struct {
	size uint64 // 0 once the kernel is known to have taken it.
	// alone says that nothing else can have given the kernel this size, so a measurement can show that it has been taken.
	alone bool
	low   uint64 // The lower bound when it is over.
}

// allow notes a size that the kernel may take in place of the one that it has.
func (s *size) allow(size uint64) {
	s.low, s.rise.low = min(s.low, size), min(s.rise.low, size)
	s.expected, s.seen = size, min(s.seen, size)
	s.allowRise(size)
}

// allowRise notes a size that the kernel may take if it has a smaller one.
func (s *size) allowRise(size uint64) {
	s.high, s.allowed, s.expected = max(s.high, size), max(s.allowed, size), max(s.expected, size)
	s.rise.alone = s.rise.alone && size < s.rise.size
}

// measured narrows the upper bound. outstanding is the result of beginMeasurement.
func (s *size) measured(size, outstanding uint64) {
	if s.rise.alone && size >= s.rise.size {
		s.rise.size = 0
	}
	s.high = min(s.high, max(size, outstanding, s.allowed))
}

// beginMeasurement returns the greatest size that the kernel has been given, and may be yet to take.
func (s *size) beginMeasurement() (outstanding uint64) {
	s.allowed = 0
	return max(s.call.size, s.rise.size, s.late)
}

// Reaches reports whether the kernel is sure to have this size at least.
func (f *File) Reaches(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return size <= f.size.low
}

// MayExceed reports whether the kernel may have a greater size.
func (f *File) MayExceed(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return size < f.size.high
}

// Differs reports whether the kernel is sure to have another size.
func (f *File) Differs(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return size < f.size.low || size > f.size.high
}
