package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// audit reads a frozen state, so that commits go on meanwhile.
func (l *leader) audit(ctx context.Context, _ *pb.AuditRequest) (*pb.AuditReply, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	var frozen *kv.State
	var position uint64
	l.group.View(func(state pebble.Reader) {
		frozen, position = state.(*kv.State).Freeze(), l.machine.totals.Position
	})
	reply := l.machine.audit(frozen)
	reply.Position = position
	return reply, l.thaw(frozen)
}

// audit uses nothing that is in memory and changes.
func (m *Machine) audit(state pebble.Reader) *pb.AuditReply {
	then := NewMachine(m.id)
	then.loadRestores(state)
	reply := records.Audit(state, m.keys.records, m.id, then.isRestoring)
	reply.Problems = append(reply.Problems, sums.Audit(state, m.keys.sums, records.Load(state, m.keys.records, m.id).Read(state))...)
	return reply
}

// isRestoring implements records.Restoring.
func (m *Machine) isRestoring(r records.Reader, ino realm.Ino) bool {
	for _, job := range m.restores {
		if ino.IsCopyOf(job.Number) || job.Stage == pb.Restore_SWITCHING && (uint64(ino) == job.Target.Dir || within(r, job, ino, nil)) {
			return true
		}
	}
	return false
}

func (l *leader) crossings(ctx context.Context, request *pb.CrossingsRequest) (reply *pb.CrossingsReply, err error) {
	reply = &pb.CrossingsReply{}
	reply.Position, err = l.read(ctx, 0, func(r records.Reader) error {
		reply.Crossings, reply.Resume = r.Crossings(request.Resume, l.machine.isRestoring)
		return nil
	})
	return reply, err
}
