package client_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// In these tests client a works alone in a directory for long enough to keep its read lease.

// publish saves a file as rsync does, with the lookups that a kernel would make.
func (w *world) publish(c *client.Client, path string) {
	w.t.Helper()
	w.misses(c, path+".tmp")
	w.save(c, path+".tmp", []byte(path))
	w.ok(c.FS().SetAttr(w.ctx, path+".tmp", client.AttrChange{Mode: new(uint32(0o640))}))
	w.misses(c, path)
	w.ok(c.FS().Rename(w.ctx, path+".tmp", path, 0))
}

// workAlone leaves a with the lease of a directory that holds the files 0 to 7.
func (w *world) workAlone(dir string) {
	w.t.Helper()
	w.ok(w.a.FS().MkdirAll(w.ctx, dir, 0o755))
	for i := range 8 {
		w.publish(w.a, fmt.Sprint(dir, "/", i))
	}
	w.equal("reads after a change", w.cost(func() { w.stat(w.a, dir+"/7") }).MetaReads, 0)
}

// picture describes what a client sees of a directory, by lookups and by a listing.
func (w *world) picture(c *client.Client, dir string, names int) (seen []string) {
	w.t.Helper()
	describe := func(a client.Attr) string {
		return fmt.Sprint(a.Node, a.Mode, a.Links, a.Size, a.Mtime, a.Ctime, a.Generation, a.Writing)
	}
	for i := range names {
		attr, err := c.FS().Stat(w.ctx, fmt.Sprint(dir, "/", i))
		seen = append(seen, fmt.Sprint(i, " ", describe(attr), " ", client.Errno(err), "\n"))
	}
	page, err := c.List(w.ctx, w.ref(dir), "", 0, true)
	w.ok(err)
	for _, entry := range page.Entries {
		seen = append(seen, fmt.Sprint(entry.Name, " ", entry.Type, " ", describe(*entry.Attr), "\n"))
	}
	return append(seen, describe(page.Dir))
}

// links returns 0 for an inode that is gone.
func (w *world) links(c *client.Client, node client.Node) uint32 {
	attr, err := c.Stat(w.ctx, node, client.Latest)
	if client.Errno(err) != syscall.ESTALE {
		w.ok(err)
	}
	return attr.Links
}

func TestR17ALoneClientPaysOnlyForItsCommits(t *testing.T) {
	run(t, func(w *world) {
		const files = 600 // More than a page of a listing.
		w.workAlone("d")
		w.atMost("reads for copying", w.cost(func() {
			for i := 8; i < files; i++ {
				w.publish(w.a, fmt.Sprintf("d/x%03d", i))
			}
		}).MetaReads, files+files/10) // The first look at each file after its close asks the shard.
		time.Sleep(quiet)
		w.atMost("reads for removing", w.cost(func() {
			for i := 8; i < files; i++ {
				w.stat(w.a, fmt.Sprintf("d/x%03d", i))
				w.ok(w.a.FS().Unlink(w.ctx, fmt.Sprintf("d/x%03d", i)))
			}
		}).MetaReads, files/10)
	})
}

func TestR17ASaverLeavesNoLeaseToRecall(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.b, "shot")
		time.Sleep(quiet)
		w.hideRecalls()
		for i := range 4 {
			w.publish(w.a, fmt.Sprint("shot/", i))
		}
		w.within(20*time.Millisecond, func() { w.publish(w.b, "shot/b") })
	})
}

// Client a changes two directories at random, and b now and then. Some answers to a's commits are lost or late.
func TestR17AKeptLeaseShowsWhatTheShardHas(t *testing.T) {
	const names = 12
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := sim.Options{Shards: 1, Configure: func(config *client.Config) { config.NoReadLeases = config.Name == "b" }}
			runWith(t, options, func(w *world) {
				random, fates := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
				w.workAlone("d0")
				w.workAlone("d1")
				kept := 0
				intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
					kept += min(len(request.Header.Kept), 1)
					return simnet.Fate{DropReply: fates.IntN(150) == 0}
				})
				path := func() string { return fmt.Sprint("d", random.IntN(2), "/", random.IntN(names)) }
				for i := range 400 {
					c := w.a
					if i%100 == 99 {
						c = w.b
					}
					changed := path()
					was, _ := w.b.FS().Resolve(w.ctx, changed) // The name may well be absent.
					w.changeAtRandom(c, random, changed, path())
					w.equal("the links of what had the name", w.links(w.a, was), w.links(w.b, was))
					for _, dir := range []string{"d0", "d1"} {
						w.equal(fmt.Sprint(dir, " after change ", i), w.picture(w.a, dir, names), w.picture(w.b, dir, names))
					}
				}
				if kept < 50 {
					t.Fatalf("only %d commits kept a lease", kept)
				}
			})
		})
	}
}

