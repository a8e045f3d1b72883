package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func isRemains(name string) bool {
	return strings.HasPrefix(name, "before-recovery-") && strings.Contains(name, "-remains-")
}

// deleteRemains first makes sure that fsck takes none of them for damage.
func (c *Cluster) deleteRemains(ctx context.Context) error {
	page, err := wire.Catalog.Ask(ctx, c.Router, realm.Timeline, &pb.CatalogRequest{})
	var remains []*pb.Snapshot
	for _, dir := range page.GetRealms() {
		remains = append(remains, slices.DeleteFunc(dir.Snapshots, func(s *pb.Snapshot) bool { return s.RemainsSince == 0 })...)
	}
	if len(remains) == 0 {
		return err
	}
	report, err := admin.Fsck(ctx, c.Net.Node("operator"), Names(c.Metas), admin.FsckOptions{})
	if err != nil {
		return err
	} else if slices.ContainsFunc(report.Problems, func(problem string) bool { return strings.Contains(problem, "snapshot") }) {
		return fmt.Errorf("fsck has found %q", report.Problems)
	}
	janitor := c.Connect("janitor")
	for _, rest := range remains {
		err = errors.Join(err, janitor.DeleteSnapshot(ctx, client.Node{Ino: rest.Dir}, string(rest.Name)))
	}
	return errors.Join(err, janitor.Close(ctx))
}

// snapshotsOf returns a directory's own.
func snapshotsOf(ctx context.Context, c *client.Client, path string, must func(error)) []client.Snapshot {
	dir, err := c.FS().Resolve(ctx, path)
	must(err)
	all, err := c.Snapshots(ctx, dir)
	must(err)
	return slices.DeleteFunc(all, func(s client.Snapshot) bool { return s.Dir != dir.Ino })
}

// remainsOf returns what a recovery has kept of a snapshot that is no longer whole.
func remainsOf(ctx context.Context, c *client.Client, path string, was client.Snapshot, must func(error)) client.Snapshot {
	all := snapshotsOf(ctx, c, path, must)
	i := slices.IndexFunc(all, func(s client.Snapshot) bool { return s.Sequence == was.Sequence })
	if i < 0 || !isRemains(all[i].Name) || !strings.HasSuffix(all[i].Name, fmt.Sprint("-remains-", was.Sequence, ".", was.Name)) {
		must(fmt.Errorf("%s has no remains of %q among %+v", path, was.Name, all))
	}
	return all[i]
}

// dirOnCrew returns the directory of a shot that lies on one of two crews.
func (s *spreadShot) dirOnCrew(crew int) string {
	if int(realm.Ino(s.dir.Ino).Shard())%2 == crew {
		return s.path
	}
	return s.path + "/take"
}

// deliver takes a held snapshot, which is then the only place of the files "final".
func (s *spreadShot) deliver(ctx context.Context, must func(error)) client.Snapshot {
	must(s.write(ctx, "final", "final"))
	snapshot, err := s.render.CreateSnapshot(ctx, s.dir, "delivery", client.SnapshotOptions{})
	must(err)
	_, err = s.render.Hold(ctx, s.dir, snapshot.Name, 0)
	must(errors.Join(err, s.render.FS().Unlink(ctx, s.path+"/final"), s.render.FS().Unlink(ctx, s.path+"/take/final")))
	return snapshot
}

// forgetEvents makes so many that the timeline drops the earlier ones.
func forgetEvents(ctx context.Context, fs *client.FS, must func(error)) {
	for range 600 {
		must(errors.Join(fs.Mkdir(ctx, "/scratch", 0o755), fs.Rmdir(ctx, "/scratch")))
	}
}

