package hostile

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const relay = 3

// served tries every id there is, and returns those that a meta node or a store has a method for.
func (a *attacker) served() (methods []uint16) {
	for id := range math.MaxUint16 + 1 {
		knows := func(address string) bool {
			reply, err := a.Net.Node("prober").Call(a.ctx, address, wire.Request{Method: uint16(id), Message: []byte{0xff}})
			var failure pb.Failure
			a.ok(err, proto.Unmarshal(reply.Message, &failure))
			return failure.Code != pb.Failure_UNKNOWN_METHOD
		}
		if knows(a.Metas[0].Name) || knows(a.cluster.Store(1).Address) {
			methods = append(methods, uint16(id))
		}
	}
	return methods
}

// admitted returns the methods, at a meta node or a store, that get past the first gate.
func (a *attacker) admitted(served []uint16, node string, relayed bool) (methods []uint16) {
	for _, method := range served {
		for _, address := range []string{a.Metas[0].Name, a.cluster.Store(1).Address} {
			// No request can be decoded from this, and the gate comes before that.
			request := wire.Request{Method: method, Message: []byte{0xff}}
			if relayed {
				inner := &pb.Relayed{Address: a.Metas[1].Name, Method: uint32(method), Message: request.Message, Caller: wire.EncodeHolder(credential.Anyone())}
				request.Method = relay
				request.Message, _ = proto.Marshal(inner)
			}
			reply, err := a.Net.Node(node).Call(a.ctx, address, request)
			var failure pb.Failure
			a.ok(err, proto.Unmarshal(reply.Message, &failure))
			if method != relay && strings.HasPrefix(failure.Message, "decoding") {
				methods = append(methods, method)
			}
		}
	}
	return methods
}

// Opening a method to a role takes a change here, too.
func TestEachRoleMayCallTheseMethodsOnly(t *testing.T) {
	const metaStatus, forceRecovery, scrub, compareReplicas, preferReplica = 10, 11, 15, 1900, 1903
	reading := []uint16{
		wire.Hello.ID, wire.Leader.ID, wire.Roster.ID, metaStatus, wire.TimelineStatus.ID, wire.ShardStatus.ID, wire.StoreStatus.ID,
		wire.OpenSession.ID, wire.EndSession.ID, wire.Heartbeat.ID, wire.Attend.ID, wire.Commit.ID, wire.RenewAtOnce.ID,
		wire.Lookup.ID, wire.Stat.ID, wire.List.ID, wire.Renew.ID, wire.Glance.ID, wire.LastParent.ID, wire.ConfirmSnapshot.ID, wire.Read.ID, wire.Quotas.ID, wire.Losses.ID,
		wire.Snapshots.ID, wire.Schedules.ID, wire.Exclusive.ID, wire.Spread.ID, wire.ChangedInodes.ID, wire.ChangedEntries.ID,
		wire.Subtree.ID, wire.Edition.ID, wire.ReadBlob.ID, wire.DirSizes.ID, wire.FindPin.ID, wire.HoldPins.ID,
	}
	reading = append(reading, wire.Unreachable.ID, wire.NoteTask.ID, wire.AwaitLead.ID)
	render := append(slices.Clone(reading), wire.Acquire.ID, wire.Recall.ID, wire.Write.ID, wire.Ping.ID, wire.Reserve.ID, wire.Prospect.ID, wire.Finished.ID, wire.CreateSnapshot.ID)
	render = append(render, wire.DeleteMarker.ID, wire.Take.ID, wire.Input.ID)
	supervisor := append(slices.Clone(render),
		wire.DeleteSnapshot.ID, wire.Keep.ID, wire.Restore.ID, wire.Arrival.ID, wire.Sessions.ID, wire.Catalog.ID, wire.SaveTimes.ID, wire.Top.ID, wire.Deeds.ID)
	supervisor = append(supervisor, wire.UpgradeStatus.ID, wire.Tasks.ID)
	administrator := append(slices.Clone(supervisor),
		wire.Judge.ID, wire.Named.ID, wire.Audit.ID, wire.Inventory.ID, scrub, compareReplicas, forceRecovery, wire.Reset.ID, wire.Arrange.ID, wire.ArrangeStores.ID, wire.SetQuota.ID,
		wire.AcceptRecovery.ID, wire.AbortRestore.ID, wire.Crossings.ID, wire.Locate.ID, wire.GiveUp.ID)
	administrator = append(administrator, wire.Pins.ID, wire.BreakPin.ID, wire.FinishUpgrade.ID)
	administrator = append(administrator, wire.ChangeBackups.ID, wire.StoreNote.ID, wire.ReadCut.ID)
	administrator = append(administrator, wire.SetCoding.ID, wire.FindStripe.ID, preferReplica)
	inStudio(t, func(s *studio) {
		served := s.render().served()
		if !slices.Contains(served, wire.Vacancy.ID) {
			t.Fatalf("the servers seem to have only %v", served)
		}
		reader := s.holder(credential.Render)
		reader.ReadOnly = true
		for i, c := range []struct {
			holder credential.Holder
			want   []uint16
		}{
			{reader, reading},
			{s.holder(credential.Render), render},
			{s.holder(credential.Supervisor), supervisor},
			{s.holder(credential.Administrator, shot), supervisor},
			{s.holder(credential.Administrator), administrator},
		} {
			node := fmt.Sprint("caller", i)
			a := s.attacker(node, c.holder)
			if got, want := a.admitted(served, node, false), slices.Sorted(slices.Values(c.want)); !slices.Equal(got, want) {
				t.Errorf("%+v may call\n%v, not\n%v", c.holder, got, want)
			}
			if got := a.admitted(served, node, true); len(got) == 0 || slices.ContainsFunc(got, func(id uint16) bool { return !slices.Contains(c.want, id) }) {
				t.Errorf("through a relay, %+v may call %v", c.holder, got)
			}
		}
	})
}

