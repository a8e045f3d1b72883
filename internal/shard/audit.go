package shard

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/shard/records"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An audit reads all of a shard, which can take hours. Any replica can do it, and fsck asks a
// follower. A node runs one audit at a time, on half a core. The caller names the audit, and
// repeats its request to hear how far it has come.

const (
	// maxAudits bounds the audits that a node runs, has waiting or remembers.
	maxAudits = 2 * realm.MaxShards
	// auditAbandoned is how long an audit lasts without a request.
	auditAbandoned = 15 * time.Second
	// auditPoll is how long a request waits for the end.
	auditPoll = time.Second
)

// audits belongs to the Dispatcher.
type audits struct {
	turn    chan struct{} // Full while one reads.
	workers sync.WaitGroup

	mu   sync.Mutex
	jobs map[auditName]*auditJob // Nil once the node stops.
}

type auditName struct {
	shard realm.Shard
	job   uint64
}

type auditJob struct {
	progress auditProgress
	abandon  context.CancelFunc
	expiry   *time.Timer
	ended    chan struct{} // Closed once the next two are set.
	reply    *pb.AuditReply
	err      error
}

type auditProgress struct{ read, expected atomic.Uint64 }

// Close ends the audits. No call may be under way, or follow.
func (d *Dispatcher) Close() {
	a := &d.audits
	a.mu.Lock()
	for _, job := range a.jobs {
		job.expiry.Stop()
		job.abandon()
	}
	a.jobs = nil
	a.mu.Unlock()
	a.workers.Wait()
}

func (s *Service) audit(ctx context.Context, request *pb.AuditRequest) (*pb.AuditReply, error) {
	if request.Job == 0 {
		return s.runAudit(ctx, request.Applied, &auditProgress{})
	}
	job, err := s.audits.find(auditName{s.machine.id, request.Job}, func(ctx context.Context, progress *auditProgress) (*pb.AuditReply, error) {
		return s.runAudit(ctx, request.Applied, progress)
	})
	if err != nil {
		return nil, err
	}
	select {
	case <-job.ended:
		return job.reply, job.err
	case <-time.After(auditPoll):
		return &pb.AuditReply{Unfinished: true, Read: job.progress.read.Load(), Expected: job.progress.expected.Load()}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// find returns an audit, which it starts if it is new.
func (a *audits) find(name auditName, run func(context.Context, *auditProgress) (*pb.AuditReply, error)) (*auditJob, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if job := a.jobs[name]; job != nil {
		job.expiry.Reset(auditAbandoned)
		return job, nil
	}
	if a.jobs == nil || len(a.jobs) >= maxAudits {
		return nil, wire.Unavailable("this node takes no more audits now")
	}
	ctx, abandon := context.WithCancel(context.Background())
	job := &auditJob{abandon: abandon, ended: make(chan struct{})}
	job.expiry = time.AfterFunc(auditAbandoned, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.jobs[name] == job {
			delete(a.jobs, name)
		}
		abandon()
	})
	a.jobs[name] = job
	a.workers.Go(func() {
		defer close(job.ended)
		job.reply, job.err = run(ctx, &job.progress)
		if ctx.Err() != nil {
			job.err = wire.Unavailable("the audit was abandoned")
		}
	})
	return job, nil
}

func (s *Service) runAudit(ctx context.Context, applied uint64, progress *auditProgress) (reply *pb.AuditReply, err error) {
	// The caller's index is a moment old, or missing. A leader can do better.
	if s.group.Leading() == nil {
		if err := s.group.Barrier(ctx); err != nil {
			return nil, err
		}
	}
	// Progress counts the costly records: each inode, and its entry.
	s.group.View(func(pebble.Reader) { progress.expected.Store(2 * s.machine.totals.Inodes) })
	select {
	case s.audits.turn <- struct{}{}:
		defer func() { <-s.audits.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err = s.group.Scan(ctx, applied, func(ctx context.Context, state pebble.Reader) {
		pace := pacer{ctx: ctx}
		reply = s.machine.audit(state, func(costly bool) bool {
			if costly {
				progress.read.Add(1)
			}
			return pace.step()
		})
	})
	return reply, err
}

// audit uses nothing that is in memory and changes.
func (m *Machine) audit(state pebble.Reader, step records.Step) *pb.AuditReply {
	then := NewMachine(m.id)
	then.loadTotals(state)
	then.loadRestores(state)
	then.loadQuotas(state)
	r := records.Load(state, m.keys.records, m.id).Read(state)
	reply := r.Audit(then.isRestoring, step)
	reply.Position = then.totals.Position
	if meter := &then.meter; meter.Any() && !meter.Outdated() {
		for _, off := range meter.Read().Count(r, stepping(r.Inodes(), func() bool { return step(false) })).Corrections {
			reply.Problems = append(reply.Problems,
				fmt.Sprintf("the stored usage of the quota of directory %d lacks %d bytes and %d files", off.Dir, off.Bytes, off.Files))
		}
	}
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

// crossings may be answered by a replica that lags, since fsck asks the leaders before it reports anything.
func (s *Service) crossings(_ context.Context, request *pb.CrossingsRequest) (*pb.CrossingsReply, error) {
	reply := &pb.CrossingsReply{}
	s.group.View(func(state pebble.Reader) {
		reply.Position = s.machine.totals.Position
		reply.Crossings, reply.Resume = s.machine.records.Read(state).Crossings(request.Resume, s.machine.isRestoring)
	})
	return reply, nil
}
