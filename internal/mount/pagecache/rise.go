package pagecache

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
	"github.com/realmfs/realmfs/internal/wire"
)

// riseLimit ends a fill's wait for a rise that may itself be waiting for the fill's page. Only the fill's failure ends that.
const riseLimit = 2 * time.Second

// The kernel tries a page fault again by itself, and most programs repeat a read after this error.
var errTooShort = fmt.Errorf("the file has been lengthened, and the kernel keeps a smaller size: %w", syscall.EINTR)

// AwaitSize applies rule 6 before a fill reads the file, whose lease it has. It calls stat for each look at the
// file's size. A write that is logged after the last of those drops the fill's pages before it returns.
func (f *File) AwaitSize(ctx context.Context, pages spans.Span, stat func() (client.Attr, error)) error {
	var gauge Gauge
	var gaugeErr error
	var blocked time.Duration // It leaves out the time for which the mount has not run.
	for pause := shortestPause; blocked < riseLimit; {
		attr, err := stat()
		end := min(attr.Size, pages.End)
		switch {
		case err != nil || end <= pages.Start || f.isSeenToReach(end, gauge):
			return err
		case gaugeErr != nil && f.isTrustedToReach(end):
			return nil
		case gauge == nil && gaugeErr == nil:
			f.Stall(pages, func() { gauge, gaugeErr = f.inode.OpenGauge() })
			if gaugeErr == nil {
				defer gauge.Close()
			} else {
				gauge = nil
			}
			continue
		}
		if f.askForRise(attr) || gaugeErr != nil {
			blocked += pause
		}
		f.Stall(pages, func() { err = wire.Sleep(ctx, pause) })
		if err != nil {
			return syscall.EINTR
		}
		pause = min(2*pause, longestPause)
	}
	return errTooShort
}

// askForRise begins a refresh unless one is under way. It reports whether that may be waiting for a locked page.
func (f *File) askForRise(attr client.Attr) (mayBeBlocked bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seeLocked(attr)
	if f.refreshes == 0 {
		f.refreshes++
		go f.refresh() // It ends with the kernel's connection at the latest.
	}
	return f.cuts+f.lockWaits > 0 && f.changes.Load() == 0
}

// AwaitLock is for Inode.Lengthen, and calls a function that waits for the inode's lock. A write may have that, and need a page.
// The function calls noteStall if its wait is to have no limit.
func (f *File) AwaitLock(wait func(noteStall func())) {
	f.update(func() { f.lockWaits++ })
	defer f.update(func() { f.lockWaits, f.isRiseStalled = f.lockWaits-1, false })
	wait(func() { f.update(func() { f.isRiseStalled = true }) })
}

// AwaitRise is for Inode.Lengthen, whose call into the kernel goes on to wait for the last page. A stalled fill
// may have that, and be waiting for the next rise. So it is enough to see that the kernel has this size.
// awaitsPage reports whether the call has come that far.
func (f *File) AwaitRise(size uint64, call func(), awaitsPage func() bool) {
	ctx, cancel := context.WithCancel(f.ctx) // It ends with the call.
	done := begin(func() {
		defer f.update(cancel)
		call()
	})
	f.mu.Lock()
	f.awaitLocked(ctx, func() bool { return len(f.stalled) > 0 })
	f.mu.Unlock()
	if ctx.Err() != nil || !f.watchRise(ctx, size) {
		<-done
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.size.rise.alone {
		return
	}
	// A write may have given the kernel that size, and the call may be yet to give it again.
	f.size.late, f.size.lateCalls = max(f.size.late, size), f.size.lateCalls+1
	go func() { // It ends with the kernel's connection at the latest.
		for !awaitsPage() && wire.Sleep(ctx, longestPause) == nil {
		}
		f.update(func() {
			if f.size.lateCalls--; f.size.lateCalls == 0 {
				f.size.late = 0
			}
		})
	}()
}

// watchRise reports whether the kernel has been seen to have a size before ctx has ended.
func (f *File) watchRise(ctx context.Context, size uint64) bool {
	gauge, err := f.inode.OpenGauge()
	if err != nil {
		return false
	}
	defer gauge.Close()
	for pause := shortestPause; !f.isSeenToReach(size, gauge); pause = min(2*pause, longestPause) {
		if wire.Sleep(ctx, pause) != nil {
			return false
		}
	}
	return true
}

// isSeenToReach measures the kernel's size if it has to, unless the gauge is nil.
func (f *File) isSeenToReach(size uint64, gauge Gauge) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if size > max(f.size.low, f.size.seen) && gauge != nil {
		if measured, err := gauge.Size(); err == nil {
			f.size.seen = min(measured, f.size.expected)
		}
	}
	return size <= max(f.size.low, f.size.seen)
}

// isTrustedToReach is for a mount that cannot measure. It trusts the sizes of its answers, which need no page.
func (f *File) isTrustedToReach(size uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return size <= f.size.expected && f.size.rise.size == 0
}
