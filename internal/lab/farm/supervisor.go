package farm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/lab/history"
)

// Schedules and rollbacks have no system call of their own, so they are asked of a mount.

const (
	scheduleName = "farm"
	// scheduleLayout is how a schedule names a snapshot, after the second in which it asked for it.
	scheduleLayout = "2006-01-02-150405"
	// leastKept lets a reviewer read the two newest snapshots while the schedule takes another.
	leastKept = 3
	// stageFiles is how many files a shot that is rolled back has.
	stageFiles = 8
)

// Schedule has the cluster take a snapshot of each tree in every period, and keep the last few.
type Schedule struct {
	Every time.Duration // Zero for no schedule.
	Keep  int
}

func (p *Plan) hasRollbacks() bool {
	return slices.ContainsFunc(p.Phases, func(phase Phase) bool { return phase.Rollbacks > 0 })
}

func (p *Plan) validateSupervision() error {
	if (p.Schedule.Every != 0 || p.hasRollbacks()) && p.MountEvery != 1 {
		return errors.New("a schedule and rollbacks need every client to be a mount")
	}
	if p.Schedule.Every != 0 && (p.Schedule.Every < time.Second || p.Schedule.Keep < leastKept) {
		return fmt.Errorf("a schedule needs a period of at least 1s, and must keep at least %d snapshots", leastKept)
	}
	return nil
}

// schedulePrefix starts the names of this run's scheduled snapshots.
func (p *Plan) schedulePrefix() string { return fmt.Sprint(scheduleName, p.Start.Unix(), "-") }

// runSchedule is the first client's part: the schedule lasts for as long as the phases.
func (p *player) runSchedule() {
	if p.Schedule.Every == 0 || p.index != 0 || !p.until(p.Start) {
		return
	}
	root := path.Join(p.mount, p.Root)
	schedule, err := control.AddSchedule(root, client.Schedule{
		Name: strings.TrimSuffix(p.schedulePrefix(), "-"), Pattern: treePrefix + "*", Every: p.Schedule.Every, Last: uint32(p.Schedule.Keep),
	})
	if err == nil && p.until(p.end().Add(quietAfter)) {
		err = control.RemoveSchedule(root, schedule.ID)
	}
	p.noteFailure(err, p.Start)
}

// reviewerOf takes turns among a tree's clients that are never paused, so that all machines have their share of reviewers.
func (p *Plan) reviewerOf(tree int) int { return tree + tree%max(p.steady()/p.trees(), 1)*p.trees() }

// reviewScheduled has one client of each tree look at its snapshots once in each period.
// That client reads the newest, and again the one that it read last time.
func (p *player) reviewScheduled(random *rand.Rand) {
	every := p.Schedule.Every
	if every == 0 || p.index != p.reviewerOf(p.treeOf(p.index)) {
		return
	}
	var previous string
	for due := p.Start.Add(every + time.Duration(random.Int64N(int64(every)))); due.Before(p.end()) && p.until(due); due = due.Add(every) {
		names, err := p.listScheduled(due)
		if p.noteFailure(err, due); err != nil {
			continue
		}
		newest := names[len(names)-1]
		if newest != previous {
			p.noteFailure(p.recordScheduled(newest), due)
		}
		p.done(opReview, due, p.review(booking{name: newest, dir: "."}))
		if len(names) > 1 && names[len(names)-2] == previous {
			p.review(booking{name: previous, dir: "."})
		}
		previous = newest
	}
}

// listScheduled returns a tree's scheduled snapshots, oldest first. It fails if they are too many, or if the
// schedule has fallen more than a period behind.
func (p *player) listScheduled(due time.Time) (names []string, _ error) {
	entries, err := p.tree.List(p.tree.at(snapDir))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name, p.schedulePrefix()) {
			names = append(names, entry.Name)
		}
	}
	slices.Sort(names)
	periods := int(due.Sub(p.Start) / p.Schedule.Every)
	if least := min(periods, p.Schedule.Keep); len(names) < least || len(names) > p.Schedule.Keep {
		return nil, fmt.Errorf("%s has %d scheduled snapshots, want %d to %d", p.tree.top, len(names), least, p.Schedule.Keep)
	}
	taken, err := p.takenAt(names[len(names)-1])
	if err == nil && due.Sub(taken) > 2*p.Schedule.Every+time.Second {
		err = fmt.Errorf("%s has had no scheduled snapshot since %v", p.tree.top, taken)
	}
	return names, err
}

func (p *Plan) takenAt(scheduled string) (time.Time, error) {
	return time.Parse(scheduleLayout, strings.TrimPrefix(scheduled, p.schedulePrefix()))
}

