package client_test

import (
	"fmt"
	"os"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func (w *world) placeOf(name string) client.Place {
	return client.Place{Dir: w.stat(w.a, path.Dir(name)).Node, Name: path.Base(name)}
}

func (w *world) asItIs(name string) *client.Expected {
	attr := w.stat(w.a, name)
	return &client.Expected{Node: attr.Node, Contents: attr.Contents()}
}

// withFile gives a test the file x/shot/pass/f, whose inode is on its directory's shard or on another.
func withFile(t *testing.T, test func(w *world, file, elsewhere string)) {
	for _, across := range []bool{false, true} {
		t.Run(fmt.Sprint("across=", across), func(t *testing.T) {
			run(t, func(w *world) {
				x, y := w.twoShards()
				w.mkdir(w.a, x+"/shot")
				w.mkdir(w.a, x+"/shot/pass")
				file, made := x+"/shot/pass/f", x+"/shot/pass/new"
				if across {
					made = y + "/new"
				}
				w.save(w.a, made, []byte("old"))
				w.ok(w.a.FS().Rename(w.ctx, made, file, 0))
				test(w, file, y)
			})
		})
	}
}

func TestARemovalOrARenameRefusesAnotherInode(t *testing.T) {
	withFile(t, func(w *world, file, elsewhere string) {
		w.save(w.a, elsewhere+"/g", []byte("g"))
		at, other, old := w.placeOf(file), w.placeOf(elsewhere+"/g"), &client.Expected{Node: w.stat(w.a, file).Node}
		w.save(w.b, file+".tmp", []byte("new"))
		w.ok(w.b.FS().Rename(w.ctx, file+".tmp", file, 0))

		w.fails(w.a.RemoveIf(w.ctx, at, false, old), client.ErrUnexpected)
		w.fails(w.a.RenameIf(w.ctx, at, other, 0, old, nil), client.ErrUnexpected)
		w.fails(w.a.RenameIf(w.ctx, other, at, 0, nil, old), client.ErrUnexpected)
		w.fails(w.a.RenameIf(w.ctx, other, at, client.Exchange, nil, old), client.ErrUnexpected)
		w.fails(w.a.RenameIf(w.ctx, other, at, 0, nil, &client.Expected{}), client.ErrUnexpected)
		w.fails(w.a.RenameIf(w.ctx, other, w.placeOf(file+".none"), 0, nil, old), client.ErrUnexpected)
		w.holds(w.b, file, []byte("new"))

		w.ok(w.a.RenameIf(w.ctx, other, at, 0, w.asItIs(elsewhere+"/g"), w.asItIs(file)))
		w.ok(w.a.RemoveIf(w.ctx, at, false, w.asItIs(file)))
		w.fails(w.a.RemoveIf(w.ctx, at, false, old), syscall.ENOENT)
	})
}

func TestARemovalRefusesAnotherDirectory(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "/d")
		old := w.asItIs("/d")
		w.ok(w.b.FS().Rename(w.ctx, "/d", "/kept", 0))
		w.mkdir(w.b, "/d")
		w.fails(w.a.RemoveIf(w.ctx, w.placeOf("/d"), true, old), client.ErrUnexpected)
		w.fails(w.a.RenameIf(w.ctx, w.placeOf("/d"), w.placeOf("/e"), 0, &client.Expected{AnyFile: true}, nil), client.ErrUnexpected)
		w.ok(w.a.RemoveIf(w.ctx, w.placeOf("/d"), true, w.asItIs("/d")))
	})
}

func TestARemovalRefusesContentsThatHaveChangedOrAreBeingWritten(t *testing.T) {
	withFile(t, func(w *world, file, _ string) {
		at, old, mtime := w.placeOf(file), w.asItIs(file), w.stat(w.a, file).Mtime
		f := w.open(w.b, file, os.O_WRONLY)
		w.write(f, 0, []byte("new"))
		w.fails(w.a.RemoveIf(w.ctx, at, false, old), client.ErrUnexpected)
		w.ok(f.Sync(w.ctx))
		w.fails(w.a.RemoveIf(w.ctx, at, false, w.asItIs(file)), client.ErrUnexpected)
		w.ok(f.Close(w.ctx))
		w.ok(second(w.b.SetAttr(w.ctx, old.Node, client.AttrChange{Mtime: &mtime})))
		w.fails(w.a.RemoveIf(w.ctx, at, false, old), client.ErrUnexpected)
		w.holds(w.a, file, []byte("new"))

		for w.stat(w.a, file).Writing { // The writer's mark goes soon after its close.
			time.Sleep(time.Millisecond)
		}
		unchanged := w.asItIs(file)
		unchanged.Ctime = w.stat(w.a, file).Ctime
		w.ok(second(w.b.SetAttr(w.ctx, old.Node, client.AttrChange{Mode: new(uint32(0o600))})))
		w.fails(w.a.RemoveIf(w.ctx, at, false, unchanged), client.ErrUnexpected)
		w.ok(w.a.RemoveIf(w.ctx, at, false, w.asItIs(file)))
	})
}

