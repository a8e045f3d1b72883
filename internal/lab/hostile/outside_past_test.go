package hostile

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTheAuditNamesNothingOutside(t *testing.T) {
	inStudio(t, func(s *studio) {
		const film, asset = hidden + "/SECRET-film", hidden + "/SECRET-film/asset"
		s.ok(s.fs.Mkdir(s.ctx, film, 0o777), s.fs.Mkdir(s.ctx, asset, 0o777), s.fs.Mkdir(s.ctx, shot+"/take", 0o777))
		top, plain := s.ref(shot), client.RestoreOptions{}
		ending := s.snapshot(film, "SECRET-ending")
		s.ok(s.owner.Clone(s.ctx, at(s.ref(film), "asset"), ending, at(top, "cloned"), plain))
		s.ok(second(s.owner.Rollback(s.ctx, at(s.ref(asset), ""), ending, client.RestoreOptions{UndoName: "SECRET-undo"})))
		s.ok(s.fs.Rename(s.ctx, asset, shot+"/asset", 0))
		s.snapshot(shot+"/asset", "arrived")
		ours := s.snapshot(shot+"/take", "ours")
		s.ok(s.owner.Clone(s.ctx, at(s.ref(shot+"/take"), ""), ours, at(top, "copy"), plain))
		s.ok(s.fs.Rename(s.ctx, shot+"/take", shot+"/cloned/take", 0))

		list := func(node string) (lines []string) {
			deeds, err := admin.Audit(s.ctx, s.Net.Node(node), sim.Names(s.Metas))
			s.ok(err)
			for _, d := range deeds {
				lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(d.Action, d.Path, d.Snapshot, d.Undo, d.Source)), " "))
			}
			return lines
		}
		s.Net.SetHolder("vendor", s.holder(credential.Supervisor, shot))
		want := []string{
			"clone /show/shot/cloned",
			"create /show/shot/asset arrived",
			"create /show/shot/take ours",
			"clone /show/shot/copy ours /show/shot/take",
		}
		if got := list("vendor"); !slices.Equal(got, want) {
			t.Errorf("a supervisor of %s sees:\n%s", shot, strings.Join(got, "\n"))
		}
		if got := list("operator"); !slices.Contains(got, "clone /show/shot/cloned SECRET-ending /"+asset) {
			t.Errorf("an operator sees:\n%s", strings.Join(got, "\n"))
		}
	})
}

func TestTheFilesOfAStuckClientAreNotNamedToALimitedSupervisor(t *testing.T) {
	inStudio(t, func(s *studio) {
		vendor := s.holder(credential.Supervisor, shot)
		for line, holder := range map[string]credential.Holder{secret: s.holder(credential.Render), frame: vendor} {
			a := s.attacker("stuck "+line, holder)
			a.leave()
			s.ok(second(askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: a.session, Pass: a.pass, Stuck: true, HoldUps: []string{line}})))
		}
		s.Net.SetHolder("vendor", vendor)
		for node, want := range map[string][]string{"vendor": {frame}, "operator": {secret, frame}} {
			clients, err := admin.Clients(s.ctx, s.Net.Node(node), sim.Names(s.Metas))
			s.ok(err)
			var got []string
			for _, c := range clients {
				got = append(got, c.HeldUpBy...)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("the %s is told of %q", node, got)
			}
		}
	})
}

// A directory's own snapshots go wherever it goes.
func TestADiffShowsNothingOfASnapshotThatHasLeft(t *testing.T) {
	inStudio(t, func(s *studio) {
		const was, now = shot + "/take", hidden + "/take"
		s.ok(s.fs.Mkdir(s.ctx, was, 0o777))
		s.snapshot(shot, "empty") // It keeps the record of where the directory was.
		s.ok(s.fs.Symlink(s.ctx, "SECRET-plate", was+"/link"))
		link, taken := s.ino(was+"/link"), s.snapshot(was, "s")
		s.ok(s.fs.Rename(s.ctx, was, now, 0), s.fs.Unlink(s.ctx, now+"/link"))
		a := s.render()
		reply, err := askShard(a, wire.ChangedInodes, &pb.ChangesRequest{Header: a.header(link), Dir: s.ino(shot), From: taken.Sequence})
		if s.ok(err); len(reply.Pairs) > 0 {
			t.Errorf("a render node of %s is shown %v", shot, reply.Pairs)
		}
	})
}

func TestADeletionOutsideWaitsForNoReader(t *testing.T) {
	inStudio(t, func(s *studio) {
		taken := s.snapshot(hidden, "busy")
		reader, vendor := s.attacker("reader", s.holder(credential.Render)), s.attacker("vendor", s.holder(credential.Supervisor, shot))
		reader.wait(1)
		promise, err := askTimeline(reader, wire.ConfirmSnapshot, &pb.ConfirmSnapshotRequest{Sequence: taken.Sequence, Dir: taken.Dir, Name: []byte("busy"), Token: 1})
		s.ok(err)
		began := time.Now()
		_, err = askTimeline(vendor, wire.DeleteSnapshot, &pb.DeleteSnapshotRequest{Ticket: vendor.ticket(), Dir: taken.Dir, Name: []byte("busy")})
		s.refused("the deletion", err, syscall.EACCES)
		if took := time.Since(began); !promise.Promised || took > wire.LeaseTerm/2 {
			t.Errorf("the refusal took %v, which shows that the snapshot exists (%v)", took, promise)
		}
	})
}

func TestTheHiddenPastOfWhatWasMovedInIsNotCounted(t *testing.T) {
	inStudio(t, func(s *studio) {
		const outside, inside = hidden + "/asset", shot + "/asset"
		s.ok(s.fs.Mkdir(s.ctx, outside, 0o777), s.fs.WriteFile(s.ctx, outside+"/f", []byte("outside")))
		s.snapshot(hidden, "before")
		s.ok(s.fs.WriteFile(s.ctx, outside+"/f", []byte("in")), s.fs.Rename(s.ctx, outside, inside, 0))
		s.snapshot("show", "after")
		s.ok(s.fs.WriteFile(s.ctx, inside+"/f", []byte("latest")))
		vendor := s.honest("vendor", s.holder(credential.Render, shot))
		for c, want := range map[*client.Client]int{vendor: len("in"), s.owner: len("in") + len("outside")} {
			if got, err := c.OnlyInSnapshots(s.ctx, s.ref(inside)); got != uint64(want) || err != nil {
				t.Errorf("only snapshots hold %d bytes (%v), want %d", got, err, want)
			}
		}
	})
}
