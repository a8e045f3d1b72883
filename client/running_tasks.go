package client

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// RunningTask is a task that writes, as the cluster knows it.
type RunningTask struct {
	ID           uint64   `json:",omitzero"`
	Dirs         []uint64 `json:",omitzero"` // The inodes of its live directories.
	Process, UID uint32
	Label        string // For people.
	Client       string // The name of its session. Only TasksBelow sets it.
}

// DirPlace says that a live name has led to a directory.
type DirPlace struct {
	At  Place
	Dir Node
}

// TaskNews is the cluster's answer to NoteTask.
type TaskNews struct {
	Position   uint64
	RolledBack bool // A rollback has covered one of the task's directories since the given position.
	InPlace    bool // Each of the given places has its directory. If this is false, only Lookup can tell.
}

// NoteTask tells the cluster of a task, which must be repeated every wire.NoteTaskEvery until that has ended. The first call
// takes the position 0, and the others take its result.
//
// It also checks some places, which spares their lookups. A directory's should come before its parent's.
func (c *Client) NoteTask(ctx context.Context, task RunningTask, since uint64, ended bool, places ...DirPlace) (news TaskNews, _ error) {
	var toCheck []*pb.NoteTaskRequest_DirPlace
	for i := 0; i < len(places) && len(places) <= wire.MaxTaskDirs; i++ {
		p := places[i]
		toCheck = append(toCheck, &pb.NoteTaskRequest_DirPlace{Dir: p.Dir.Ino, Place: &pb.Place{Dir: p.At.Dir.Ino, Name: []byte(p.At.Name)}})
	}
	for dirs := range slices.Chunk(task.Dirs, wire.MaxTaskDirs) {
		c.mu.Lock()
		ticket := c.committer.SessionLocked().Ticket(0)
		c.mu.Unlock()
		reply, err := ask(ctx, c, wire.NoteTask, realm.Timeline, &pb.NoteTaskRequest{
			Ticket: ticket, Task: &pb.RunningTask{Id: task.ID, Dirs: dirs, Process: task.Process, Uid: task.UID, Label: task.Label},
			Since: since, Ended: ended, Places: toCheck,
		})
		if err != nil {
			return TaskNews{}, err
		}
		news, toCheck = TaskNews{reply.Position, news.RolledBack || reply.RolledBack, news.InPlace || reply.InPlace}, nil
	}
	return news, nil
}

// TasksBelow returns some of the running tasks that a rollback of a directory would fail, and how many there are.
// For a few seconds after the timeline has got a new leader, some are missing.
func (c *Client) TasksBelow(ctx context.Context, dir Node) (some []RunningTask, count int, _ error) {
	if err := c.checkTag(ctx, dir); err != nil {
		return nil, 0, err
	}
	reply, err := ask(ctx, c, wire.Tasks, realm.Timeline, &pb.TasksRequest{Dir: dir.Ino})
	for _, task := range reply.GetTasks() {
		some = append(some, RunningTask{Process: task.Process, UID: task.Uid, Label: task.Label, Client: task.Client})
	}
	return some, int(reply.GetCount()), err
}

// RolledBack returns the number of the last rollback that has changed a directory's own names, or 0.
func (a Attr) RolledBack() uint64 { return a.rolledBack }
