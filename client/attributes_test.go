package client_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// thread is the caller that writes in these tests.
const thread = 7

var (
	times = client.AttrChange{Atime: new(int64(11)), Mtime: new(int64(22))}
	owner = client.AttrChange{UID: new(uint32(1000)), GID: new(uint32(100))}
)

// begin has client a make a file for root, and write to it.
func (w *world) begin(path string, mode uint32) *client.File {
	w.t.Helper()
	f, err := w.a.FS().Open(w.ctx, path, create, mode)
	w.ok(err)
	w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("data"), Caller: thread})))
	return f
}

func (w *world) set(f *client.File, changes ...client.AttrChange) {
	w.t.Helper()
	for _, change := range changes {
		w.ok(second(w.a.SetAttrBy(w.ctx, thread, f.Node(), change)))
	}
}

// has checks a file's size, owner, mode and times.
func (w *world) has(c *client.Client, path, want string) {
	w.t.Helper()
	a := w.stat(c, path)
	w.equal(path, fmt.Sprintf("%d %d:%d %o %d %d", a.Size, a.UID, a.GID, a.Mode&0o7777, a.Atime, a.Mtime), want)
}

func TestACopyWithItsAttributesTakesTwoCommits(t *testing.T) {
	run(t, func(w *world) {
		w.equal("commits", w.cost(func() {
			f := w.begin("f", 0o600)
			w.set(f, times, owner)
			w.has(w.a, "f", "4 1000:100 600 11 22")
			w.set(f, client.AttrChange{Mode: new(uint32(0o644))})
			w.has(w.b, "f", "4 1000:100 644 11 22")
			w.ok(f.Close(w.ctx))
		}).Commits, 2)
	})
}

func TestAnyWritersCloseConfirmsAttributesInTheLog(t *testing.T) {
	run(t, func(w *world) {
		w.set(w.begin("f", 0o600), times, owner)
		w.equal("the size that others see", w.stat(w.b, "f").Size, 0)
		w.ok(w.open(w.a, "f", os.O_WRONLY).Close(w.ctx))
		w.has(w.b, "f", "4 1000:100 600 11 22")
	})
}

func TestAWriteAfterLoggedTimesSetsTheMtimeAgain(t *testing.T) {
	run(t, func(w *world) {
		f := w.begin("f", 0o600)
		w.set(f, times)
		now := time.Now().UnixNano()
		w.write(f, 4, []byte("more"))
		w.ok(f.Close(w.ctx))
		w.has(w.b, "f", fmt.Sprint("8 0:0 600 11 ", now))
	})
}

func TestOtherChangesOfAttributesAreCommittedWhenTheyReturn(t *testing.T) {
	for name, test := range map[string]struct {
		mode   uint32
		before client.AttrChange
		caller uint64
		change client.AttrChange
	}{
		"a mode":                       {mode: 0o644, caller: thread, change: client.AttrChange{Mode: new(uint32(0o600))}},
		"another thread's":             {mode: 0o600, caller: thread + 1, change: times},
		"an unknown thread's":          {mode: 0o600, change: times},
		"a group that loses its right": {mode: 0o640, caller: thread, change: client.AttrChange{GID: owner.GID}},
		"an owner who loses the file":  {mode: 0o600, before: owner, caller: thread, change: client.AttrChange{UID: new(uint32(5))}},
		"a setuid file's owner":        {mode: 0o4700, caller: thread, change: client.AttrChange{UID: new(uint32(0))}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				f := w.begin("f", test.mode)
				if test.before != (client.AttrChange{}) {
					w.set(f, test.before)
				}
				attr, err := w.a.SetAttrBy(w.ctx, test.caller, f.Node(), test.change)
				w.ok(err)
				w.Net.Pause("a")
				w.has(w.b, "f", fmt.Sprintf("4 %d:%d %o %d %d", attr.UID, attr.GID, attr.Mode&0o7777, attr.Atime, attr.Mtime))
				w.Net.Resume("a")
			})
		})
	}
}

func TestALaterChangeElsewhereOutlastsAttributesInTheLog(t *testing.T) {
	run(t, func(w *world) {
		f := w.begin("f", 0o600)
		w.set(f, times, owner)
		w.ok(w.b.FS().SetAttr(w.ctx, "f", client.AttrChange{UID: new(uint32(5)), Mtime: new(int64(33))}))
		w.ok(f.Close(w.ctx))
		w.has(w.a, "f", "4 5:100 600 11 33")
		w.equal("recalls", w.a.Counters().Recalls, 1)
	})
}

func TestAChangeOfModeWaitsForNoWriter(t *testing.T) {
	run(t, func(w *world) {
		f := w.begin("f", 0o600)
		w.set(f, times, owner)
		w.Net.Pause("a")
		w.within(time.Second, func() { w.ok(w.b.FS().SetAttr(w.ctx, "f", client.AttrChange{Mode: new(uint32(0o400))})) })
		w.Net.Resume("a")
		w.ok(f.Close(w.ctx))
		w.has(w.b, "f", "4 1000:100 400 11 22")
	})
}

func TestP5AttributesInTheLogAreLostWithTheirWrite(t *testing.T) {
	run(t, func(w *world) {
		f := w.begin("f", 0o600)
		w.set(f, times, owner)
		w.Net.Pause("a")
		w.ok(w.b.FS().SetAttr(w.ctx, "f", client.AttrChange{UID: new(uint32(5)), Atime: new(int64(1)), Mtime: new(int64(2))}))
		w.Net.Resume("a")
		w.fails(f.Close(w.ctx), syscall.EIO)
		w.has(w.b, "f", "0 5:0 600 1 2")
	})
}

func TestAttributesInTheLogDoNotOutlastARollback(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		f := w.begin("shot/f", 0o600)
		w.set(f, times)
		w.ok(f.Sync(w.ctx))
		snapshot, err := w.b.CreateSnapshot(w.ctx, w.ref("shot"), "s", client.SnapshotOptions{})
		w.ok(err)
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("more"), Offset: 4, Caller: thread})))
		w.set(f, owner)
		w.Net.Pause("a")
		w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: w.ref("shot")}, snapshot, client.RestoreOptions{})))
		w.Net.Resume("a")
		w.fails(f.Close(w.ctx), syscall.ESTALE)
		w.has(w.b, "shot/f", "4 0:0 600 11 22")
	})
}

// The attributes come after the other file's write, so no commit may have them without it.
func TestP2AttributesInTheLogKeepTheirPlaceAmongWrites(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		other := w.open(w.a, y+"/g", create)
		f := w.begin(x+"/f", 0o600)
		w.write(other, 0, []byte("other"))
		w.set(f, times)
		var files []int
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
			files = append(files, len(request.Steps[0].GetChanges().GetFiles()))
			return simnet.Fate{}
		})
		w.ok(f.Close(w.ctx))
		w.equal("files in each commit", files, []int{2})
	})
}
