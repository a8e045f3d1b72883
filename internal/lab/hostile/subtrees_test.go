package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (s *studio) lists(fs *client.FS, dir, want string) {
	s.t.Helper()
	entries, err := fs.ReadDir(s.ctx, dir)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	if got := strings.Join(names, " "); got != want || err != nil {
		s.t.Errorf("%q lists %q, not %q (%v)", dir, got, want, err)
	}
}

func TestALimitedClientWalksDownToItsSubtrees(t *testing.T) {
	inStudio(t, func(s *studio) {
		c := s.honest("render", s.holder(credential.Render, shot, far))
		fs := c.FS()
		s.lists(fs, "", "far show")
		s.lists(fs, "show", "shot")
		s.lists(fs, ".snap", "")
		s.refused("a hidden directory", second(fs.Stat(s.ctx, hidden)), syscall.ENOENT)
		s.refused("a hidden file", second(fs.Stat(s.ctx, "show/notes")), syscall.ENOENT)
		for what, err := range map[string]error{
			"create":   fs.WriteFile(s.ctx, "show/new", nil),
			"replace":  fs.WriteFile(s.ctx, "show/notes", nil),
			"mkdir":    fs.Mkdir(s.ctx, "new", 0o755),
			"move out": fs.Rename(s.ctx, frame, "show/frame", 0),
			"move top": fs.Rename(s.ctx, shot, far+"/shot", 0),
			"chmod":    fs.SetAttr(s.ctx, "show", client.AttrChange{Mode: new(uint32(0))}),
			"snapshot": fs.Mkdir(s.ctx, "show/.snap/s", 0o755),
		} {
			s.refused(what, err, syscall.EACCES)
		}
		s.ok(fs.MkdirAll(s.ctx, shot+"/a/b", 0o755), fs.WriteFile(s.ctx, shot+"/a/b/f", []byte("f")), fs.Link(s.ctx, far+"/secret", shot+"/a/link"),
			fs.Mkdir(s.ctx, shot+"/.snap/s", 0o755), fs.Rename(s.ctx, shot+"/a", far+"/a", 0), fs.RemoveAll(s.ctx, far+"/a"))
		for path, want := range map[string]string{"s/a/b/f": "f", "s/a/link": far + "/secret", fmt.Sprintf("_all_%d/frame", realm.Root): frame} {
			if got, err := fs.ReadFile(s.ctx, shot+"/.snap/"+path); string(got) != want {
				t.Errorf("%s reads as %q (%v)", path, got, err)
			}
		}
		// The limit follows the directory.
		s.ok(s.fs.Rename(s.ctx, shot, "spare/moved", 0))
		s.lists(fs, "", "far spare")
		s.ok(fs.WriteFile(s.ctx, "spare/moved/frame", nil))
	})
}

func TestAGlanceShowsNoHiddenFile(t *testing.T) {
	inStudio(t, func(s *studio) {
		c := s.honest("render", s.holder(credential.Render, shot))
		inside, outside := client.Node{Ino: s.ino(frame)}, client.Node{Ino: s.ino(secret)}
		seen := make(chan client.Glimpse, 3)
		c.Glance(s.ctx, []client.Node{inside, outside, {Ino: inside.Ino + 1000}}, func(g client.Glimpse) { seen <- g })
		if close(seen); len(seen) != 1 {
			t.Fatalf("it shows %d files", len(seen))
		}
		if got := <-seen; got.Node != inside || got.Size != uint64(len(frame)) {
			t.Errorf("it shows %+v", got)
		}
	})
}

