package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A file is unfinished while it has a lease or a mark. The step that ends a lease sets
// the mark, so no snapshot falls between the two. Marks hold up no other writer.
// A session that maps a file for writing asks for a mark, since it cannot know when it is written.
// If the session ends first, the file is abandoned, and stays unfinished until it is written again.
// A session whose program may only be reading says so. Its lease and its mark then count for nothing until it changes the file.
//
// Taking a mark away has no caller who waits, and costs a save no commit: the leader
// only notes that the file was closed. It writes that down at its next tick, or with
// the next snapshot or end of a session if that comes first. Those wait for only so many.
// If more than that have just been closed, a snapshot has the others as still being written,
// and the end of a session leaves its marks to the sweep, which takes those of closed files first.

const (
	// marksPerCommand is larger than trimBudget, since it must keep up with the saves.
	marksPerCommand = 128
	// snapshotMarksWeight is the most work that a snapshot's command spends on marks,
	// and marksPerSnapshot is as many as that can ever be.
	snapshotMarksWeight = 4 * maxCommandWeight
	marksPerSnapshot    = snapshotMarksWeight / wire.RecordWeight
)

func (m *Machine) loadMarks(state pebble.Reader) {
	m.marks = map[realm.Session]map[realm.Ino]uint64{}
	for key, value := range kv.Under(state, m.keys.marks) {
		m.noteMark(realm.Session(key.UintAt(len(m.keys.marks))), realm.Ino(key.LastUint()), kv.Key(value).UintAt(0))
	}
}

func (m *Machine) noteMark(session realm.Session, ino realm.Ino, number uint64) {
	if m.marks[session] == nil {
		m.marks[session] = map[realm.Ino]uint64{}
	}
	m.marks[session][ino] = number
	m.recount(session)
}

func (m *Machine) markKey(session realm.Session, ino realm.Ino) kv.Key {
	return m.keys.marks.Uint(uint64(session)).Uint(uint64(ino))
}

// endLease leaves a mark in the lease's place if the changes, which may be nil, say so.
// The caller stores the inode.
func (u *update) endLease(file *pb.Inode, changes *pb.Changes) {
	session, ino := realm.Session(file.Writer), realm.Ino(file.Ino)
	file.Writer, file.LeaseVoid, file.Announced = 0, false, 0
	if slices.Contains(changes.GetUnfinished(), file.Ino) {
		u.setMark(session, file, changes.Mark)
	} else if _, marked := u.marks[session][ino]; marked {
		u.dropMark(session, ino, file)
	} else {
		file.Readers = without(file.Readers, uint64(session))
	}
}

// setMark leaves it to the caller to store the inode.
func (u *update) setMark(session realm.Session, file *pb.Inode, number uint64) {
	ino, store := realm.Ino(file.Ino), kv.Set
	earlier, marked := u.marks[session][ino]
	if !marked {
		file.OpenIn, store = append(file.OpenIn, uint64(session)), kv.Add
	}
	u.noteMark(session, ino, max(earlier, number))
	store(u.state, u.markKey(session, ino), kv.Key(nil).Uint(u.marks[session][ino]))
}

// markMapped gives a mark to a session that has mapped a file for writing, whoever has the lease.
func (u *update) markMapped(session realm.Session, file *pb.Inode, number uint64) any {
	if !wire.BeingWritten(file) {
		if err := u.checkRecalled(wire.LeasesOn(file)); err != nil {
			return err
		}
	}
	file = u.Edit(realm.Ino(file.Ino))
	u.noteIntact(file)
	u.setMark(session, file, number)
	file.Readers = without(file.Readers, uint64(session))
	u.putInode(file)
	return &pb.Empty{}
}

// dropMark takes nil for a file that has been reaped.
func (u *update) dropMark(session realm.Session, ino realm.Ino, file *pb.Inode) {
	if delete(u.marks[session], ino); len(u.marks[session]) == 0 {
		delete(u.marks, session)
	}
	u.recount(session)
	kv.Delete(u.state, u.markKey(session, ino))
	if file != nil {
		file.OpenIn, file.Superseded = without(file.OpenIn, uint64(session)), without(file.Superseded, uint64(session))
		if file.Writer != uint64(session) {
			file.Readers = without(file.Readers, uint64(session))
		}
	}
}

