package client_test

import (
	"context"
	"fmt"
	"math"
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

func TestAHotAssetCostsNothing(t *testing.T) {
	run(t, func(w *world) {
		asset := noise(1, 2*mib+7)
		w.ok(w.b.FS().MkdirAll(w.ctx, "assets/trees", 0o755))
		w.save(w.b, "assets/trees/oak", asset)
		time.Sleep(quiet)
		cold := w.cost(func() {
			other := background(func() error { return second(w.a.FS().ReadFile(w.ctx, "assets/trees/oak")) })
			w.holds(w.a, "assets/trees/oak", asset)
			w.ok(other())
		})
		w.equal("fetched for two readers", cold.FetchedBytes, len(asset))
		w.equal("a second read", w.cost(func() { w.holds(w.a, "assets/trees/oak", asset) }), client.Counters{})
		w.save(w.b, "assets/trees/oak", []byte("new"))
		w.holds(w.a, "assets/trees/oak", []byte("new"))
	})
}

func TestRandomReadsFetchLittleAndStreamsReadAhead(t *testing.T) {
	runWith(t, sim.Options{CacheBytes: 4 * mib}, func(w *world) {
		data := noise(1, 6*mib)
		w.save(w.b, "f", data)
		f := w.open(w.a, "f", os.O_RDONLY)
		read := func(offset, length int) uint64 {
			return w.cost(func() {
				got := make([]byte, length)
				w.ok(second(f.ReadAt(w.ctx, got, int64(offset))))
				w.same("a read", got, data[offset:offset+length])
				time.Sleep(10 * time.Millisecond)
			}).FetchedBytes
		}
		w.equal("a read across two blocks", read(5*mib-10, 20), 2*wire.ChecksumBlock)
		w.equal("the start of a stream", read(0, mib), 2*mib)
		w.shows(f, data)
		if cached := w.a.Counters().CachedBytes; cached > 4*mib {
			t.Errorf("%d bytes are cached", cached)
		}
	})
}

// Its clocks may have stood still, so that any time can have passed since its last read.
func TestAnOpenReaderWithoutLeasesNoticesCommitsAtOnce(t *testing.T) {
	runWith(t, sim.Options{Configure: func(config *client.Config) { config.NoReadLeases = true }}, func(w *world) {
		w.save(w.b, "f", []byte("one"))
		f, first := w.open(w.a, "f", os.O_RDONLY), make([]byte, 1)
		w.ok(second(f.ReadAt(w.ctx, first, 0)))
		w.save(w.b, "f", []byte("two"))
		w.ok(second(f.ReadAt(w.ctx, first, 0)))
		w.equal("its first byte", string(first), "t")

		w.save(w.b, "f", []byte("three"))
		end, err := f.Find(w.ctx, 0, true)
		w.ok(err)
		w.equal("its end", end, uint64(5))
	})
}

func TestAnOpenReaderNoticesCommits(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "f", []byte("one"))
		f := w.open(w.a, "f", os.O_RDONLY)
		w.save(w.b, "f", []byte("two"))
		time.Sleep(client.MaxAge)
		w.shows(f, []byte("two"))

		w.save(w.b, "f", []byte("longer"))
		n, err := f.ReadAt(w.ctx, make([]byte, 10), 3)
		w.ok(err)
		w.equal("bytes past the old end", n, 3)

		w.save(w.b, "f", []byte("locked"))
		w.ok(f.SetLock(w.ctx, client.Lock{Kind: client.Shared, End: math.MaxInt64}))
		w.shows(f, []byte("locked"))
	})
}

func TestAReadStartsAgainIfItsVersionIsGone(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "f", noise(1, mib+10))
		f, resume := w.open(w.a, "f", os.O_RDONLY), make(chan struct{})
		intercept(w, wire.Read, func(request *pb.ReadRequest, _ simnet.Call) simnet.Fate {
			if request.Version.Number == 1 {
				return simnet.Fate{}
			}
			return simnet.Fate{HoldRequest: resume}
		})
		got := make([]byte, mib+10)
		reading := background(func() error { return second(f.ReadAt(w.ctx, got, 0)) })
		w.save(w.b, "f", noise(2, mib+10))
		w.tidy()
		close(resume)
		w.ok(reading())
		w.same("the read", got, noise(2, mib+10))
	})
}

func TestAHugeFilesMapIsFetchedInPages(t *testing.T) {
	run(t, func(w *world) {
		const stride, marks = 1 << 30, 70 // More pages than a client keeps.
		f := w.open(w.a, "f", create)
		for pass := range 2 {
			for i := range marks {
				w.write(f, i*stride+pass, []byte{byte(i + pass)})
			}
			w.ok(f.Sync(w.ctx))
		}
		g, got := w.open(w.b, "f", os.O_RDONLY), make([]byte, 2)
		w.write(f, 0, []byte{9})
		w.write(f, stride+1, []byte{9})
		w.ok(f.Close(w.ctx))
		// The page comes from a newer generation, so the first must be dropped.
		for _, i := range []int{1, 0, 2, marks - 1} {
			w.ok(second(g.ReadAt(w.ctx, got, int64(i*stride))))
			want := []byte{byte(i), byte(i + 1)}
			if i < 2 {
				want[i] = 9
			}
			w.same(fmt.Sprint("mark ", i), got, want)
		}
	})
}