func TestOpenFilesLoseNothingWhenTheirNamesGo(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.Mkdir(s.ctx, shot+"/tmp", 0o755), s.fs.WriteFile(s.ctx, shot+"/tmp/scratch", []byte("old")))
		c := s.honest("render", s.holder(credential.Render, shot))
		scratch, err := c.FS().Open(s.ctx, shot+"/tmp/scratch", os.O_RDWR, 0)
		s.ok(err, s.fs.RemoveAll(s.ctx, shot+"/tmp"))
		time.Sleep(time.Minute)
		got := make([]byte, 4)
		if s.ok(second(scratch.Append(s.ctx, []byte("+"))), scratch.Sync(s.ctx), second(scratch.ReadAt(s.ctx, got, 0))); string(got) != "old+" {
			t.Errorf("the removed file reads as %q", got)
		}

		// Finishing this write takes a page of the object map that the client lacks.
		const farOut = 300 * realm.ObjectSize
		s.ok(s.fs.Truncate(s.ctx, frame, 2*farOut))
		moved, err := c.FS().Open(s.ctx, frame, os.O_WRONLY, 0)
		s.ok(err)
		s.ok(second(moved.WriteAt(s.ctx, []byte("+"), farOut)), s.fs.Rename(s.ctx, frame, hidden+"/frame", 0), moved.Sync(s.ctx))
		s.refused("writing on, once the lease has gone", second(moved.WriteAt(s.ctx, []byte("+"), 0)), syscall.ESTALE)
		if s.ok(moved.Close(s.ctx)); c.Counters().SessionsLost != 0 {
			t.Error("the session was lost")
		}
	})
}

func TestMappedWritesAreSavedWhenTheirFileIsMovedOut(t *testing.T) {
	inStudio(t, func(s *studio) {
		c := s.honest("render", s.holder(credential.Render, shot))
		mapped, err := c.FS().Open(s.ctx, frame, os.O_RDWR, 0)
		s.ok(err)
		c.OnReclaim(func(context.Context, client.Node) {})
		s.ok(mapped.BeginFill(s.ctx, nil))
		mapped.EndFill()
		s.ok(mapped.Flush(s.ctx), s.fs.Rename(s.ctx, frame, hidden+"/frame", 0))
		s.ok(second(mapped.Write(s.ctx, client.Write{Data: []byte("+"), WriteBack: true, Within: true})), mapped.Close(s.ctx))
		if got, err := s.fs.ReadFile(s.ctx, hidden+"/frame"); string(got) != "+"+frame[1:] {
			t.Errorf("the file reads as %q (%v)", got, err)
		}
	})
}

func TestNothingOutsideCanBeReachedByNumber(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		for _, outside := range []string{hidden, far} {
			dir, file, there, here := s.ino(outside), s.ino(outside+"/secret"), s.place(outside, "secret"), s.place(shot, "loot")
			for _, at := range []uint64{0, s.all.Sequence} {
				s.refused("stat", second(a.stat(at, file)), syscall.ESTALE)
				s.refused("losses", second(askShard(a, wire.Losses, &pb.LossesRequest{Header: a.header(file), Snapshot: at, Ino: file})), syscall.ESTALE)
				s.refused("lookup", second(askShard(a, wire.Lookup, &pb.LookupRequest{Header: a.header(dir), Snapshot: at, Place: there})), syscall.ESTALE)
				s.refused("list", second(askShard(a, wire.List, &pb.ListRequest{Header: a.header(dir), Snapshot: at, Dir: dir})), syscall.ESTALE)
			}
			s.refused("lease", second(askShard(a, wire.Acquire, &pb.AcquireRequest{Header: a.header(file), Ino: file})), syscall.ESTALE)
			for what, step := range map[string]*pb.Step{
				"create":   makeStep(there, syscall.S_IFREG), // Not EEXIST, either.
				"mkdir":    makeStep(s.place(outside, "new"), syscall.S_IFDIR),
				"link in":  {Op: &pb.Step_Link{Link: &pb.Link{Ino: file, Place: here}}},
				"link out": {Op: &pb.Step_Link{Link: &pb.Link{Ino: s.ino(frame), Place: s.place(outside, "new")}}},
				"move in":  {Op: &pb.Step_Rename{Rename: &pb.Rename{From: there, To: here}}},
				"exchange": {Op: &pb.Step_Rename{Rename: &pb.Rename{From: s.place(shot, "frame"), To: there, Exchange: true}}},
				"remove":   {Op: &pb.Step_Remove{Remove: &pb.Remove{Place: there}}},
				"chmod":    {Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: file}}},
				"xattr":    {Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: file, Xattr: &pb.Xattr{Name: []byte("user.a")}}}},
				"lock":     {Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: file, Lock: &pb.Lock{Kind: pb.Lock_EXCLUSIVE}}}},
				"truncate": {Op: &pb.Step_Changes{Changes: &pb.Changes{Files: []*pb.FileChange{{Ino: file, Base: 1}}}}},
			} {
				s.refused(what+" at "+outside, second(a.commit(step)), syscall.ESTALE)
			}
			s.holds(outside+"/secret", outside+"/secret")
		}
		s.lists(s.fs, shot, "frame")
	})
}

