package client_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// walked is what a walk finds below a directory.
type walked struct {
	size        client.Size
	dirs, files []string
	seen        map[uint64]bool
}

func (w *world) walkBelow(top string) walked {
	found := walked{dirs: []string{top}, seen: map[uint64]bool{}}
	for i := 0; i < len(found.dirs); i++ {
		entries, err := w.a.FS().ReadDir(w.ctx, found.dirs[i])
		w.ok(err)
		for _, entry := range entries {
			name := path.Join(found.dirs[i], entry.Name)
			if entry.Type == syscall.S_IFDIR {
				found.dirs = append(found.dirs, name)
				found.size.Dirs++
			} else if found.files = append(found.files, name); !found.seen[entry.Node.Ino] {
				attr := w.stat(w.a, name)
				found.seen[entry.Node.Ino] = true
				found.size.Files++
				found.size.Bytes += attr.Size
				found.size.StoredBytes += attr.Allocated
			}
		}
	}
	return found
}

// changeTreeAtRandom ignores refusals, such as that of a move into the directory itself.
func (w *world) changeTreeAtRandom(random *rand.Rand, name string) {
	fs, tree := w.a.FS(), w.walkBelow("top")
	pick := func(paths []string) string { return paths[random.IntN(len(paths))] }
	fresh, kind := path.Join(pick(tree.dirs), name), random.IntN(9)
	switch {
	case kind == 0 || len(tree.files) == 0:
		w.save(w.a, fresh, noise(1, random.IntN(1000)))
	case kind == 1:
		w.mkdir(w.a, fresh)
	case kind <= 3:
		w.ok(fs.Link(w.ctx, pick(tree.files), fresh))
	case kind == 4:
		_ = fs.Rename(w.ctx, pick(tree.files), pick(tree.files), 0)
	case kind == 5:
		file := pick(tree.files)
		w.ok(fs.Truncate(w.ctx, file, w.stat(w.a, file).Size+random.Uint64N(1<<40)))
	default:
		_ = fs.Rename(w.ctx, pick(tree.dirs), fresh, 0)
	}
}

func TestSizesEqualAWalkAfterMovesLinksHolesRollbacksClonesAndCrashes(t *testing.T) {
	run(t, func(w *world) {
		for i := range 6 {
			w.ok(w.a.FS().MkdirAll(w.ctx, fmt.Sprint("top/", i%3, "/", i), 0o755))
			w.save(w.a, fmt.Sprint("top/", i%3, "/", i, "/f"), noise(1, 10+i))
		}
		random, top := rand.New(rand.NewPCG(1, 2)), client.Place{Dir: w.ref("top")}
		for step := range 90 {
			name := fmt.Sprint("n", step)
			switch step % 30 {
			case 10:
				w.mkdir(w.a, "top/.snap/"+name)
			case 17:
				w.ok(second(w.a.Rollback(w.ctx, top, w.snapshotsOf("top")[step/30*2], client.RestoreOptions{})))
			case 22:
				w.ok(w.a.Clone(w.ctx, top, w.snapshotsOf("top")[0], client.Place{Dir: top.Dir, Name: name}, client.RestoreOptions{}))
			default:
				w.changeTreeAtRandom(random, name)
			}
			if step%30 == 29 {
				for _, meta := range w.Metas {
					meta.Kill()
					meta.Start()
				}
			}
			for _, dir := range w.walkBelow("/").dirs {
				size, err := w.b.SizeOf(w.ctx, w.ref(dir))
				w.ok(err)
				w.equal(fmt.Sprint("after step ", step, " the size of ", dir), size, w.walkBelow(dir).size)
			}
		}
	})
}

func TestSizesOfSubdirectoriesComeInPages(t *testing.T) {
	run(t, func(w *world) {
		for i, name := range []string{"a", "b", "c"} {
			w.mkdir(w.a, name)
			w.save(w.a, name+"/f", noise(1, i+1))
			w.save(w.a, name+".txt", noise(1, 10))
		}
		first, err := w.b.Sizes(w.ctx, client.Root, "", 2)
		w.ok(err)
		last, err := w.b.Sizes(w.ctx, client.Root, first.Next, 2)
		w.ok(err)
		w.equal("the first page's length", len(first.Subdirs), 2)
		w.equal("the last page", last, client.SizesPage{
			Total:   client.Size{Bytes: 36, StoredBytes: 36, Files: 6, Dirs: 3},
			Subdirs: []client.SubdirSize{{Name: "c", Size: client.Size{Bytes: 3, StoredBytes: 3, Files: 1}}},
		})
		w.fails(second(w.b.SizeOf(w.ctx, w.ref("a/f"))), syscall.ENOTDIR)
	})
}

