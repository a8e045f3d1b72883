package timeline

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// loneLeader returns the leader of a timeline that has one replica and does no background work.
func loneLeader(t *testing.T) *leader {
	network := simnet.New(1)
	founding, _ := roster.Found([]string{"meta"}, 1, 0)
	l, leads := &leader{ctx: t.Context(), key: warrant.NewKey(warrant.NewSecret())}, make(chan struct{})
	quiet := slog.New(slog.DiscardHandler)
	disk := vfs.NewMem()
	if err := replica.RequestFounding(disk, "/data"); err != nil {
		t.Fatal(err)
	}
	host, err := replica.Open(replica.Config{
		Node: wire.NewNode(network.Node("meta")), FS: disk, Dir: "/data", Self: "meta", Founding: founding, Log: quiet,
		Machine: func(group *replica.Group) replica.Machine {
			machine := &Machine{}
			if group.ID() == realm.Timeline {
				l.Service = &Service{machine: machine, group: group, log: quiet}
				group.OnLead(func(context.Context, uint64) { close(leads) })
			}
			return machine
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = host.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		_ = host.Close()
		network.Close()
	})
	<-leads
	return l
}

func (l *leader) openForTest(ctx context.Context, nonce uint64) (*pb.OpenSessionReply, error) {
	return propose[pb.OpenSessionReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Open{Open: &pb.OpenSessionRequest{Nonce: nonce}}})
}

// nosy runs a function whenever a handler looks at who is calling, as it must to decide what to show.
type nosy struct {
	context.Context
	asked func()
}

func (n nosy) Value(key any) any {
	value := n.Context.Value(key)
	if _, isCaller := value.(credential.Holder); isCaller {
		n.asked()
	}
	return value
}

// In a deep tree, a page of any of these lists takes a second or more.
func TestCommandsGoOnWhileAListIsRead(t *testing.T) {
	l := loneLeader(t)
	opened, err := l.openForTest(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	add := &pb.KeepRequest{Ticket: &pb.Ticket{Session: opened.Session, Number: 1}, What: &pb.KeepRequest_Add{Add: &pb.Schedule{Dir: uint64(realm.Root)}}}
	if _, err := propose[pb.SnapshotOutcome](t.Context(), l, &pb.TimelineCommand{What: &pb.TimelineCommand_Keep{Keep: add}}); err != nil {
		t.Fatal(err)
	}
	for name, list := range map[string]func(context.Context) error{
		"catalog":   func(ctx context.Context) error { return second(l.catalog(ctx, &pb.CatalogRequest{})) },
		"deeds":     func(ctx context.Context) error { return second(l.deeds(ctx, &pb.DeedsRequest{})) },
		"schedules": func(ctx context.Context) error { return second(l.schedules(ctx, &pb.SchedulesRequest{})) },
		"status":    func(ctx context.Context) error { return second(l.status(ctx, &pb.Empty{})) },
	} {
		caller := wire.WithCaller(t.Context(), credential.Holder{Role: credential.Supervisor, Serial: 1})
		err := list(nosy{caller, func() {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := l.openForTest(ctx, 1); err != nil {
				t.Errorf("a command beside the %s: %v", name, err)
			}
		}})
		if err != nil {
			t.Errorf("the %s: %v", name, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestTheLogSaysWhoHasFencedASession(t *testing.T) {
	l := loneLeader(t)
	var log bytes.Buffer
	l.log = slog.New(slog.NewTextHandler(&log, nil))
	ctx := wire.WithCaller(t.Context(), credential.Holder{Name: "mallory", Role: credential.Render, Serial: 1})
	opened, err := l.openForTest(ctx, 1)
	if err == nil {
		_, err = l.leave(ctx, &pb.EndSessionRequest{Session: opened.Session, Pass: l.key.Pass(1, opened.Session), Reason: "an operator fenced it\n"})
	}
	if want := fmt.Sprintf("reason=%q by=mallory\n", "an operator fenced it\n"); err != nil || !strings.HasSuffix(log.String(), want) {
		t.Errorf("the log has %q (%v)", log.String(), err)
	}
}