func TestARenderNodeCanTakeSnapshotsAndNoMore(t *testing.T) {
	inStudio(t, func(s *studio) {
		c, dir := s.honest("render", s.holder(credential.Render)), s.ref(shot)
		taken, err := c.CreateSnapshot(s.ctx, dir, "s", client.SnapshotOptions{})
		s.ok(err)
		for what, err := range map[string]error{
			"delete":   c.DeleteSnapshot(s.ctx, dir, "s"),
			"hold":     second(c.Hold(s.ctx, dir, "s", 0)),
			"release":  second(c.Release(s.ctx, dir, "s")),
			"rollback": second(c.Rollback(s.ctx, client.Place{Dir: dir}, taken, client.RestoreOptions{})),
			"clone":    c.Clone(s.ctx, client.Place{Dir: dir}, taken, client.Place{Dir: dir, Name: "copy"}, client.RestoreOptions{}),
			"schedule": second(c.AddSchedule(s.ctx, dir, client.Schedule{Every: time.Hour, Last: 1})),
		} {
			s.refused(what, err, syscall.EACCES)
		}
		s.ok(c.FS().Unlink(s.ctx, frame), c.FS().Mkdir(s.ctx, "show/empty", 0o755))
		s.refused("removing the directory", c.FS().Rmdir(s.ctx, shot), syscall.ENOTEMPTY)
		s.refused("replacing it", c.FS().Rename(s.ctx, "show/empty", shot, 0), syscall.ENOTEMPTY)
		s.holds(shot+"/.snap/s/frame", frame)
	})
}

func TestARenderNodeEndsATransferAndDeletesNothingElse(t *testing.T) {
	inStudio(t, func(s *studio) {
		c, dir := s.honest("render", s.holder(credential.Render)), s.ref(shot)
		s.ok(second(c.CreateSnapshot(s.ctx, dir, "marker", client.SnapshotOptions{Reserves: true})), c.DeleteSnapshot(s.ctx, dir, "marker"))
		s.refused("deleting it again", c.DeleteSnapshot(s.ctx, dir, "marker"), syscall.ENOENT)
		a := s.attacker("attacker", s.holder(credential.Render))
		for name, origin := range map[string]uint64{".receiving-plain": 0, ".receiving-copy": 3, ".receiving-unguarded": 2} {
			s.ok(second(c.CreateSnapshot(s.ctx, dir, name, client.SnapshotOptions{Origin: origin})))
			_, err := askTimeline(a, wire.DeleteMarker, &pb.DeleteSnapshotRequest{Ticket: a.ticket(), Dir: dir.Ino, Name: []byte(name)})
			s.refused(name, err, syscall.EACCES)
			s.holds(shot+"/.snap/"+name+"/frame", frame)
		}
		s.ok(c.FS().Unlink(s.ctx, frame))
	})
}

