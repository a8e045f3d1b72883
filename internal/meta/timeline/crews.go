package timeline

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// setRoster refuses the second of two changes that were made to one version.
func (u update) setRoster(changed *pb.Cluster) any {
	if changed.Version <= u.roster.GetVersion() {
		return wire.Unavailable("the roster has changed meanwhile")
	}
	u.roster = changed
	kv.Put(u.state, rosterKey, changed)
	return changed
}

// rosterAfter returns the roster, unless the caller has it.
func (m *Machine) rosterAfter(version uint64) *pb.Cluster {
	if m.roster.Version <= version {
		return nil
	}
	return m.roster
}

// crews returns the roster, and what has been heard of those on it.
func (l *leader) crews() (current *pb.Cluster, health roster.Health) {
	l.group.View(func(pebble.Reader) { current = l.machine.roster })
	l.mu.Lock()
	defer l.mu.Unlock()
	return current, maps.Clone(l.metas)
}

// changeRoster commits what package roster has made of it, if anything.
func (l *leader) changeRoster(ctx context.Context, changed *pb.Cluster, refusal error) error {
	if refusal != nil {
		return wire.Denied(syscall.EINVAL, "%v", refusal)
	}
	if changed == nil {
		return nil
	}
	if err := roster.Level(changed).Check(); err != nil { // In the log, it would stop every member with this program.
		return wire.Denied(syscall.EINVAL, "the timeline's leader: %v", err)
	}
	_, err := propose[pb.Cluster](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Roster{Roster: changed}})
	if err == nil {
		l.router.Learn(changed)
	}
	return err
}

// adoptRoster commits this node's roster if the timeline's is older: at the
// founding, and when a forced recovery has lost a change.
func (l *leader) adoptRoster() error {
	current, _ := l.crews()
	if known := l.config.Stored(); known.Version > current.GetVersion() {
		return l.changeRoster(l.ctx, known, nil)
	}
	return nil
}

func (l *leader) tendCrews() {
	current, _ := l.crews()
	l.mu.Lock()
	health := roster.Health{}
	for _, address := range current.Metas {
		heard := l.metas[address]
		heard.Silent += tick
		health[address] = heard
	}
	l.metas = maps.Clone(health)
	l.mu.Unlock()
	if changed := roster.Settle(current, health); changed != nil {
		_ = l.changeRoster(l.ctx, changed, nil) // A failure is tried again at the next tick.
		return
	}
	if l.mayGoBack() {
		return
	}
	changed, from, to := roster.Replace(current, health, l.config.ReplaceAfter)
	if changed != nil && l.changeRoster(l.ctx, changed, nil) == nil { // A failure is tried again at the next tick.
		l.log.Warn("a spare takes a meta node's seat", "from", from, "to", to)
	}
}

// mayGoBack reports whether a recovery is yet to be accepted. No seat changes hands until then: an operator may go
// back to the disk that had it, and any node that remembered the newer roster would have that disk drop its data.
func (l *leader) mayGoBack() (pending bool) {
	l.group.View(func(pebble.Reader) { pending = l.machine.unaccepted() })
	return pending
}

func (l *leader) latestRoster(ctx context.Context, _ *pb.Empty) (current *pb.Cluster, err error) {
	if err = l.group.Barrier(ctx); err == nil {
		current, _ = l.crews()
	}
	return current, err
}

func (l *leader) reportMeta(ctx context.Context, report *pb.MetaReport) (*pb.MetaReportReply, error) {
	if report.Address == "" || len(report.Address) > maxLabel {
		return nil, wire.Malformed("a meta node needs an address of at most %d bytes", maxLabel)
	}
	l.credentials.note(ctx)
	if current, _ := l.crews(); report.Join {
		changed, refusal := roster.Enlist(current, report.Address)
		if err := l.changeRoster(ctx, changed, refusal); err != nil {
			return nil, err
		}
	}
	reply := &pb.MetaReportReply{}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if slices.Contains(l.machine.roster.Metas, report.Address) {
			l.metas[report.Address] = roster.Heard{Report: report, Serial: wire.Caller(ctx).Serial}
		}
		reply.Roster, reply.Outage = l.machine.rosterAfter(report.RosterVersion), l.group.Stuck() || l.metas.Leaderless(l.machine.roster)
		reply.Slow, reply.Sessions = l.metas.Slow(), uint32(len(l.machine.sessions))
		reply.Copy = l.metas.ToCopy(l.machine.roster, report.Address)
	})
	return reply, nil
}

func (l *leader) arrange(ctx context.Context, request *pb.ArrangeRequest) (*pb.Cluster, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	current, health := l.crews()
	if current.Version != request.Version {
		return current, nil
	}
	if health.Unheard(current) {
		return nil, wire.Unavailable("the timeline's leader has yet to hear which meta nodes are up")
	}
	var changed *pb.Cluster
	var refusal error
	switch what := request.What.(type) {
	case *pb.ArrangeRequest_Drain:
		if changed, refusal = roster.Drain(current, health, what.Drain); roster.Tenure(current, what.Drain) != 0 && l.mayGoBack() {
			refusal = errors.New("no seat changes hands until the recovery is accepted, since you may yet go back to this node's disk")
		}
	case *pb.ArrangeRequest_Forget:
		changed, refusal = roster.Forget(current, what.Forget)
	case *pb.ArrangeRequest_Revoke:
		if changed, refusal = roster.Revoke(current, health, what.Revoke); what.Revoke == wire.Caller(ctx).Serial {
			refusal = errors.New("a credential cannot revoke itself: use another administrator's")
		}
	case *pb.ArrangeRequest_Shard:
		changed, refusal = roster.AddShard(current, health, what.Shard)
	}
	if err := l.changeRoster(ctx, changed, refusal); err != nil {
		return nil, err
	}
	current, _ = l.crews()
	return current, nil
}