// recordScheduled tells the judge of a snapshot, as a request that began at the time in its name and was never answered.
func (p *player) recordScheduled(name string) error {
	taken, err := p.takenAt(name)
	if err == nil {
		p.tree.Add(&history.Event{Kind: history.Snapshot, Path: ".", Name: name, Mount: scheduleName, Start: history.Time(taken.UnixNano())})
	}
	return err
}

// rollBackAll leaves the rollbacks to the clients that are never paused.
func (p *player) rollBackAll(random *rand.Rand) {
	if p.index >= p.steady() {
		return
	}
	for i, phase := range p.Phases {
		for due := range p.arrivals(random, i, phase.Rollbacks/float64(p.steady())) {
			if !p.until(due) {
				return
			}
			s := p.newStage(random)
			p.tasks.Go(func() { p.rollBack(s, due) })
		}
	}
}

// rollBack makes a shot, spoils it, and goes back. The judge checks both the shot and the undo snapshot.
func (p *player) rollBack(s *stage, due time.Time) {
	const good = "good"
	s.step(&history.Event{Kind: history.Mkdir, Path: s.dir}, func() error { return s.Mkdir(s.at(s.dir)) })
	for k := range stageFiles {
		s.create(k)
		s.write(k)
	}
	s.step(&history.Event{Kind: history.Snapshot, Path: s.dir, Name: good}, func() error { return s.Mkdir(s.at(s.dir, snapDir, good)) })
	s.write(0)
	s.unlink(1)
	s.create(stageFiles)

	began, rollback := time.Now(), &history.Event{Kind: history.Rollback, Path: s.dir, Name: good}
	s.step(rollback, func() error {
		dir := path.Join(p.mount, s.at(s.dir))
		to, err := control.FindSnapshot(dir, good)
		if err != nil {
			return err
		}
		undo, err := control.Subject{Dir: dir}.Rollback(to.Sequence, nil)
		rollback.To = undo.Name
		return err
	})
	p.note(opRollback, due, time.Since(began))

	s.survey("", s.at(s.dir))
	for _, name := range []string{rollback.To, good} {
		s.survey(name, s.at(s.dir, snapDir, name))
		s.step(&history.Event{Kind: history.Delete, Path: s.dir, Name: name}, func() error { return s.Rmdir(s.at(s.dir, snapDir, name)) })
	}
	if s.failed {
		p.count(opFailed, due)
	}
}

// stage is a shot that one client makes and rolls back. After a step has failed, its methods do nothing.
type stage struct {
	*witness
	id     history.WriterID
	dir    string
	cells  int // In a file.
	steps  int
	failed bool
}

func (p *player) newStage(random *rand.Rand) *stage {
	id := history.NewWriterID(random.Uint64())
	return &stage{
		witness: &witness{files: p.tree.files, Recorder: p.tree.Recorder, top: p.Root, mount: p.tree.mount},
		id:      id, dir: path.Join(history.StagesDir, id.String()+".stage"), cells: int(p.Size / history.CellSize),
	}
}

func (s *stage) step(e *history.Event, call func() error) {
	if !s.failed {
		s.steps++
		e.Stage, e.Who, e.N = s.id.String(), s.id.String(), s.steps
		s.failed = !s.change(e, call)
	}
}

func (s *stage) file(k int) string { return path.Join(s.dir, fmt.Sprint("f", k)) }

func (s *stage) create(k int) {
	s.step(&history.Event{Kind: history.Open, Path: s.file(k)}, func() error { return s.put(k, os.O_CREATE|os.O_EXCL, nil) })
}

func (s *stage) write(k int) {
	data := make([]byte, s.cells*history.CellSize)
	history.Fill(data, s.id, s.steps+1, 0)
	s.step(&history.Event{Kind: history.Write, Path: s.file(k), Length: s.cells}, func() error { return s.put(k, 0, data) })
}

func (s *stage) put(k, flags int, data []byte) error {
	file, err := s.Open(s.at(s.file(k)), os.O_WRONLY|flags)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

func (s *stage) unlink(k int) {
	s.step(&history.Event{Kind: history.Unlink, Path: s.file(k)}, func() error { return s.Unlink(s.at(s.file(k))) })
}

// survey reads a snapshot of the shot, or without a name the live one.
func (s *stage) survey(snapshot, at string) {
	e := &history.Event{Kind: history.Review, Stage: s.id.String(), Path: s.dir, Name: snapshot, Entries: map[string]history.Entry{}}
	s.failed = s.failed || !s.observe(e, func() error { return scan(s.files, at, s.dir, e.Entries) })
}
