package timeline

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A rollback fails the running tasks whose live directories it covers. Their mounts ask, and the answer comes from the
// mark that a restore leaves on its directory. The leader also remembers who has asked, so that a rollback can name them.

const (
	// taskLife is how long a task counts as running after its mount has told of it.
	taskLife = 3 * wire.NoteTaskEvery
	// Only so many tasks of a session, and so many directories of each, are remembered.
	maxSessionTasks, maxRememberedDirs = 256, 32
	// maxPlaceSteps bounds the directories that are read to check a task's places, while commands wait.
	maxPlaceSteps = 1024
	// maxNamedTasks bounds a reply.
	maxNamedTasks = 64
)

// runningTasks is ready as its zero value.
type runningTasks struct {
	mu        sync.Mutex
	bySession map[realm.Session]map[uint64]runningTask
}

type runningTask struct {
	session      realm.Session
	dirs         []uint64
	process, uid uint32
	label        string
	heard        time.Time
}

func (all *runningTasks) note(session realm.Session, task *pb.RunningTask, ended bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.bySession == nil {
		all.bySession = map[realm.Session]map[uint64]runningTask{}
	}
	if all.bySession[session] == nil {
		all.bySession[session] = map[uint64]runningTask{}
	}
	tasks := all.bySession[session]
	delete(tasks, task.GetId())
	if !ended && len(tasks) < maxSessionTasks {
		dirs := slices.Clone(task.GetDirs()[:min(len(task.GetDirs()), maxRememberedDirs)])
		tasks[task.GetId()] = runningTask{session, dirs, task.GetProcess(), task.GetUid(), wire.ShortLabel(task.GetLabel()), time.Now()}
	}
}

func (all *runningTasks) sweep() {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(all.bySession, func(_ realm.Session, tasks map[uint64]runningTask) bool {
		maps.DeleteFunc(tasks, func(_ uint64, task runningTask) bool { return now.Sub(task.heard) > taskLife })
		return len(tasks) == 0
	})
}

func (all *runningTasks) list() (list []runningTask) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, tasks := range all.bySession {
		list = slices.AppendSeq(list, maps.Values(tasks))
	}
	slices.SortFunc(list, func(a, b runningTask) int {
		return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.process, b.process))
	})
	return list
}

func (l *leader) noteTask(ctx context.Context, request *pb.NoteTaskRequest) (*pb.NoteTaskReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply, session := &pb.NoteTaskReply{}, realm.Session(request.Ticket.GetSession())
	var isAlive bool
	var steps int
	seen := map[uint64]bool{}
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		reply.Position, isAlive = m.totals.Position, m.sessions[session] != nil
		reply.InPlace, steps = areInPlace(state, wire.Caller(ctx), request.Places)
		if request.Since == 0 {
			return
		}
		reply.RolledBack = slices.ContainsFunc(request.Task.GetDirs(), func(dir uint64) bool { return m.isRolledBack(state, dir, request.Since, seen) })
	})
	if isAlive {
		l.tasks.note(session, request.Task, request.Ended || reply.RolledBack)
	}
	return reply, wire.Charge(ctx, wire.Cost{Work: time.Duration(len(seen)+steps) * wire.AncestorWeight * wire.WeightWork})
}

// areInPlace can tell without the shards, since each move or removal of a directory is decided here before any of them
// applies it. It confirms nothing that a holder cannot see. It also returns how many directories it has read.
func areInPlace(state pebble.Reader, holder credential.Holder, places []*pb.NoteTaskRequest_DirPlace) (_ bool, steps int) {
	var seenParent uint64
	for _, p := range places {
		dir := readDir(state, p.Dir)
		if steps++; dir.GetParent() == 0 || dir.Parent != p.Place.GetDir() || !bytes.Equal(dir.Name, p.Place.GetName()) {
			return false, steps
		}
		for above := p.Dir; p.Dir != seenParent && len(holder.Subtrees) > 0 && !slices.Contains(holder.Subtrees, realm.Ino(above)); {
			if above, steps = readDir(state, above).GetParent(), steps+1; above == 0 || steps > maxPlaceSteps {
				return false, steps
			}
		}
		seenParent = dir.Parent
	}
	return len(places) > 0, steps
}

// isRolledBack reports whether a rollback of a directory, or of one above it, has ended after a
// position or is switching names. It skips the directories that it has seen.
func (m *Machine) isRolledBack(state pebble.Reader, ino, since uint64, seen map[uint64]bool) bool {
	for ino != 0 && !seen[ino] {
		dir := readDir(state, ino)
		if mark := dir.GetRestored(); mark.GetEnded() > since && !mark.Clone {
			return true
		}
		for _, job := range m.restores {
			if job.Undo != nil && job.Occupant == ino && job.Stage == pb.Restore_SWITCHING {
				return true
			}
		}
		seen[ino], ino = true, dir.GetParent()
	}
	return false
}

func (l *leader) tasksBelow(ctx context.Context, request *pb.TasksRequest) (*pb.TasksReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply, running, clients := &pb.TasksReply{}, l.tasks.list(), map[realm.Session]string{}
	name := func() {
		for _, task := range running {
			clients[task.session] = l.machine.sessions[task.session].GetSession().GetClient()
		}
	}
	var allowed bool
	err := l.browseAfter(ctx, name, func(state pebble.Reader) {
		allowed = inside(state, wire.Caller(ctx), request.Dir)
		isBelow := map[uint64]bool{0: false, request.Dir: true}
		var judge func(dir uint64) bool
		judge = func(dir uint64) bool {
			if _, known := isBelow[dir]; !known {
				isBelow[dir] = judge(readDir(state, dir).GetParent())
			}
			return isBelow[dir]
		}
		for _, task := range running {
			if !slices.ContainsFunc(task.dirs, judge) {
				continue
			}
			if reply.Count++; len(reply.Tasks) < maxNamedTasks {
				reply.Tasks = append(reply.Tasks, &pb.RunningTask{Process: task.process, Uid: task.uid, Label: task.label, Client: clients[task.session]})
			}
		}
	})
	if err == nil && !allowed {
		return nil, wire.Refused(syscall.EACCES)
	}
	return reply, err
}