func TestHiddenNamesDoNotLeak(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.Link(s.ctx, frame, hidden+"/other-name"))
		a, ino := s.render(), s.ino(frame)
		if reply, err := a.stat(0, ino); err != nil || len(reply.Inode.Name) > 0 {
			t.Errorf("a file with a hidden link shows %v (%v)", reply, err)
		}
	})
}

func TestSnapshotsShowOnlyWhatWasInside(t *testing.T) {
	inStudio(t, func(s *studio) {
		// A directory comes in without its secret, and a file goes out and changes.
		dir, file, gone := s.ino(hidden), s.ino(secret), s.ino(frame)
		s.ok(s.fs.Unlink(s.ctx, secret), s.fs.Rename(s.ctx, hidden, shot+"/arrived", 0),
			s.fs.Rename(s.ctx, frame, far+"/left", 0), s.fs.WriteFile(s.ctx, far+"/left", []byte("private")))
		later, a := s.snapshot("", "later"), s.render()
		// Of an ancestor in a snapshot, it learns only who could pass it.
		ancestor, err := a.stat(s.all.Sequence, s.ino("show"))
		s.ok(err)
		guard := &pb.Inode{Ino: s.ino("show"), Mode: syscall.S_IFDIR | 0o777, Links: 1, Parents: []uint64{uint64(realm.Root)}, Revision: 1}
		if !proto.Equal(ancestor.Inode, guard) {
			t.Errorf("an ancestor in a snapshot is %v", ancestor.Inode)
		}
		s.refused("the past of what came in", second(a.stat(s.all.Sequence, file)), syscall.ESTALE)
		s.refused("the future of what left", second(a.stat(later.Sequence, gone)), syscall.ESTALE)
		s.ok(second(a.stat(s.all.Sequence, gone)))

		holders, err := askShard(a, wire.Snapshots, &pb.SnapshotsRequest{Header: a.header(dir), Dir: dir, For: &pb.Holder{}})
		if err != nil || len(holders.Snapshots) != 1 || holders.Snapshots[0].Sequence != later.Sequence {
			t.Errorf("what came in has the snapshots %v (%v)", holders, err)
		}
		changes := func(top uint64) *pb.ChangesRequest {
			return &pb.ChangesRequest{Header: a.header(dir), Dir: top, From: s.all.Sequence}
		}
		s.refused("a diff of the root", second(askShard(a, wire.ChangedInodes, changes(uint64(realm.Root)))), syscall.ESTALE)
		s.refused("a diff of what came in", second(askShard(a, wire.ChangedEntries, changes(dir))), syscall.ESTALE)
		diff, err := askShard(a, wire.ChangedInodes, changes(s.ino(shot)))
		s.ok(err)
		if i := slices.IndexFunc(diff.Pairs, func(pair *pb.ChangedInodes_Pair) bool { return pair.Was.Ino == gone }); i < 0 || diff.Pairs[i].Now != nil {
			t.Errorf("the diff shows %v", diff.Pairs)
		}
		sizes, err := askShard(a, wire.Exclusive, &pb.ExclusiveRequest{Header: a.header(dir), Snapshots: []uint64{s.all.Sequence}})
		if err != nil || sizes.Bytes[0] != 0 {
			t.Errorf("the root's snapshot is said to hold %v (%v)", sizes, err)
		}
	})
}

func TestWhatIsOutsideCannotBePinned(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.WriteFile(s.ctx, hidden+"/scratch", nil))
		a, ino := s.render(), s.ino(hidden+"/scratch")
		attend := func() {
			a.ok(second(askShard(a, wire.Attend, &pb.AttendRequest{Header: a.header(ino), Open: []uint64{ino}, UnpinBelow: a.next(), Leaving: true})))
		}
		attend()
		s.ok(s.fs.Unlink(s.ctx, hidden+"/scratch"))
		for range 6 {
			a.wait(10)
			attend()
		}
		s.refused("the removed file", second(s.attacker("inspector", credential.Anyone()).stat(0, ino)), syscall.ESTALE)
	})
}