// One that passed for a schedule's would push that schedule's own out.
func TestANewSnapshotCannotClaimAHoldOrASchedule(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		forged := &pb.Snapshot{Dir: s.ino(shot), Name: []byte("s"), Hold: &pb.Hold{}, Schedule: 1}
		reply, err := askTimeline(a, wire.CreateSnapshot, &pb.CreateSnapshotRequest{Ticket: a.ticket(), Snapshot: forged})
		if s.ok(err); reply.Snapshot.Hold != nil || reply.Snapshot.Schedule != 0 {
			t.Errorf("got %v", reply.Snapshot)
		}
	})
}

func TestAReadOnlyCredentialChangesNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		holder := s.holder(credential.Supervisor)
		holder.ReadOnly = true
		c := s.honest("viewer", holder)
		fs := c.FS()
		for what, err := range map[string]error{
			"open":     second(fs.Open(s.ctx, frame, os.O_WRONLY, 0)),
			"create":   fs.WriteFile(s.ctx, shot+"/new", nil),
			"truncate": fs.Truncate(s.ctx, frame, 0),
			"mkdir":    fs.Mkdir(s.ctx, shot+"/new", 0o755),
			"unlink":   fs.Unlink(s.ctx, frame),
			"link":     fs.Link(s.ctx, frame, far+"/new"),
			"rename":   fs.Rename(s.ctx, frame, far+"/new", 0),
			"chmod":    fs.SetAttr(s.ctx, frame, client.AttrChange{Mode: new(uint32(0))}),
			"snapshot": fs.Mkdir(s.ctx, shot+"/.snap/s", 0o755),
			"delete":   fs.Rmdir(s.ctx, ".snap/all"),
		} {
			s.refused(what, err, syscall.EROFS)
		}
		file, err := fs.Open(s.ctx, frame, os.O_RDONLY, 0)
		s.ok(err)
		s.ok(file.SetLock(s.ctx, client.Lock{Kind: client.Shared, Flock: true}), file.Close(s.ctx))
		if got, err := fs.ReadFile(s.ctx, frame); string(got) != frame || c.Counters().SessionsLost != 0 {
			t.Errorf("read %q (%v), with %+v", got, err, c.Counters())
		}
	})
}

func TestTheRecordSaysWhoDidWhat(t *testing.T) {
	inStudio(t, func(s *studio) {
		render, boss, dir := s.honest("r1", s.holder(credential.Render)), s.honest("desk", s.holder(credential.Supervisor, shot)), s.ref(shot)
		taken, err := render.CreateSnapshot(s.ctx, dir, "s", client.SnapshotOptions{UID: 1})
		here := client.Place{Dir: dir}
		s.ok(err, second(boss.Hold(s.ctx, dir, "s", 2)))
		s.refused("deleting what is held", boss.DeleteSnapshot(s.ctx, dir, "s"), syscall.EPERM)
		s.ok(second(boss.Release(client.AsUser(s.ctx, 3), dir, "s")),
			second(boss.Rollback(s.ctx, here, taken, client.RestoreOptions{UID: 4, UndoName: "undo"})),
			boss.Clone(s.ctx, here, taken, client.Place{Dir: dir, Name: "copy"}, client.RestoreOptions{UID: 5}),
			boss.DeleteSnapshot(client.AsUser(s.ctx, 6), dir, "s"))
		for _, server := range s.Servers() {
			server.CutPower(1)
		}
		for _, server := range s.Servers() {
			server.Start()
		}
		s.ok(sim.Await(s.ctx, s.Healthy))

		list := func(node string) (lines []string, _ error) {
			deeds, err := admin.Audit(s.ctx, s.Net.Node(node), sim.Names(s.Metas))
			for _, d := range deeds {
				lines = append(lines, fmt.Sprintf("%s %s %s%s%s by %s %d at %s", d.Action, d.Path, d.Snapshot, d.Undo, d.Source, d.Credential, *d.UID, d.Client))
			}
			return lines, err
		}
		want := []string{
			"create / all by anyone 0 at owner",
			"create /show/shot s by render 1 at r1",
			"hold /show/shot s by supervisor 2 at desk",
			"release /show/shot s by supervisor 3 at desk",
			"rollback /show/shot sundo by supervisor 4 at desk",
			"clone /show/shot/copy s/show/shot by supervisor 5 at desk",
			"delete /show/shot s by supervisor 6 at desk",
		}
		for node, want := range map[string][]string{"operator": want, "desk": want[1:]} {
			if got, err := list(node); !slices.Equal(got, want) {
				t.Errorf("%s sees (%v):\n%s", node, err, strings.Join(got, "\n"))
			}
		}
		if _, err := list("r1"); !errors.Is(err, syscall.EACCES) {
			t.Errorf("a render node got %v", err)
		}
	})
}
