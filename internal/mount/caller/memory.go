package caller

import "golang.org/x/sys/unix"

// Length returns how many bytes a thread's call asks to write to a file. It is 0 if procfs shows no such write.
func (c SystemCall) Length(thread uint32, target uint64) (bytes uint64) {
	_, buffers := c.writeTo(thread, target)
	for _, b := range buffers {
		bytes += b.size
	}
	return bytes
}

// Bytes returns the first bytes of that write, which begins at an offset. As the kernel does, it
// stops at memory that cannot be read and at the thread's limit on a file's size, and waits for pages that are absent.
func (c SystemCall) Bytes(thread uint32, target, offset, length uint64) []byte {
	var limit unix.Rlimit
	if unix.Prlimit(int(thread), unix.RLIMIT_FSIZE, nil, &limit) != nil {
		return nil
	}
	_, buffers := c.writeTo(thread, target)
	var theirs []unix.RemoteIovec
	var size uint64
	for _, b := range buffers {
		theirs, size = append(theirs, unix.RemoteIovec{Base: uintptr(b.address), Len: int(b.size)}), size+b.size
	}
	if size = min(size, limit.Cur-min(offset, limit.Cur), length); size == 0 {
		return nil
	}
	data := make([]byte, size)
	ours := unix.Iovec{Base: &data[0]}
	ours.SetLen(len(data))
	n, _ := unix.ProcessVMReadv(int(thread), []unix.Iovec{ours}, theirs, 0)
	return data[:max(n, 0)]
}