func TestALimitedSupervisorStaysInside(t *testing.T) {
	inStudio(t, func(s *studio) {
		theirs := s.snapshot(far, "theirs")
		schedule, err := s.owner.AddSchedule(s.ctx, s.ref(far), client.Schedule{Every: 24 * time.Hour, Last: 1})
		s.ok(err, s.fs.Rename(s.ctx, hidden, shot+"/arrived", 0))
		a, name := s.attacker("mallory", s.holder(credential.Supervisor, shot)), []byte("theirs")
		keep := func(request *pb.KeepRequest) error {
			request.Ticket = a.ticket()
			return second(askTimeline(a, wire.Keep, request))
		}
		restore := func(from client.Snapshot, job *pb.Restore) error {
			job.Snapshot = &pb.Snapshot{Sequence: from.Sequence, Dir: from.Dir}
			return second(askTimeline(a, wire.Restore, &pb.RestoreRequest{Ticket: a.ticket(), Restore: job}))
		}
		dir, undo := s.ino(far), &pb.Snapshot{Name: []byte("undo")}
		for what, err := range map[string]error{
			"create":    second(askTimeline(a, wire.CreateSnapshot, &pb.CreateSnapshotRequest{Ticket: a.ticket(), Snapshot: &pb.Snapshot{Dir: dir, Name: name}})),
			"delete":    second(askTimeline(a, wire.DeleteSnapshot, &pb.DeleteSnapshotRequest{Ticket: a.ticket(), Dir: dir, Name: name})),
			"release":   keep(&pb.KeepRequest{What: &pb.KeepRequest_Hold{Hold: &pb.KeepRequest_SetHold{Dir: dir, Name: name}}}),
			"schedule":  keep(&pb.KeepRequest{What: &pb.KeepRequest_Add{Add: &pb.Schedule{Dir: dir, EveryNanoseconds: int64(time.Hour), Last: 1}}}),
			"clone in":  restore(theirs, &pb.Restore{Source: s.place(far, ""), Target: s.place(shot, "loot")}),
			"clone out": restore(s.all, &pb.Restore{Source: s.place(shot, ""), Target: s.place(far, "new")}),
			"rollback":  restore(theirs, &pb.Restore{Source: s.place(far, ""), Target: s.place(far, ""), Occupant: dir, Undo: undo}),
		} {
			s.refused(what, err, syscall.EACCES)
		}
		s.refused("removing a schedule", keep(&pb.KeepRequest{What: &pb.KeepRequest_Remove{Remove: schedule.ID}}), syscall.ENOENT)
		s.refused("cloning the past of what came in", restore(s.all, &pb.Restore{Source: s.place(shot+"/arrived", ""), Target: s.place(shot, "loot")}), syscall.ENOENT)

		// Freezing a false occupant would void this lease.
		open, err := s.fs.Open(s.ctx, far+"/secret", os.O_WRONLY, 0)
		s.ok(err)
		s.ok(second(open.Append(s.ctx, []byte("+"))))
		one := s.place(shot, "frame")
		s.refused("a false occupant", restore(s.all, &pb.Restore{Source: one, Target: one, Occupant: dir, Undo: undo}), syscall.ESTALE)
		s.ok(open.Close(s.ctx))

		schedules, _ := askTimeline(a, wire.Schedules, &pb.SchedulesRequest{})
		catalog, _ := askTimeline(a, wire.Catalog, &pb.CatalogRequest{})
		if len(schedules.Schedules)+len(catalog.Realms) > 0 {
			t.Errorf("it sees %v and %v", schedules, catalog)
		}
	})
}

func TestALimitedSupervisorRollsBackToAnAncestorsSnapshot(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.Rename(s.ctx, frame, far+"/left", 0), s.fs.Rename(s.ctx, hidden, shot+"/arrived", 0))
		c, here := s.honest("desk", s.holder(credential.Supervisor, shot)), client.Place{Dir: s.ref(shot)}
		changes, err := c.Diff(s.ctx, here, s.all.Sequence, 0, client.DiffOptions{})
		if got := fmt.Sprint(changes); err != nil || got != "[{added arrived  true <nil>} {added arrived/secret  false <nil>} {removed frame  false <nil>}]" {
			t.Errorf("the diff is %s (%v)", got, err)
		}
		undo, err := c.Rollback(s.ctx, here, s.all, client.RestoreOptions{})
		if s.ok(err); undo.Dir != here.Dir.Ino {
			t.Errorf("the undo snapshot is of directory %d", undo.Dir)
		}
		s.lists(c.FS(), shot, "frame")
		s.holds(far+"/left", frame)
	})
}

