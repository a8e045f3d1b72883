package save

import (
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each change to a file's contents is committed with a stamp, which says who made it. The client
// holds the write lease, so it knows the stamp before, and the shard only stores the new one.

// TakeTask names one run of a task of a take. It is zero for any other writer.
type TakeTask struct {
	Take uint64
	Step uint32
	Task uint64
}

// takeTask returns zero unless the call is sure to come from one task of a take. That may run inside or around plain ones.
func (o Origin) takeTask() (task TakeTask, spoilt bool) {
	if o.Outside || o.Unknown {
		return TakeTask{}, false
	}
	for _, t := range o.Tasks {
		switch {
		case t.Take.Take == 0:
		case task.Take != 0 && task != t.Take:
			return TakeTask{}, false
		default:
			task, spoilt = t.Take, t.spoilt.Load()
		}
	}
	return task, spoilt
}

// stampLocked follows the logging of an edit of a file that had the given size. The handle has yet to count that.
func (f *File) stampLocked(ch *writelog.Change, was uint64, what edit) {
	host, before := f.committer.config.Host, ch.Stamp
	task, spoilt := f.authors.takeTask()
	ch.Stamp = &pb.Stamp{Host: []byte(host[:min(len(host), wire.MaxHost)]), Uid: f.writer, Take: task.Take, Step: task.Step, Task: task.Task}
	if task.Take == 0 {
		return
	}
	foreign := span{before.GetForeignFrom(), before.GetForeignTo()}
	// Two runs of one task may write a frame at the same time, and their bytes need not fit together.
	interleaved := f.writes > 0 && before.GetTask() != task.Task
	if before.GetTake() != task.Take || interleaved {
		foreign = span{0, was}
	}
	foreign = foreign.after(what)
	if spoilt {
		foreign = span{0, ch.Size}
	}
	if foreign.from < foreign.to {
		ch.Stamp.ForeignFrom, ch.Stamp.ForeignTo = foreign.from, foreign.to
		ch.Stamp.Spoilt = spoilt || before.GetSpoilt() && before.Take == task.Take
	}
}

// after returns a span that has all of the bytes which an edit leaves as they are.
func (s span) after(what edit) span {
	switch {
	case what.truncates:
		s.to = min(s.to, what.from)
	case what.from <= s.from:
		s.from = max(s.from, what.to)
	case what.to >= s.to:
		s.to = min(s.to, what.from)
	}
	return s
}