func TestARecoveryKeepsWhatIsLeftOfAHeldSnapshot(t *testing.T) {
	for _, forced := range []bool{true, false} {
		t.Run(fmt.Sprint("forced=", forced), func(t *testing.T) {
			onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
				shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
				must(err)
				old := c.backUp(crew)
				delivery := shot.deliver(ctx, must)
				if forced {
					must(old.restore(ctx))
				} else {
					c.Net.Isolate("render")
					old.startAll()
				}
				_, err = c.awaitRecovery(ctx)
				must(err)

				viewer := c.Connect("viewer")
				rest := remainsOf(ctx, viewer, "/shot", delivery, must)
				status, err := c.status(ctx)
				if must(err); !strings.Contains(strings.Join(status.Problems, "\n"), rest.Name) {
					t.Errorf("status does not name %s: %q", rest.Name, status.Problems)
				}
				kept, err := viewer.FS().Resolve(ctx, shot.dirOnCrew(1-crew))
				must(err)
				err = viewer.Clone(ctx, client.Place{Dir: kept}, rest, client.Place{Dir: client.Root, Name: "clone"}, client.RestoreOptions{})
				if !errors.Is(err, client.ErrRemains) {
					t.Errorf("a clone of a part of a snapshot gives %v", err)
				}
				must(errors.Join(c.acceptAndKeepRemains(ctx), Await(ctx, c.Healthy)))
				lost := shot.dirOnCrew(crew) + "/.snap/" + inherited(shot, crew, rest)
				_, older := viewer.FS().ReadFile(ctx, lost+"/frame")
				_, missing := viewer.FS().ReadFile(ctx, lost+"/final")
				if _, listing := viewer.FS().ReadDir(ctx, lost); !errors.Is(older, syscall.EIO) || !errors.Is(missing, syscall.EIO) || !errors.Is(listing, syscall.EIO) {
					t.Errorf("in the part that is lost, an older file gives %v, a missing one %v, and a listing %v", older, missing, listing)
				}
				must(holds(ctx, viewer.FS(), shot.dirOnCrew(1-crew)+"/.snap/"+inherited(shot, 1-crew, rest)+"/final", "final"))
				if err := viewer.DeleteSnapshot(ctx, shot.dir, rest.Name); !errors.Is(err, syscall.EPERM) {
					t.Errorf("deleting what was held gives %v", err)
				}
			})
		})
	}
}

// inherited returns the name by which a snapshot of a shot shows in its directory on a crew.
func inherited(shot *spreadShot, crew int, snapshot client.Snapshot) string {
	if shot.dirOnCrew(crew) == shot.path {
		return snapshot.Name
	}
	return fmt.Sprint("_", snapshot.Name, "_", shot.dir.Ino)
}

func TestASnapshotIsWholeAgainOnceTheRightDisksAreBack(t *testing.T) {
	onEitherCrew(t, func(_ *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		old := c.backUp(crew)
		shot.deliver(ctx, must)
		right := c.backUp(crew)
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(err)
		right.startAll()
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx), Await(ctx, c.Tidy)))
		fs := c.Connect("viewer").FS()
		must(errors.Join(holds(ctx, fs, "/shot/.snap/delivery/final", "final"), holds(ctx, fs, "/shot/.snap/delivery/take/final", "final")))
	})
}

// The timeline's crew goes back. It has no part of the top directory, which is all that the snapshots hold.
func TestARecoveryKeepsTheSnapshotsAndHoldsThatOnlyTheTimelineHasLost(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		fs := render.FS()
		must(errors.Join(fs.Mkdir(ctx, "/.snap/held", 0o755), fs.Mkdir(ctx, "/.snap/take", 0o755)))
		old := c.backUp(0)
		_, err := render.Hold(ctx, client.Root, "held", 0)
		must(errors.Join(err, fs.WriteFile(ctx, "/frame", []byte("frame"))))
		must(errors.Join(fs.Rmdir(ctx, "/.snap/take"), fs.Mkdir(ctx, "/.snap/take", 0o755), fs.Unlink(ctx, "/frame"), old.restore(ctx)))
		_, err = c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptRecovery(ctx), Await(ctx, c.Tidy), holds(ctx, fs, "/.snap/take/frame", "frame")))
		if err := fs.Rmdir(ctx, "/.snap/held"); !errors.Is(err, syscall.EPERM) {
			t.Errorf("deleting what was held gives %v", err)
		}
		if all := snapshotsOf(ctx, render, "/", must); len(all) != 2 {
			t.Errorf("the snapshots are %+v", all)
		}
	})
}