func TestARemovalRefusesANameThatHasLeftItsSubtree(t *testing.T) {
	withFile(t, func(w *world, file, elsewhere string) {
		pass := path.Dir(file)
		shot := path.Dir(pass)
		at, expected := w.placeOf(file), w.asItIs(file)
		expected.Below = &client.Subtree{Top: w.stat(w.a, shot).Node, At: new(w.placeOf(shot))}
		for _, move := range [][2]string{{pass, elsewhere + "/pass"}, {shot, elsewhere + "/shot"}, {shot, shot + ".kept"}} {
			w.ok(w.b.FS().Rename(w.ctx, move[0], move[1], 0))
			w.fails(w.a.RemoveIf(w.ctx, at, false, expected), client.ErrUnexpected)
			w.ok(w.b.FS().Rename(w.ctx, move[1], move[0], 0))
		}
		w.ok(w.a.RemoveIf(w.ctx, at, false, expected))
	})
}

func TestAnUndecidedRemovalIsRefusedIfItsDirectoryLeavesTheSubtree(t *testing.T) {
	run(t, func(w *world) {
		for _, dir := range []string{"/shot", "/shot/pass", "/shot/pass/empty"} {
			w.mkdir(w.a, dir)
		}
		at, expected := w.placeOf("/shot/pass/empty"), w.asItIs("/shot/pass/empty")
		expected.Below = &client.Subtree{Top: w.stat(w.a, "/shot").Node}
		w.holdDecisions(true)
		removing := background(func() error { return w.a.RemoveIf(w.ctx, at, true, expected) })
		time.Sleep(100 * time.Millisecond) // The shards have prepared.
		w.ok(w.b.FS().Rename(w.ctx, "/shot/pass", "/kept", 0))
		w.fails(removing(), client.ErrUnexpected)
		w.stat(w.b, "/kept/empty")
	})
}

func TestAWriterWaitsForAnUndecidedRemovalThatCountsOnTheContents(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, y+"/f", []byte("old"))
		w.ok(w.a.FS().Rename(w.ctx, y+"/f", x+"/f", 0))
		at, expected, f := w.placeOf(x+"/f"), w.asItIs(x+"/f"), w.open(w.b, x+"/f", os.O_WRONLY)
		w.holdDecisions(true)
		removing := background(func() error { return w.a.RemoveIf(w.ctx, at, false, expected) })
		time.Sleep(100 * time.Millisecond) // Both shards have prepared.
		w.fails(second(f.WriteAt(w.ctx, []byte("new"), 0)), syscall.ESTALE)
		w.fails(second(w.b.FS().Stat(w.ctx, x+"/f")), syscall.ENOENT) // The write came after the removal.
		w.ok(removing())
		_ = f.Close(w.ctx)
	})
}

// The shard does not know of a handle that has yet to write.
func TestAFileThatWasRemovedAsUnchangedTakesNoLaterWrite(t *testing.T) {
	withFile(t, func(w *world, file, _ string) {
		handles := []*client.File{w.open(w.a, file, os.O_RDWR), w.open(w.b, file, os.O_WRONLY)}
		w.ok(w.a.RemoveIf(w.ctx, w.placeOf(file), false, w.asItIs(file)))
		for _, f := range handles {
			w.fails(second(f.WriteAt(w.ctx, []byte("new"), 0)), syscall.ESTALE)
			_ = f.Close(w.ctx)
		}
	})
}

// A client that keeps its read leases keeps the record that its own commit has brought, with the mark.
func TestBeforeLevelFiveAClientsOwnClosedFileIsAsExpected(t *testing.T) {
	runKeeping(t, func(w *world) {
		w.ownDir("/shot")
		f := w.open(w.a, "/shot/f", create)
		w.write(f, 0, []byte("frame"))
		w.ok(f.Flush(w.ctx))
		w.fails(client.CheckExpected(w.a, w.ctx, w.placeOf("/shot/f"), w.asItIs("/shot/f")), client.ErrUnexpected)
		w.ok(f.Close(w.ctx))
		time.Sleep(100 * time.Millisecond)
		w.ok(client.CheckExpected(w.a, w.ctx, w.placeOf("/shot/f"), w.asItIs("/shot/f")))
	})
}

func TestBeforeLevelFiveTheClientChecksWhatIsExpected(t *testing.T) {
	withFile(t, func(w *world, file, elsewhere string) {
		shot := path.Dir(path.Dir(file))
		at, free, expected := w.placeOf(file), w.placeOf(file+".none"), w.asItIs(file)
		expected.Below = &client.Subtree{Top: w.stat(w.a, shot).Node, At: new(w.placeOf(shot))}
		check := func(at client.Place, expected *client.Expected) error {
			return client.CheckExpected(w.a, w.ctx, at, expected)
		}
		w.ok(check(at, expected))
		w.ok(check(at, &client.Expected{AnyFile: true}))
		w.ok(check(free, &client.Expected{}))
		w.fails(check(free, expected), syscall.ENOENT)
		w.fails(check(at, &client.Expected{}), client.ErrUnexpected)
		w.fails(check(w.placeOf(shot), &client.Expected{AnyFile: true}), client.ErrUnexpected)
		for _, dir := range []string{path.Dir(file), shot} {
			w.ok(w.b.FS().Rename(w.ctx, dir, elsewhere+"/moved", 0))
			w.fails(check(at, expected), client.ErrUnexpected)
			w.ok(w.b.FS().Rename(w.ctx, elsewhere+"/moved", dir, 0))
		}
		w.save(w.b, file, []byte("new"))
		w.fails(check(at, expected), client.ErrUnexpected)
	})
}
