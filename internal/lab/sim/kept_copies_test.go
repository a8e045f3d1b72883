package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
)

// The directories that the rollback brings back lie on both crews, within each other.
func TestSavesKeepTheirPathsAtEveryDepthOfARepeatedRollback(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs, lost := shot.render.FS(), int(realm.Ino(shot.dir.Ino).Shard())%2
		isKept := func(dir string) bool {
			node, err := fs.Resolve(ctx, dir)
			must(err)
			return int(realm.Ino(node.Ino).Shard())%2 != lost
		}
		dirs := []string{"/shot/kept", "/shot/kept/lost", "/shot/kept/lost/kept", "/shot/lost", "/shot/lost/kept"}
		for i, dir := range dirs {
			pair := []string{fmt.Sprint("/a", i), fmt.Sprint("/b", i)}
			must(errors.Join(fs.Mkdir(ctx, pair[0], 0o755), fs.Mkdir(ctx, pair[1], 0o755)))
			pair = slices.DeleteFunc(pair, func(made string) bool { return isKept(made) != (path.Base(dir) == "kept") })
			must(errors.Join(fs.Rename(ctx, pair[0], dir, 0), frames(ctx, fs, dir+"/f", 3)))
		}
		must(errors.Join(fs.Rename(ctx, "/shot/kept/f2", "/shot/moved", 0), fs.Link(ctx, "/shot/kept/f0", "/shot/linked")))
		shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "deep", client.SnapshotOptions{})
		for _, name := range []string{"kept", "lost", "moved", "linked"} {
			must(errors.Join(err, fs.RemoveAll(ctx, "/shot/"+name)))
		}
		old := c.backUp(lost)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), fs.WriteFile(ctx, "/shot/moved", []byte("painted"))))
		for _, dir := range slices.DeleteFunc(dirs, func(dir string) bool { return !isKept(dir) }) {
			must(errors.Join(fs.WriteFile(ctx, dir+"/f0", []byte("painted")), fs.Unlink(ctx, dir+"/f1")))
		}
		want, right := liveTree(ctx, fs, "/shot", must), c.backUp(lost)
		for i, disks := range []*backup{old, old, right} {
			disks.startAll()
			_, err = c.awaitRecovery(ctx)
			must(err)
			t.Log("after recovery", i)
			expectTree(ctx, c.Connect(fmt.Sprint("viewer", i)).FS(), "/shot", want, must)
		}
		must(errors.Join(c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
	})
}

func TestASecondRecoveryBringsNoTwinBack(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		dir := workOnACopy(ctx, c, must, true, func(fs *client.FS, dir string) error { return fs.WriteFile(ctx, dir+"/frame", []byte("painted")) })
		_, err := c.awaitRecovery(ctx)
		fs := c.Connect("painter").FS()
		must(errors.Join(err, holds(ctx, fs, dir+"/frame", "painted"), fs.RemoveAll(ctx, dir)))
		old := c.backUp(1)
		must(errors.Join(fs.Mkdir(ctx, "/one", 0o755), fs.Mkdir(ctx, "/two", 0o755), old.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(err)
		if _, err := c.Connect("viewer").FS().Resolve(ctx, dir); !errors.Is(err, syscall.ENOENT) {
			t.Errorf("the deleted directory gives %v", err)
		}
	})
}

// shuffler makes random changes below /shot. Those that the tree does not allow are left out.
type shuffler struct {
	*rand.Rand
	ctx  context.Context
	fs   *client.FS
	must func(error)
}

func (s shuffler) pick(dir bool) string {
	tree := liveTree(s.ctx, s.fs, "/shot", s.must)
	tree["/shot"], tree["/shot/frame"] = aDirectory, ""
	maps.DeleteFunc(tree, func(_, text string) bool { return (text == aDirectory) != dir })
	return slices.Sorted(maps.Keys(tree))[s.IntN(len(tree))]
}