func without(sessions []uint64, session uint64) []uint64 {
	return slices.DeleteFunc(sessions, func(other uint64) bool { return other == session })
}

// takeOver notes that the holder of the lease changes a file. Its own lease or mark stands
// for the file from now on. If it starts afresh, it no longer matters how earlier writers end.
func takeOver(file *pb.Inode, change *pb.FileChange) {
	if keptBy(change) == 0 {
		file.Superseded = slices.Clone(file.OpenIn)
	}
	file.Abandoned, file.Superseded = file.Abandoned && change.KeepsAbandoned, without(file.Superseded, file.Writer)
	file.Readers = without(file.Readers, file.Writer)
}

// abandon ends the lease and the mark of a session that has ended.
func (u *update) abandon(session realm.Session, ino realm.Ino) {
	file := u.Edit(ino)
	if file == nil {
		u.dropMark(session, ino, nil)
		return
	}
	writes := !slices.Contains(file.Readers, uint64(session))
	if u.leases[ino].session == session {
		file.Abandoned = file.Abandoned || writes
		u.endLease(file, nil)
	} else {
		file.Abandoned = file.Abandoned || writes && !slices.Contains(file.Superseded, uint64(session))
		u.dropMark(session, ino, file)
	}
	u.putInode(file)
}

// unmark spares a later mark, which the file has got by being opened again.
func (u *update) unmark(session realm.Session, ino realm.Ino, upTo uint64) {
	if number, marked := u.marks[session][ino]; marked && number <= upTo {
		file := u.Edit(ino)
		if u.dropMark(session, ino, file); file != nil {
			u.Put(file)
		}
	}
}

// unmarkSome takes away the marks that come with a command, until its budget is spent.
func (u *update) unmarkSome(command *pb.ShardCommand) {
	limit := maxCommandWeight
	if command.GetAdvance() != nil {
		limit = snapshotMarksWeight
	}
	u.moreClosed = len(command.Finished) >= marksPerSnapshot && u.Level >= level.One
	for _, mark := range command.Finished {
		if u.Work() >= limit {
			u.moreClosed = true
			return
		}
		u.unmark(realm.Session(mark.Session), realm.Ino(mark.Ino), mark.Number)
	}
}

// stands reports whether a mark that has been taken back is still in the state.
func (m *Machine) stands(mark *pb.Mark) bool {
	number, marked := m.marks[realm.Session(mark.Session)][realm.Ino(mark.Ino)]
	return marked && number <= mark.Number
}

// makesMarksLast reports whether a mark that an event finds would never go away: a snapshot or a backup
// keeps it, or its session has ended.
func makesMarksLast(event *pb.Event) bool {
	return event.GetCreated() != nil || event.GetEnded() != 0 || event.GetBackups() != nil
}

type markID struct{ session, ino uint64 }

// closedFiles holds the marks that have been taken back and are still in the state.
type closedFiles struct {
	mu      sync.Mutex
	numbers map[markID]uint64
}

func (c *closedFiles) add(id markID, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.numbers == nil {
		c.numbers = map[markID]uint64{}
	}
	c.numbers[id] = max(c.numbers[id], number)
}

func (c *closedFiles) has(id markID, number uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.numbers[id] >= number
}

func (c *closedFiles) list() (marks []*pb.Mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, number := range c.numbers {
		marks = append(marks, &pb.Mark{Session: id.session, Ino: id.ino, Number: number})
	}
	sortMarks(marks)
	return marks
}

// someOf returns as many of a session's marks as one command takes.
func (c *closedFiles) someOf(session uint64) (marks []*pb.Mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, number := range c.numbers {
		if id.session == session && len(marks) < marksPerCommand {
			marks = append(marks, &pb.Mark{Session: session, Ino: id.ino, Number: number})
		}
	}
	sortMarks(marks)
	return marks
}

