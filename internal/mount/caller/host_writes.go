package caller

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// hostWrite is a call that writes or splices to a file.
type hostWrite struct {
	Write
	splices, appends bool
}

// writesTo returns those of some threads' calls that wait in FUSE, for an answer or for the file's lock.
// The inode's number is not enough, since the host's other mounts use the same ones.
func writesTo(file File, threads []Thread) (found []hostWrite) {
	for _, t := range threads {
		if !isFUSE(t.read("wchan")) {
			continue
		}
		call := ParseSystemCall(t.systemCall())
		flags, _ := call.WriteFlags()
		w := hostWrite{splices: call.Splices(), appends: flags&unix.RWF_APPEND != 0}
		if w.splices {
			if call.Number != unix.SYS_SENDFILE {
				call.Descriptor = call.Count // The target is the third argument.
			}
			_, w.Inode = call.place(t.read, false)
		} else {
			w.Write, _ = call.asWrite(t.read)
		}
		if w.Inode == file.Inode && t.mayLeadTo(fmt.Sprint("fd/", uint32(call.Descriptor)), file) {
			found = append(found, w)
		}
	}
	return found
}

// KindsOfWrite reports whether a thread is waiting in a write or a splice that can have a piece at an offset of a file, and whether
// one is in an append to it. The kernel lets a file have one write at a time. Like FlushWaiters, this is slow.
// The limit is for a caller that has yet to fall asleep.
func (h Host) KindsOfWrite(file File, offset uint64, limit time.Duration) (plain, appends bool) {
	threads := h.possibleCallers()
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(reviewPause) {
		all := writesTo(file, threads)
		appends = slices.ContainsFunc(all, func(w hostWrite) bool { return w.appends })
		plain = slices.ContainsFunc(all, func(w hostWrite) bool {
			return w.splices || !w.appends && w.Offset <= offset && offset-w.Offset < w.MaxBytes
		})
		if plain || appends {
			break
		}
	}
	return plain, appends
}

// CurrentWrite returns the write that a file has under way, unless several threads could be making it. It is as slow.
func (h Host) CurrentWrite(file File) (Write, bool) {
	all := writesTo(file, h.possibleCallers())
	if len(all) != 1 || all[0].splices {
		return Write{}, false
	}
	return all[0].Write, true
}