func TestCachedAnswersLagBoundedlyAndNeverHideAName(t *testing.T) {
	run(t, func(w *world) {
		at := client.Place{Dir: client.Root, Name: "f"}
		w.fails(second(w.a.Lookup(w.ctx, at)), syscall.ENOENT)
		w.save(w.b, "f", []byte("1"))
		file := w.stat(w.a, "f").Node
		size := func() uint64 {
			attr, err := w.a.Stat(w.ctx, file, client.Recent)
			w.ok(err)
			return attr.Size
		}
		w.equal("calls for a recent answer", w.cost(func() { w.equal("size", size(), 1) }).MetaReads, 0)
		w.save(w.b, "f", []byte("22"))
		time.Sleep(client.MaxAge)
		w.equal("size", size(), 2)
		w.ok(w.a.Remove(w.ctx, at, false))
		w.fails(second(w.a.Lookup(w.ctx, at)), syscall.ENOENT)
	})
}

func TestAWriterSeesAnotherClientsAttributesInTime(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "frame", create)
		w.write(f, 0, []byte("dirty"))
		w.ok(w.b.SetXattr(w.ctx, f.Node(), "user.shot", []byte("12"), 0))
		w.ok(second(w.b.SetAttr(w.ctx, f.Node(), client.AttrChange{UID: new(uint32(7))})))
		time.Sleep(client.MaxAge)
		value, err := w.a.GetXattr(w.ctx, f.Node(), "user.shot", client.Recent)
		w.ok(err)
		w.same("xattr", value, []byte("12"))
		attr, err := f.Stat(w.ctx, client.Recent)
		w.ok(err)
		w.equal("owner", attr.UID, 7)
	})
}

func TestPathsFollowAnotherClientsRenames(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.mkdir(w.a, x+"/shot")
		w.save(w.a, x+"/shot/f", []byte("old"))
		w.ok(w.b.FS().Rename(w.ctx, x+"/shot", y+"/shot", 0))
		w.mkdir(w.b, x+"/shot")
		w.save(w.b, y+"/new", []byte("new"))
		w.ok(w.b.FS().Rename(w.ctx, y+"/new", x+"/shot/f", 0))

		w.holds(w.a, x+"/shot/f", []byte("new"))
		w.holds(w.a, y+"/shot/f", []byte("old"))
		dir, err := w.a.FS().Resolve(w.ctx, x+"/shot")
		w.ok(err)
		page, err := w.a.List(w.ctx, dir, "", 0, true)
		w.ok(err)
		w.equal("the size of an inode on another shard", page.Entries[0].Attr.Size, 3)
		w.ok(w.a.FS().RemoveAll(w.ctx, y))
		w.tidy()
	})
}

func TestAnUnlinkedFileLivesWhileItIsOpen(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", create)
		w.write(f, 0, []byte("dirty"))
		w.ok(w.b.FS().Unlink(w.ctx, "f"))
		time.Sleep(40 * time.Second)
		w.write(f, 5, []byte(" orphan"))
		w.ok(f.Sync(w.ctx))
		w.shows(f, []byte("dirty orphan"))
		w.ok(f.Close(w.ctx))
		w.tidy()
		time.Sleep(3 * wire.LongPoll)
		intercept(w, wire.Attend, func(*pb.AttendRequest, simnet.Call) simnet.Fate {
			t.Error("a client with nothing open still polls")
			return simnet.Fate{}
		})
		time.Sleep(2 * wire.LongPoll)
	})
}

func TestSnapDirectories(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		w.ok(fs.MkdirAll(w.ctx, "show/shot", 0o755))
		w.save(w.a, "show/shot/f", []byte("v1"))
		w.mkdir(w.a, "show/.snap/a_b")
		w.mkdir(w.a, "show/shot/.snap/own")
		w.save(w.a, "show/shot/f", []byte("v2"))
		inherited := fmt.Sprint("_a_b_", w.stat(w.a, "show").Node.Ino)
		entries, err := fs.ReadDir(w.ctx, "show/shot/.snap")
		w.ok(err)
		w.equal("listing", []string{entries[0].Name, entries[1].Name}, []string{inherited, "own"})
		w.holds(w.b, "show/shot/.snap/"+inherited+"/f", []byte("v1"))

		const own = "show/shot/.snap/own"
		w.fails(fs.WriteFile(w.ctx, own+"/f", nil), syscall.EROFS)
		w.fails(fs.WriteFile(w.ctx, own+"/new", nil), syscall.EROFS)
		w.fails(fs.WriteFile(w.ctx, "show/.snap/file", nil), syscall.EROFS)
		w.fails(fs.Unlink(w.ctx, own+"/f"), syscall.EROFS)
		w.fails(fs.Rename(w.ctx, own+"/f", "f", 0), syscall.EROFS)
		w.fails(fs.Truncate(w.ctx, own+"/f", 0), syscall.EROFS)
		w.fails(fs.Link(w.ctx, own+"/f", "f"), syscall.EXDEV)
		w.fails(second(fs.Stat(w.ctx, own+"/.snap")), syscall.ENOENT)
		w.fails(fs.Mkdir(w.ctx, own, 0o755), syscall.EEXIST)
		w.fails(fs.Mkdir(w.ctx, "show/.snap", 0o755), syscall.EEXIST)
		w.fails(fs.Mkdir(w.ctx, "show/.snap/_x", 0o755), syscall.EINVAL)
		w.fails(fs.Rmdir(w.ctx, "show/shot/.snap/"+inherited), syscall.EPERM)

		reader := w.open(w.b, own+"/f", os.O_RDONLY)
		w.shows(reader, []byte("v1"))
		w.ok(fs.Rmdir(w.ctx, own))
		w.mkdir(w.a, own)
		w.holds(w.b, own+"/f", []byte("v2"))
		time.Sleep(client.MaxAge)
		w.fails(second(reader.ReadAt(w.ctx, make([]byte, 1), 0)), syscall.ESTALE)
	})
}