func TestWhatSeveralSnapshotsShareIsShown(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		only := func(dir string, want int) {
			t.Helper()
			bytes, err := w.b.OnlyInSnapshots(w.ctx, w.ref(dir))
			w.ok(err)
			w.equal("only in snapshots, below "+dir, bytes, want)
		}
		w.ok(fs.MkdirAll(w.ctx, "show/a/render", 0o755))
		w.mkdir(w.a, "show/b")
		w.save(w.a, "show/a/render/f", noise(1, 1000))
		w.save(w.a, "show/a/kept", noise(2, 10))
		w.save(w.a, "show/b/f", noise(3, 200))
		for _, snapshot := range []string{"show/a/.snap/1", "show/a/.snap/2", "show/.snap/3"} {
			w.mkdir(w.a, snapshot)
		}
		only("/", 0)
		w.ok(fs.Unlink(w.ctx, "show/a/render/f"))
		w.save(w.a, "show/b/f", noise(4, 5))
		s := w.snapshotsOf("show/a")
		for range 2 { // Before and after the removed file is reaped.
			only("/", 1200)
			only("show/a", 1000)
			only("show/a/render", 1000)
			only("show/b", 200)
			for want, sequences := range map[int][]uint64{
				0: {s[0].Sequence, s[1].Sequence}, 200: {s[0].Sequence, s[2].Sequence}, 1200: {s[0].Sequence, s[1].Sequence, s[2].Sequence},
			} {
				bytes, err := w.b.ExclusiveTogether(w.ctx, sequences)
				w.ok(err)
				w.equal(fmt.Sprint("freed by deleting ", sequences), bytes, want)
			}
			w.tidy()
		}
		w.ok(w.a.Clone(w.ctx, client.Place{Dir: w.ref("show/a")}, s[0], client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{}))
		only("/", 200) // A live file has that data again.
	})
}

func TestWhatOnlySnapshotsHoldIsFoundAfterAMove(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		for _, dir := range []string{"wip", "wip/shot", "final", "from", "to", "other"} {
			w.mkdir(w.a, dir)
		}
		w.save(w.a, "wip/shot/f", noise(1, 1000))
		w.save(w.a, "from/f", noise(2, 30))
		for _, snapshot := range []string{"wip/shot/.snap/review", "wip/.snap/nightly", "from/.snap/s", "other/.snap/s"} {
			w.mkdir(w.a, snapshot)
		}
		w.ok(fs.Unlink(w.ctx, "wip/shot/f"))
		w.ok(fs.Rename(w.ctx, "wip/shot", "final/shot", 0))
		w.ok(fs.Rename(w.ctx, "from/f", "to/f", 0))
		w.mkdir(w.a, "to/.snap/s")
		w.ok(fs.Unlink(w.ctx, "to/f"))
		for range 2 { // Before and after the removed files are reaped.
			for dir, want := range map[string]int{"/": 1030, "final": 1000, "final/shot": 1000, "wip": 1000, "from": 30, "to": 30, "other": 0} {
				bytes, err := w.b.OnlyInSnapshots(w.ctx, w.ref(dir))
				w.ok(err)
				w.equal("only in snapshots, below "+dir, bytes, want)
			}
			w.tidy()
		}
	})
}

func TestALimitedCredentialGetsNoSizesOutsideItsSubtrees(t *testing.T) {
	run(t, func(w *world) {
		mine, theirs := w.twoShards()
		w.save(w.a, mine+"/f", noise(1, 3))
		w.save(w.a, theirs+"/f", noise(1, 5))
		w.Net.SetHolder("c", credential.Holder{Name: "c", Serial: 7, Role: credential.Supervisor, Subtrees: []realm.Ino{realm.Ino(w.ref(mine).Ino)}})
		c, hidden := w.Connect("c"), w.ref(theirs)
		size, err := c.SizeOf(w.ctx, w.ref(mine))
		w.ok(err)
		w.equal("its own bytes", size.Bytes, 3)
		w.fails(second(c.SizeOf(w.ctx, client.Root)), syscall.ENOENT)
		w.fails(second(c.OnlyInSnapshots(w.ctx, hidden)), syscall.ESTALE)

		w.Net.SetHolder("d", credential.Holder{Name: "d", Serial: 8, Role: credential.Supervisor, Subtrees: []realm.Ino{realm.Ino(w.ref(mine).Ino)}})
		router, err := wire.Discover(w.ctx, wire.NewNode(w.Net.Node("d")), sim.Names(w.Metas))
		w.ok(err)
		shard := realm.Ino(hidden.Ino).Shard()
		reply, err := wire.DirSizes.Ask(w.ctx, router, shard, &pb.DirSizesRequest{Header: &pb.Header{Shard: uint32(shard)}, Dirs: []uint64{hidden.Ino}})
		w.ok(err)
		w.equal("the bytes that the shard tells", reply.Sizes[0].Bytes, 0)
	})
}

func TestWhatAPinKeepsOfARemovedDirectoryIsShown(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		only := func(dir string, want int) {
			t.Helper()
			bytes, err := w.b.OnlyInSnapshots(w.ctx, w.ref(dir))
			w.ok(err)
			w.equal("only in snapshots, below "+dir, bytes, want)
		}
		w.ok(fs.MkdirAll(w.ctx, "show/shot/sim", 0o755))
		w.mkdir(w.a, "other")
		w.save(w.a, "show/shot/sim/cache", noise(1, 1000))
		_, release, err := w.a.Pin(w.ctx, w.ref("show/shot/sim"))
		w.ok(err)
		defer release()
		w.ok(fs.Unlink(w.ctx, "show/shot/sim/cache"))
		w.ok(fs.Rmdir(w.ctx, "show/shot/sim"))
		only("/", 1000)
		only("other", 0)
	})
}