func sortMarks(marks []*pb.Mark) {
	slices.SortFunc(marks, func(a, b *pb.Mark) int { return cmp.Or(cmp.Compare(a.Ino, b.Ino), cmp.Compare(a.Session, b.Session)) })
}

// forSnapshot lets the sessions take turns, each from its latest mark back. So one that has
// just closed a great many files does not make the others' frames look unfinished.
func (c *closedFiles) forSnapshot() []*pb.Mark {
	marks := c.list()
	slices.SortStableFunc(marks, func(a, b *pb.Mark) int { return cmp.Compare(b.Number, a.Number) })
	turns, taken := make(map[*pb.Mark]int, len(marks)), map[uint64]int{}
	for _, mark := range marks {
		turns[mark] = taken[mark.Session]
		taken[mark.Session]++
	}
	slices.SortStableFunc(marks, func(a, b *pb.Mark) int { return cmp.Compare(turns[a], turns[b]) })
	return marks[:min(len(marks), marksPerSnapshot)]
}

// forget comes only after the command, or a snapshot could overtake that.
func (c *closedFiles) forget(marks []*pb.Mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, mark := range marks {
		if id := (markID{mark.Session, mark.Ino}); c.numbers[id] <= mark.Number {
			delete(c.numbers, id)
		}
	}
}

func (l *leader) finished(_ context.Context, request *pb.FinishedRequest) (*pb.Empty, error) {
	session := request.Header.Session
	l.group.View(func(pebble.Reader) {
		if l.machine.sessions[realm.Session(session)] == nil {
			return // Closed files go before the sweep, so a fenced session could keep its locks by telling of one at a time.
		}
		for _, mark := range request.Marks {
			if l.machine.stands(&pb.Mark{Session: session, Ino: mark.Ino, Number: mark.Number}) {
				l.closed.add(markID{session, mark.Ino}, mark.Number)
			}
		}
	})
	return &pb.Empty{}, nil
}

// forgetGone follows a command that came with some marks. It returns those that it did not get to.
func (l *leader) forgetGone(marks []*pb.Mark) (left []*pb.Mark) {
	var gone []*pb.Mark
	l.group.View(func(pebble.Reader) {
		for _, mark := range marks {
			if l.machine.stands(mark) {
				left = append(left, mark)
			} else {
				gone = append(gone, mark)
			}
		}
	})
	l.closed.forget(gone)
	return left
}

// drainMarks takes marks away, in as many commands as that needs.
func (l *leader) drainMarks(marks []*pb.Mark, run func(*pb.ShardCommand) error) error {
	for some := range slices.Chunk(marks, marksPerCommand) {
		for ; len(some) > 0; some = l.forgetGone(some) {
			if err := run(&pb.ShardCommand{Finished: some}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *leader) removeMarks() {
	// A failure is tried again at the next tick.
	_ = l.drainMarks(l.closed.list(), func(command *pb.ShardCommand) error { return l.paced(command, 1) })
}

// checkMarks finds the marks whose end was told to an earlier leader, or to none. A
// session that is leaving will not say so again, so then they go before it is answered.
func (l *leader) checkMarks(ctx context.Context, request *pb.AttendRequest) error {
	session := request.Header.Session
	var stale []*pb.Mark
	slices.Sort(request.Unfinished)
	l.group.View(func(pebble.Reader) {
		for ino, number := range l.machine.marks[realm.Session(session)] {
			if _, stands := slices.BinarySearch(request.Unfinished, uint64(ino)); !stands && number <= request.Marked {
				stale = append(stale, &pb.Mark{Session: session, Ino: uint64(ino), Number: number})
				l.closed.add(markID{session, uint64(ino)}, number)
			}
		}
	})
	if sortMarks(stale); request.Leaving && l.drainMarks(stale, func(command *pb.ShardCommand) error { return l.run(ctx, command) }) != nil {
		return wire.Unavailable("shard %d could not note that files were closed", l.machine.id)
	}
	return nil
}