func TestAdvisoryLocksWorkAcrossClients(t *testing.T) {
	run(t, func(w *world) {
		f, g := w.open(w.a, "f", create), w.open(w.b, "f", create)
		lock := client.Lock{Kind: client.Exclusive, Start: 5, End: 9, Owner: 1, PID: 77}
		w.equal("a needless unlock", w.cost(func() { w.ok(f.SetLock(w.ctx, client.Lock{Owner: 1})) }).Commits, 0)
		w.ok(f.SetLock(w.ctx, lock))
		w.fails(g.SetLock(w.ctx, lock), syscall.EAGAIN)
		conflict, err := g.TestLock(w.ctx, client.Lock{Kind: client.Shared, End: 100})
		w.ok(err)
		w.equal("conflict", conflict, lock)
		brief, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		w.fails(g.AwaitLock(brief, lock, nil), syscall.EINTR)

		waiting := background(func() error { return g.AwaitLock(w.ctx, lock, nil) })
		w.write(f, 0, []byte("guarded"))
		w.ok(f.Close(w.ctx))
		w.ok(waiting())
		w.shows(g, []byte("guarded"))
	})
}

func TestBadInputGetsAnErrnoAndCostsNoSession(t *testing.T) {
	run(t, func(w *world) {
		fs, f, nowhere := w.a.FS(), w.open(w.a, "f", create), client.Node{Ino: 999}
		w.write(f, 0, []byte("kept"))
		w.ok(fs.Symlink(w.ctx, "f", "link"))
		w.fails(second(fs.ReadFile(w.ctx, "link")), syscall.ELOOP)
		w.fails(second(fs.ReadFile(w.ctx, "/")), syscall.EISDIR)
		w.fails(second(fs.ReadFile(w.ctx, "f/g")), syscall.ENOTDIR)
		w.fails(second(fs.Readlink(w.ctx, "f")), syscall.EINVAL)
		w.fails(fs.WriteFile(w.ctx, string(make([]byte, 256)), nil), syscall.ENAMETOOLONG)
		w.fails(fs.Rename(w.ctx, "f", "link", client.NoReplace), syscall.EEXIST)
		w.fails(fs.Rename(w.ctx, "f", "link", client.NoReplace|client.Exchange), syscall.EINVAL)
		w.fails(second(f.WriteAt(w.ctx, []byte("x"), -1)), syscall.EINVAL)
		w.fails(second(f.WriteAt(w.ctx, []byte("x"), math.MaxInt64)), syscall.EFBIG)
		w.ok(second(f.ReadAt(w.ctx, make([]byte, 9), math.MaxInt64)))
		w.fails(second(w.a.SetAttr(w.ctx, nowhere, client.AttrChange{})), syscall.ESTALE)
		w.fails(w.a.SetXattr(w.ctx, f.Node(), "user.big", make([]byte, mib), 0), syscall.E2BIG)
		w.fails(w.a.RemoveXattr(w.ctx, f.Node(), "user.none"), syscall.ENODATA)
		w.ok(w.a.SetXattr(w.ctx, f.Node(), "user.shot", []byte("12"), 0))
		value, err := w.a.GetXattr(w.ctx, f.Node(), "user.shot", client.Recent)
		w.ok(err)
		w.same("xattr", value, []byte("12"))
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", []byte("kept"))
	})
}

// flock(1) opens its file in this way.
func TestAFileThatIsCreatedForReadingOutlivesItsName(t *testing.T) {
	run(t, func(w *world) {
		intercept(w, wire.Attend, func(*pb.AttendRequest, simnet.Call) simnet.Fate { return simnet.Fate{DropRequest: true} })
		f := w.open(w.a, "lock", os.O_CREATE|os.O_RDONLY)
		w.ok(w.b.FS().Unlink(w.ctx, "lock"))
		time.Sleep(6 * time.Second)
		w.ok(second(f.Stat(w.ctx, client.Latest)))
	})
}
