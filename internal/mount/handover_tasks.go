package mount

import (
	"cmp"
	"maps"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// This file saves and restores the tasks of 'realmfs pin', and their views. Nodes may still refer to a task that has been released.

type taskState struct {
	Task                          int // The client's number for it.
	Origin                        client.OriginState
	UID, Leader                   uint32
	Token, Losses, Since          uint64
	Live                          []uint64
	Sources                       map[string]sourceState
	Entries                       int
	Refused                       []string
	Displaced, Missed             string
	Top                           mountTop
	StepSources                   control.StepSources
	ForeignSource, Label          string
	Withheld, Closed              string
	Fault                         string
	Plan                          *control.Plan
	PlanText                      []byte
	Rework                        rework
	Opened                        *openedFiles
	InnerNamed                    []string
	TakenOut                      []uint64
	ChangedBelow                  []client.Node
	InnerPaths                    map[string]bool
	InnerDirs                     map[client.Node]innerDir
	Shown                         []placeState
	RolledBack, Bereft, Overtaken bool
}

type sourceState struct {
	Attr  client.Attr
	View  int
	Gates []uint64
}

type placeState struct {
	Dir  uint64
	Name string
}

type viewState struct {
	Task     int
	Path     string
	Attr     client.Attr
	Target   []byte
	Children map[string]int
	Guards   []acl.File
	Way      []wayStep
	IsBacked bool
}

func (s saver) saveTasks() {
	s.state.GatePrefix, s.state.Secret, s.state.TaskByHandle = s.tasks.gatePrefix, s.tasks.secret, map[uint64]int{}
	for handle, t := range s.tasks.byHandle {
		number := s.saveTask(t)
		if s.state.TaskByHandle[handle] = number; t.leader != nil && t.leader.Exists() {
			s.state.Tasks[number-1].Leader = t.leader.ID
		}
	}
}

// saveTask adds a task to the state, unless it is there, and returns its number.
func (s saver) saveTask(t *task) int {
	if number, found := s.taskNumbers[t]; found {
		return number
	}
	s.state.Tasks = append(s.state.Tasks, taskState{})
	s.taskNumbers[t] = len(s.state.Tasks) // Its views refer back to it.
	saved := taskState{
		Task: s.frozen.SaveTask(t.Task), Origin: s.frozen.SaveOrigin(t.origin), UID: t.uid, Token: t.token, Losses: t.losses, Live: t.live,
		Sources: map[string]sourceState{}, Entries: t.entries, Refused: t.refused, RolledBack: t.rolledBack, Bereft: t.bereft, Displaced: t.displaced,
		Top: t.top, Missed: t.missed, Since: t.since, Overtaken: t.overtaken, StepSources: t.stepSources, ForeignSource: t.foreignSource, Label: t.label,
		TakenOut: t.takenOut, Withheld: t.withheld, Closed: t.closed, Fault: t.fault, Plan: t.plan.Load(), PlanText: t.planText, Rework: t.rework,
	}
	saved.Opened = t.opened.clone()
	saved.InnerPaths, saved.InnerDirs, saved.InnerNamed = t.inner.paths, t.inner.dirs, t.inner.named
	for name, source := range t.sources {
		saved.Sources[name] = sourceState{source.attr, s.saveView(source.view), source.gates}
	}
	for dir := range t.changedBelow.Range {
		saved.ChangedBelow = append(saved.ChangedBelow, dir.(client.Node))
	}
	for _, at := range t.shown {
		saved.Shown = append(saved.Shown, placeState{at.Dir.Number, at.Name})
	}
	s.state.Tasks[s.taskNumbers[t]-1] = saved
	return s.taskNumbers[t]
}

// saveView is like saveTask.
func (s saver) saveView(v *view) int {
	if number, found := s.viewNumbers[v]; found {
		return number
	}
	s.state.Views = append(s.state.Views, viewState{})
	s.viewNumbers[v] = len(s.state.Views)
	saved := viewState{Task: s.saveTask(v.task), Path: v.path, Attr: v.attr, Target: v.target, Children: map[string]int{}, Guards: v.guards, Way: v.way, IsBacked: v.isBacked}
	for name, child := range v.children {
		saved.Children[name] = s.saveView(child)
	}
	s.state.Views[s.viewNumbers[v]-1] = saved
	return s.viewNumbers[v]
}

// numbered returns nil, followed by so many new values.
func numbered[T any](count int) []*T {
	all := make([]*T, 1, 1+count)
	for range count {
		all = append(all, new(T))
	}
	return all
}

func (r restorer) restoreTasks() {
	r.tasks.gatePrefix, r.tasks.secret = r.state.GatePrefix, r.state.Secret
	for i, saved := range r.state.Views {
		v := r.viewByNumber[i+1]
		*v = view{task: r.taskByNumber[saved.Task], path: saved.Path, attr: saved.Attr, target: saved.Target, children: map[string]*view{}, guards: saved.Guards, way: saved.Way, isBacked: saved.IsBacked}
		for name, child := range saved.Children {
			v.children[name] = r.viewByNumber[child]
		}
	}
	for i, saved := range r.state.Tasks {
		t := r.taskByNumber[i+1]
		r.restoreTask(t, saved)
		if r.tasks.covered.add(t); saved.Leader == 0 {
			r.tasks.covered.release(t)
		}
	}
	for handle, number := range r.state.TaskByHandle {
		t := r.taskByNumber[number]
		r.tasks.byHandle[handle] = t
		if t.leader = caller.Open(r.state.Tasks[number-1].Leader); t.leader != nil {
			r.tasks.ancestry.add(t)
		}
		for _, source := range t.sources {
			t.releases = append(t.releases, r.restored.KeepPin(source.attr.Node.Snapshot))
		}
	}
}

func (r restorer) restoreTask(t *task, saved taskState) {
	*t = task{
		Task: r.restored.Tasks[saved.Task], origin: r.restored.Origin(saved.Origin), uid: saved.UID, token: saved.Token, losses: saved.Losses, live: saved.Live,
		sources: map[string]offer{}, entries: saved.Entries, refused: saved.Refused, rolledBack: saved.RolledBack, bereft: saved.Bereft, displaced: saved.Displaced,
		top: saved.Top, missed: saved.Missed, since: saved.Since, overtaken: saved.Overtaken, stepSources: saved.StepSources, foreignSource: saved.ForeignSource, label: saved.Label,
		takenOut: saved.TakenOut, withheld: saved.Withheld, closed: saved.Closed, fault: saved.Fault, planText: saved.PlanText, rework: saved.Rework,
	}
	t.opened = saved.Opened.clone()
	t.plan.Store(cmp.Or(saved.Plan, control.PlanOf(t.Take.Take, t.stepSources)))
	for name, s := range saved.Sources {
		t.sources[name] = offer{source{s.Attr, r.viewByNumber[s.View]}, s.Gates}
	}
	for _, dir := range saved.ChangedBelow {
		t.changedBelow.Store(dir, true)
	}
	t.inner.locked(func() {
		maps.Copy(t.inner.paths, saved.InnerPaths)
		maps.Copy(t.inner.dirs, saved.InnerDirs)
		t.inner.named = saved.InnerNamed
	})
	if len(saved.InnerDirs) == 0 {
		t.deriveInnerDirs()
	}
	for _, at := range saved.Shown {
		if dir := r.table.Find(at.Dir); dir != nil {
			t.shown = append(t.shown, place{Dir: dir, Name: at.Name})
		}
	}
}

// deriveInnerDirs is for a task from version 2 of the hand-over, which had a source that nobody binds for each inner directory.
func (t *task) deriveInnerDirs() {
	var addPathsBelow func(v *view)
	addPathsBelow = func(v *view) {
		for _, child := range v.children {
			if len(child.children) > 0 {
				t.inner.addPath(child.path)
				addPathsBelow(child)
			}
		}
	}
	var inner []offer
	for name, s := range t.sources {
		if strings.HasSuffix(name, "-unbound") {
			inner = append(inner, s)
			delete(t.sources, name)
		} else if s.view != nil && !s.attr.Node.ReadOnly() {
			t.inner.addTop(s.attr.Node, s.view.path)
			addPathsBelow(s.view)
		}
	}
	for _, s := range inner {
		_, isChanged := t.changedBelow.Load(s.attr.Node)
		t.inner.addWay(s.view.path, s.view.way, isChanged)
	}
}