// A mount needs the old modes of the directories above its subtrees, to keep its users apart.
func TestALimitedClientLearnsWhatGuardedAnInheritedSnapshot(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.fs.SetAttr(s.ctx, "show", client.AttrChange{Mode: new(uint32(0o700))}))
		taken := s.snapshot("", "private")
		s.ok(s.fs.Rename(s.ctx, shot, far+"/shot", 0))
		holder := s.holder(credential.Render, far+"/shot")
		guards, err := s.honest("render", holder).Guards(s.ctx, client.Node{Ino: s.ino(far + "/shot")}, taken)
		if s.ok(err); len(guards) != 1 || guards[0].Mode != syscall.S_IFDIR|0o700 || guards[0].Mtime != 0 {
			t.Errorf("the guards are %+v", guards)
		}
		a, show := s.attacker("mallory", holder), s.ino("show")
		s.refused("a neighbour", second(a.stat(taken.Sequence, s.ino(hidden))), syscall.ESTALE)
		s.refused("a listing", second(askShard(a, wire.List, &pb.ListRequest{Header: a.header(show), Snapshot: taken.Sequence, Dir: show})), syscall.ESTALE)
	})
}

func TestASubtreeOfASnapshotShowsNothingHidden(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		for path, visible := range map[string]bool{shot: true, "show": false, hidden: false, far: false, secret: false} {
			ino := s.ino(path)
			reply, err := askShard(a, wire.Subtree,
				&pb.SubtreeRequest{Header: a.header(ino), Snapshot: s.all.Sequence, Inos: []uint64{ino}, Entries: 100, Needed: true})
			if s.ok(err); len(reply.Listings)+len(reply.Asked.GetInodes()) > 0 != visible {
				t.Errorf("the subtree of %s is %v", path, reply)
			}
		}
	})
}

func TestAKeptSubtreeGoesOnlyToThoseWhoMaySeeItNow(t *testing.T) {
	inStudio(t, func(s *studio) {
		const layer = shot + "/layer"
		s.ok(s.fs.Mkdir(s.ctx, layer, 0o777), s.fs.WriteFile(s.ctx, layer+"/frame", []byte("pixels")))
		ino, taken := s.ino(layer), s.snapshot(layer, "v1")
		ask := func(a *attacker) (*pb.SubtreeReply, error) {
			header := a.header(ino)
			header.Position = s.snapshot(far, fmt.Sprint("now", rand.Uint64())).Sequence // So the shard has all that came before.
			return askShard(a, wire.Subtree, &pb.SubtreeRequest{Header: header, Snapshot: taken.Sequence, Inos: []uint64{ino}, Entries: 100})
		}
		permitOf := func(a *attacker) string {
			reply, err := ask(a)
			if s.ok(err); len(reply.Listings)+len(reply.Asked.GetInodes()) == 0 {
				return ""
			}
			return string(reply.Listings[0].Maps[0].Objects[0].Version.Permit)
		}
		first, second, elsewhere := s.render(), s.attacker("second", s.holder(credential.Render, shot)), s.attacker("far", s.holder(credential.Render, far))
		if own, other := permitOf(first), permitOf(second); own == "" || other == "" || other == own || permitOf(first) != own || permitOf(elsewhere) != "" {
			t.Error("a credential lacks its own answer, or has another's")
		}
		s.ok(s.fs.Rename(s.ctx, layer, far+"/layer", 0))
		if permitOf(first) != "" || permitOf(elsewhere) == "" {
			t.Error("the answers have not followed the directory")
		}
		s.ok(s.fs.Rmdir(s.ctx, far+"/layer/.snap/v1"))
		_, err := ask(elsewhere)
		s.refused("a subtree of a deleted snapshot", err, syscall.ENOENT)
	})
}