func TestASnapshotOutlivesTheLossOfItsDirectory(t *testing.T) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		render := c.Connect("render")
		old := c.backUp(0)
		shot, err := newSpreadShot(ctx, render, "/shot") // Its take is on the other crew.
		must(errors.Join(err, old.restore(ctx)))
		recovery, err := c.awaitRecovery(ctx)
		must(errors.Join(err, c.acceptAndKeepRemains(ctx)))

		fs, found := render.FS(), fmt.Sprint("/lost+found.", recovery.Era)
		entries, err := fs.ReadDir(ctx, found)
		if must(err); len(entries) != 2 {
			must(fmt.Errorf("%s has %v", found, entries))
		}
		home, take := found+"/"+entries[0].Name, found+"/"+entries[1].Name
		if strings.HasSuffix(home, ".take") {
			home, take = take, home
		}
		rest := remainsOf(ctx, render, home, shot.good, must)
		must(holds(ctx, fs, take+"/.snap/"+inherited(shot, 1, rest)+"/frame", "good"))
		must(errors.Join(fs.Rmdir(ctx, home+"/.snap/"+rest.Name), fs.RemoveAll(ctx, found), Await(ctx, c.Tidy)))
	})
}

// Its data has been released. The crews that knew of that go back one after the other.
func TestASnapshotThatWasDeletedOnPurposeLeavesNoRemains(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		backups := []*backup{c.backUp(crew), c.backUp(1 - crew)}
		must(shot.render.DeleteSnapshot(ctx, shot.dir, "good"))
		forgetEvents(ctx, shot.render.FS(), must)
		for _, old := range backups {
			must(old.restore(ctx))
			_, err = c.awaitRecovery(ctx)
			must(errors.Join(err, c.acceptRecovery(ctx)))
			if all := snapshotsOf(ctx, shot.render, "/shot", must); len(all) > 0 {
				t.Errorf("the snapshots are %+v", all)
			}
		}
		must(Await(ctx, c.Tidy))
	})
}

// A file stays on the shard of the directory in which it was made, so a lost name can lead to a file that was kept.
func TestRemainsGiveNoFileUnderANameThatIsLost(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		fs, lost, kept := shot.render.FS(), shot.dirOnCrew(crew), shot.dirOnCrew(1-crew)
		must(errors.Join(fs.WriteFile(ctx, kept+"/one", []byte("rejected")), fs.Link(ctx, kept+"/one", lost+"/published")))
		must(fs.Link(ctx, lost+"/frame", kept+"/borrowed"))
		old := c.backUp(crew)
		must(errors.Join(fs.WriteFile(ctx, kept+"/two", []byte("approved")), fs.Rename(ctx, kept+"/two", lost+"/published", 0)))
		delivery := shot.deliver(ctx, must)
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(err)

		viewer := c.Connect("viewer")
		rest := remainsOf(ctx, viewer, "/shot", delivery, must)
		list := func(crew int) (names []string) {
			dir, err := viewer.FS().Resolve(ctx, shot.dirOnCrew(crew)+"/.snap/"+inherited(shot, crew, rest))
			must(err)
			page, _ := viewer.List(ctx, dir, "", 1000, true) // The error comes at once if there is nothing to show.
			for _, e := range page.Entries {
				names = append(names, e.Name)
			}
			return names
		}
		if inLost, inKept := list(crew), list(1-crew); slices.Contains(inLost, "published") || !slices.Contains(inKept, "final") ||
			slices.Contains(inLost, "take") != (lost == "/shot") || !rest.Remains {
			t.Errorf("%+v lists %q where it is lost, and %q where it is kept", rest, inLost, inKept)
		}
		if data, err := viewer.FS().ReadFile(ctx, lost+"/.snap/"+inherited(shot, crew, rest)+"/published"); !errors.Is(err, syscall.EIO) {
			t.Errorf("the lost name gives %q, %v", data, err)
		}
	})
}

func TestRemainsHaveNoDirectoryThatTheSnapshotLacked(t *testing.T) {
	onEitherCrew(t, func(t *testing.T, ctx context.Context, c *Cluster, must func(error), crew int) {
		shot, err := newSpreadShot(ctx, c.Connect("render"), "/shot")
		must(err)
		lost := shot.dirOnCrew(crew)
		must(shot.render.FS().Mkdir(ctx, lost+"/rejected", 0o755))
		old := c.backUp(crew)
		must(shot.render.FS().Rmdir(ctx, lost+"/rejected"))
		delivery := shot.deliver(ctx, must)
		must(old.restore(ctx))
		_, err = c.awaitRecovery(ctx)
		must(err)

		viewer := c.Connect("viewer")
		rest := remainsOf(ctx, viewer, "/shot", delivery, must)
		if _, err := viewer.FS().Resolve(ctx, lost+"/.snap/"+inherited(shot, crew, rest)+"/rejected"); err == nil {
			t.Error("the remains have a directory that was removed before the snapshot")
		}
	})
}