func (s shuffler) change(kinds string, times int) {
	for range times {
		fresh, text := fmt.Sprint(s.pick(true), "/", s.IntN(1000)), fmt.Append(nil, s.IntN(1e6))
		var err error
		switch kinds[s.IntN(len(kinds))] {
		case 'd':
			err = errors.Join(s.fs.Mkdir(s.ctx, "/"+string(text), 0o755), s.fs.Rename(s.ctx, "/"+string(text), fresh, 0))
		case 'f':
			err = s.fs.WriteFile(s.ctx, fresh, text)
		case 'w':
			err = s.fs.WriteFile(s.ctx, s.pick(false), text)
		case 'l':
			err = s.fs.Link(s.ctx, s.pick(false), fresh)
		case 'm':
			err = s.fs.Rename(s.ctx, s.pick(s.IntN(2) == 0), fresh, 0)
		case 'r':
			if doomed := s.pick(s.IntN(3) > 0); doomed != "/shot" {
				err = s.fs.RemoveAll(s.ctx, doomed)
			}
		}
		refusals := []error{syscall.EINVAL, syscall.ENOENT, syscall.EEXIST, syscall.EISDIR, syscall.ENOTDIR, syscall.ENOTEMPTY}
		if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
			s.must(err)
		}
	}
}

// tearAtRandom has a rollback copy, move and link at random, and saves on the crew that will stay. The other crew
// gets old disks twice, and then its right ones. Whenever the shot is served, it must be exactly as it was.
func tearAtRandom(t *testing.T, seed uint64) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs, lost := shot.render.FS(), int(seed%2)
		s := shuffler{rand.New(rand.NewPCG(seed, 0)), ctx, fs, must}
		s.change("dddffflmm", 24)
		shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "wide", client.SnapshotOptions{})
		must(err)
		s.change("mmmwlf", int(seed%7)*2)
		s.change("r", 2+int(seed%13))
		old, before := c.backUp(lost), liveTree(ctx, fs, "/shot", must)
		must(shot.rollBack(ctx, client.RestoreOptions{}))
		for _, name := range slices.Sorted(maps.Keys(liveTree(ctx, fs, "/shot", must))) {
			node, err := fs.Resolve(ctx, name)
			if must(err); int(realm.Ino(node.Ino).Shard())%2 == lost || before[name] != "" {
				continue
			} else if node.IsDir() {
				name += "/new"
			}
			must(fs.WriteFile(ctx, name, []byte("painted")))
		}
		want, right := liveTree(ctx, fs, "/shot", must), c.backUp(lost)
		for i, disks := range []*backup{old, old, right} {
			disks.startAll()
			_, err = c.awaitRecovery(ctx)
			must(err)
			viewer := c.Connect(fmt.Sprint("viewer", i)).FS()
			_, err := viewer.Resolve(ctx, "/shot")
			if t.Logf("after recovery %d the shot gives %v", i, err); disks == right || !errors.Is(err, syscall.ENOENT) {
				expectTree(ctx, viewer, "/shot", want, must)
			}
		}
		must(errors.Join(c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
	})
}

func TestATornRollbackIsServedWithEveryNameAndEveryKeptSave(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 3, 4, 6, 8, 10, 98, 460} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tearAtRandom(t, seed) })
	}
}

func TestTheRightDisksMendARollbackThatWasRepeated(t *testing.T) {
	known.Bug(t, "fix2-right-disks-leave-shots-half-done", func(t *testing.T) {
		directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
			shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
			fs, lost := shot.render.FS(), int(realm.Ino(shot.dir.Ino).Shard())%2
			must(errors.Join(err, fs.Rename(ctx, "/shot/frame", "/shot/take/frame", 0)))
			shot.good, err = shot.render.CreateSnapshot(ctx, shot.dir, "moved", client.SnapshotOptions{})
			must(errors.Join(err, fs.RemoveAll(ctx, "/shot/take")))
			old := c.backUp(lost)
			must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), fs.Rename(ctx, "/shot/take/frame", "/shot/take/final", 0)))
			for _, disks := range []*backup{old, c.backUp(lost)} {
				disks.startAll()
				_, err = c.awaitRecovery(ctx)
				must(err)
			}
			must(holds(ctx, c.Connect("viewer").FS(), "/shot/take/final", "bad"))
		})
	})
}

func TestHalfARollbackIsNotServedThoughItsRecoveryWasAccepted(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		fs := shot.render.FS()
		must(errors.Join(err, fs.RemoveAll(ctx, "/shot/take")))
		old := c.backUp(int(realm.Root.Shard()) % 2)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), fs.WriteFile(ctx, "/shot/frame", []byte("painted"))))
		for range 2 {
			old.startAll()
			expectSetAside(ctx, c, must, "/shot")
			must(c.acceptRecovery(ctx))
		}
	})
}

