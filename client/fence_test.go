package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// wantFailed checks that nothing can be changed or confirmed through a handle, and closes it.
func (w *world) wantFailed(f *client.File) {
	w.t.Helper()
	w.fails(f.Flush(w.ctx), syscall.EIO)
	w.fails(second(f.WriteAt(w.ctx, []byte("late"), 0)), syscall.EIO)
	w.fails(f.Truncate(w.ctx, 1), syscall.EIO)
	w.fails(f.Extend(w.ctx, 1000), syscall.EIO)
	w.fails(f.Sync(w.ctx), syscall.EIO)
	w.fails(f.Close(w.ctx), syscall.EIO)
}

func TestP5EveryWriterOfAFencedSessionFails(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "unwritten", []byte("old"))
		half, unwritten, reader := w.open(w.a, "half", create), w.open(w.a, "unwritten", os.O_WRONLY), w.open(w.a, "half", os.O_RDONLY)
		w.write(half, 0, []byte("half"))
		time.Sleep(5 * time.Second)
		w.holds(w.b, "half", []byte("half")) // The client has committed it unasked.

		w.Net.Pause("a")
		w.save(w.b, "half", []byte("finished frame"))
		w.save(w.b, "unwritten", []byte("finished frame"))
		w.Net.Resume("a")
		fresh := w.open(w.a, "unwritten", os.O_WRONLY) // It is opened before the client can have heard.
		w.wantFailed(half)
		w.wantFailed(unwritten)
		w.holds(w.b, "half", []byte("finished frame"))
		w.holds(w.b, "unwritten", []byte("finished frame"))

		w.shows(reader, []byte("finished frame"))
		w.ok(reader.Close(w.ctx))
		w.write(fresh, 0, []byte("F"))
		w.ok(fresh.Close(w.ctx))
	})
}

func TestP5AWriterThatIsCutOffConfirmsNothingOnceItMayBeFenced(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.write(f, 0, []byte("half"))
		time.Sleep(5 * time.Second)
		w.Net.Partition([]string{"a"}, sim.Names(w.Metas))
		w.save(w.b, "f", []byte("finished frame"))
		writing := background(func() error { return second(f.WriteAt(w.ctx, []byte("late"), 4)) })
		syncing := background(func() error { return f.Sync(w.ctx) })
		time.Sleep(10 * time.Second)
		w.Net.Heal()
		w.fails(writing(), syscall.EIO)
		w.fails(syncing(), syscall.EIO)
		w.holds(w.b, "f", []byte("finished frame"))
	})
}

// All mappings of a file share its pages, and the kernel writes them back through any handle.
func TestP5AFencedMappingIsNotWrittenBackThroughANewHandle(t *testing.T) {
	run(t, func(w *world) {
		fenced := w.open(w.a, "f", create)
		w.fence(w.a)
		time.Sleep(5 * time.Second)
		fresh, page := w.open(w.a, "f", os.O_RDWR), client.Write{Data: []byte("page"), WriteBack: true}
		w.fails(second(fresh.Write(w.ctx, page)), syscall.EIO)
		w.fails(second(fresh.WriteAt(w.ctx, []byte("d"), 4)), syscall.EIO) // No program knows that stores were lost.
		w.fails(fresh.Sync(w.ctx), syscall.EIO)
		w.write(fresh, 4, []byte("d"))
		w.fails(fenced.Close(w.ctx), syscall.EIO)
		w.ok(second(fresh.Write(w.ctx, page)))
		w.ok(fresh.Close(w.ctx))
		w.holds(w.b, "f", []byte("paged"))
	})
}

// loseWrite returns a handle that has lost a write, and has not reported that.
func (w *world) loseWrite() *client.File {
	f := w.open(w.a, "frame", create)
	w.write(f, 0, []byte("lost"))
	w.fence(w.a)
	time.Sleep(5 * time.Second)
	return f
}

func TestP2ErrorsThatTheWriterMayNotSeeReportNoLoss(t *testing.T) {
	for name, call := range map[string]func(*world, *client.File) error{
		"the close of a duplicate": func(w *world, f *client.File) error { return f.Flush(w.ctx) },
		"a lock": func(w *world, f *client.File) error {
			return f.SetLock(w.ctx, client.Lock{Kind: client.Exclusive, Flock: true})
		},
		"the write-back of a mapping": func(w *world, f *client.File) error {
			return second(f.Write(w.ctx, client.Write{Data: []byte("page"), WriteBack: true}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				f := w.loseWrite()
				w.fails(call(w, f), syscall.EIO)
				w.within(2*time.Second, func() { w.fails(w.a.FS().WriteFile(w.ctx, "done", nil), syscall.EIO) })
				time.Sleep(time.Minute)
				w.within(0, func() { w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO) })
				w.fails(f.Close(w.ctx), syscall.EIO)
				w.save(w.a, "frame", []byte("again"))
			})
		})
	}
}

// The kernel releases a file only after its last close has returned.
func TestARetryThatOvertakesTheReleaseOfALostFileSucceeds(t *testing.T) {
	run(t, func(w *world) {
		f := w.loseWrite()
		w.fails(f.Flush(w.ctx), syscall.EIO)
		retry := background(func() error { return w.a.FS().WriteFile(w.ctx, "frame", []byte("again")) })
		time.Sleep(100 * time.Millisecond)
		w.fails(f.Close(w.ctx), syscall.EIO)
		w.ok(retry())
		w.holds(w.b, "frame", []byte("again"))
	})
}