// changeAtRandom makes a change that may well be refused.
func (w *world) changeAtRandom(c *client.Client, random *rand.Rand, path, other string) {
	var err error
	switch fs := c.FS(); random.IntN(8) {
	case 0:
		err = fs.WriteFile(w.ctx, path, noise(0, random.IntN(100)))
	case 1:
		var f *client.File
		f, err = fs.Open(w.ctx, path, create|os.O_EXCL, 0o644)
		if err == nil {
			w.write(f, 0, []byte("new"))
			err = f.Close(w.ctx)
		}
	case 2:
		err = fs.Unlink(w.ctx, path)
	case 3, 4:
		err = fs.Link(w.ctx, other, path)
	case 5:
		err = fs.Rename(w.ctx, path, other, client.RenameFlags(random.IntN(3)))
	case 6:
		err = fs.SetAttr(w.ctx, path, client.AttrChange{Mode: new(random.Uint32N(0o777))})
	case 7:
		err = fs.SetAttr(w.ctx, path[:2], client.AttrChange{Mode: new(random.Uint32N(0o777))})
	}
	if errno := client.Errno(err); errno != syscall.ENOENT && errno != syscall.EEXIST {
		w.ok(err)
	}
}

func TestR17AKeptLeaseAnswersNothingUntilTheCommitIsAnswered(t *testing.T) {
	run(t, func(w *world) {
		w.workAlone("d")
		file := w.stat(w.a, "d/7").Node
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate {
			return simnet.Fate{HoldReply: after(100 * time.Millisecond)}
		})
		removed := background(func() error { return w.a.FS().Unlink(w.ctx, "d/7") })
		time.Sleep(50 * time.Millisecond)
		w.misses(w.b, "d/7")
		w.misses(w.a, "d/7")
		w.equal("links", w.links(w.a, file), 0)
		w.ok(removed())
	})
}

func TestR17AnotherClientsChangeOvertakesTheAnswerToACommit(t *testing.T) {
	for _, reachable := range []bool{true, false} {
		t.Run(fmt.Sprint(reachable), func(t *testing.T) {
			run(t, func(w *world) {
				w.workAlone("d")
				overtaken := make(chan struct{})
				w.Net.SetHook(func(call simnet.Call) simnet.Fate {
					if call.From == "a" && call.Request.Method == wire.Commit.ID {
						return simnet.Fate{HoldReply: overtaken}
					}
					return simnet.Fate{DropReply: !reachable && call.From == "a" && call.Request.Method == wire.Attend.ID}
				})
				removed := background(func() error { return w.a.FS().Unlink(w.ctx, "d/7") })
				time.Sleep(20 * time.Millisecond)
				w.within(wire.LeaseTerm+100*time.Millisecond, func() { w.save(w.b, "d/7", []byte("b's")) })
				close(overtaken)
				w.ok(removed())
				w.holds(w.a, "d/7", []byte("b's"))
			})
		})
	}
}

func TestR17AFileOpenedUnderAKeptLeaseOutlivesItsName(t *testing.T) {
	run(t, func(w *world) {
		w.workAlone("d")
		w.holds(w.a, "d/0", []byte("d/0"))
		for range 3 * wire.LongPoll / (300 * time.Millisecond) { // That read's pin ends, and the work goes on.
			time.Sleep(300 * time.Millisecond)
			w.stat(w.a, "d/7")
			w.ok(w.a.FS().SetAttr(w.ctx, "d/7", client.AttrChange{Mode: new(uint32(0o600))}))
		}
		w.deafen("a")
		var f *client.File
		w.equal("reads for the open", w.cost(func() { f = w.open(w.a, "d/0", os.O_RDONLY) }).MetaReads, 0)
		w.ok(w.a.FS().Unlink(w.ctx, "d/0"))
		time.Sleep(25 * time.Second)
		w.equal("the orphan exists", w.a.Exists(w.ctx, f.Node()), true)
		w.Net.SetHook(nil)
		w.ok(f.Close(w.ctx))
		w.tidy()
	})
}

// A flush leaves a mark on the file, since the handle is still open.
func TestR17AKeptLeaseCoversAFileOnlyOnceItIsClosed(t *testing.T) {
	run(t, func(w *world) {
		w.workAlone("d")
		f := w.open(w.a, "d/new", create)
		w.write(f, 0, []byte("new"))
		w.ok(f.Flush(w.ctx))
		chmod := func() { w.ok(second(w.a.SetAttr(w.ctx, f.Node(), client.AttrChange{Mode: new(uint32(0o600))}))) }
		chmod()
		w.equal("being written while open", w.stat(w.a, "d/new").Writing, true)
		w.equal("being written at a second look", w.stat(w.a, "d/new").Writing, true)
		w.ok(f.Close(w.ctx))
		w.stat(w.a, "d/new")
		look := func() { w.equal("being written", w.stat(w.a, "d/new").Writing, false) }
		w.equal("reads for a second look", w.cost(look).MetaReads, 0)
		chmod()
		w.equal("reads after a change", w.cost(look).MetaReads, 0)
		w.save(w.b, "d/new", []byte("b's"))
		w.holds(w.a, "d/new", []byte("b's"))
	})
}

func TestR17AKeptLeaseNoLongerCoversAFileThatHasLeft(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.mkdir(w.b, "elsewhere")
		w.workAlone("d")
		file := w.stat(w.a, "d/7").Node
		w.ok(w.a.FS().Rename(w.ctx, "d/7", "elsewhere/7", 0))
		w.ok(w.b.FS().Unlink(w.ctx, "elsewhere/7"))
		w.equal("links", w.links(w.a, file), 0)
	})
}