func TestARepeatUndoesNoDeletionOnTheCrewThatStays(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		fs := shot.render.FS()
		must(errors.Join(err, fs.RemoveAll(ctx, "/shot/take")))
		old := c.backUp(1 - int(realm.Ino(shot.dir.Ino).Shard())%2)
		must(errors.Join(shot.rollBack(ctx, client.RestoreOptions{}), fs.Unlink(ctx, "/shot/frame")))
		old.startAll()
		expectSetAside(ctx, c, must, "/shot")
	})
}

func TestASecondRecoveryRepeatsNoRollbackThatWasSetAside(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs := shot.render.FS()
		bad, err := shot.render.CreateSnapshot(ctx, shot.dir, "bad", client.SnapshotOptions{})
		must(errors.Join(err, fs.RemoveAll(ctx, "/shot/take")))
		old := c.backUp(int(realm.Ino(shot.dir.Ino).Shard()) % 2)
		for _, shot.good = range []client.Snapshot{bad, shot.good} {
			must(shot.rollBack(ctx, client.RestoreOptions{}))
		}
		must(fs.WriteFile(ctx, "/shot/take/frame", []byte("painted")))
		for i := range 2 {
			old.startAll()
			_, err = c.awaitRecovery(ctx)
			must(err)
			viewer := c.Connect(fmt.Sprint("viewer", i)).FS()
			if _, err := viewer.Resolve(ctx, "/shot"); !errors.Is(err, syscall.ENOENT) {
				must(holds(ctx, viewer, "/shot/take/frame", "painted"))
			}
		}
	})
}

// The third crew has nothing of the shot, or only its name.
func TestAMendedShotKeepsItsNameThroughTheLossOfAThirdCrew(t *testing.T) {
	for third := 1; third <= 2; third++ {
		directed(t, Options{Metas: 9, Shards: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
			fs, dirs := c.Connect("render").FS(), map[int]string{}
			for i := 0; len(dirs) < 3; i++ {
				must(fs.Mkdir(ctx, fmt.Sprint("/", i), 0o755))
				node, err := fs.Resolve(ctx, fmt.Sprint("/", i))
				must(err)
				dirs[int(realm.Ino(node.Ino).Shard())%3] = fmt.Sprint("/", i)
			}
			must(errors.Join(fs.Rename(ctx, dirs[0], "/shot", 0), fs.Rename(ctx, dirs[3-third], "/shot/take", 0)))
			must(errors.Join(fs.Mkdir(ctx, "/shot/.snap/good", 0o755), fs.Rmdir(ctx, "/shot/take")))
			rollBack := func(node *client.Client, path string) *client.FS {
				dir, err := node.FS().Resolve(ctx, path)
				must(err)
				good, err := node.FindSnapshot(ctx, dir, "good")
				must(err)
				_, err = node.Rollback(ctx, client.Place{Dir: dir}, good, client.RestoreOptions{})
				must(err)
				return node.FS()
			}
			ofTake, ofThird := c.backUp(3-third), c.backUp(third)
			must(rollBack(c.Connect("painter"), "/shot").WriteFile(ctx, "/shot/later", nil))
			ofTake.startAll()
			aside := expectSetAside(ctx, c, must, "/shot")
			fs = rollBack(c.Connect("mender"), aside)
			must(errors.Join(fs.Rename(ctx, aside, "/shot", 0), c.acceptRecovery(ctx), fs.WriteFile(ctx, "/shot/take/frame", []byte("final"))))
			ofThird.startAll()
			_, err := c.awaitRecovery(ctx)
			must(errors.Join(err, holds(ctx, c.Connect("reviewer").FS(), "/shot/take/frame", "final")))
		})
	}
}

func TestTheRightDisksGiveACloneItsNameBack(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		must(shot.render.Clone(ctx, client.Place{Dir: shot.dir}, shot.good, client.Place{Dir: shot.dir, Name: "delivery"}, client.RestoreOptions{}))
		right := c.backUp(crew)
		old.startAll()
		_, err = c.awaitRecovery(ctx)
		must(err)
		if _, err := c.Connect("viewer").FS().Stat(ctx, "/shot/delivery"); !errors.Is(err, syscall.ENOENT) {
			t.Errorf("half a clone gives %v", err)
		}
		right.startAll()
		_, err = c.awaitRecovery(ctx)
		fs := c.Connect("reviewer").FS()
		must(errors.Join(err, holds(ctx, fs, "/shot/delivery/frame", "good"), holds(ctx, fs, "/shot/delivery/take/frame", "good")))
	})
}
