package mount

import (
	"encoding/gob"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/handover"
	"github.com/realmfs/realmfs/internal/mount/inodes"
	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// State is all that a mount gives to its next program. Another release reads it, so it is a format: see handover.Version.
// testdata/handover-fields.txt says what becomes of each field of a running mount, and a test keeps that list whole.
//
// Nodes are named by their numbers, and tasks and views by their places in these lists, counted from 1. For all of them 0 is none.
type State struct {
	Launch      Launch
	Release     string // The old program's.
	Token       uint64 // Of the command that has asked.
	HeldSince   time.Time
	Descriptors handover.Descriptors
	// LendsPages is false only at level 2. The version cannot tell, since level 3 also gives most of its states version 1.
	LendsPages bool
	HasTags    bool // False at level 3, whose Nodes lack them (takeover_tags.go).

	Client    client.State
	Device    device.State
	Self      selfState
	Table     inodes.State
	Nodes     []nodeState // One for each of the table's.
	Originals []mapped.OriginalState
	Files     map[uint64]handleState
	Dirs      map[uint64]listingState
	Calls     callsState

	LastFile, LastDir, OwnOpens uint64 // These number the handles.

	GatePrefix, Secret string
	Tasks              []taskState
	Views              []viewState
	TaskByHandle       map[uint64]int

	Receivers map[uint64]receiver
}

// Version implements handover.State.
func (s *State) Version() uint32 {
	isNew := func(t taskState) bool { return t.Top.Path != "" || len(t.InnerPaths) > 0 }                         // A strict task has a Top, as has each of a take.
	if slices.ContainsFunc(s.Tasks, func(t taskState) bool { return t.Fault != "" || len(t.Rework.Read) > 0 }) { // An older program would let it succeed.
		return 4
	} else if slices.ContainsFunc(s.Tasks, isNew) {
		return 3
	}
	return 2
}

// Encode implements handover.State.
func (s *State) Encode(to *gob.Encoder) error {
	rest := *s
	rest.Table.Inodes, rest.Nodes, rest.Originals = nil, nil, nil
	return errors.Join(to.Encode(&rest), handover.EncodeList(to, s.Table.Inodes), handover.EncodeList(to, s.Nodes), handover.EncodeList(to, s.Originals))
}

// Decode implements handover.State.
func (s *State) Decode(from *gob.Decoder) error {
	return errors.Join(from.Decode(s), handover.DecodeList(from, &s.Table.Inodes), handover.DecodeList(from, &s.Nodes), handover.DecodeList(from, &s.Originals))
}

// Launch is what the next program cannot work out from the same arguments.
type Launch struct {
	Dir, Credential, CacheDir string // They are absolute, since the working directory may have changed.
	SessionFile               string // Empty if there is none.
	SessionDescriptor         int
}

type selfState struct {
	Dir         uint64
	Name        string
	Top, Pinned int // Descriptors, or 0.
}

type nodeState struct {
	Pages      *pagecache.State
	Mapped     *mapped.State
	Claim      *control.Claim
	StandIn    *standInState
	ACL        *toldACLState
	View, Task int
	Runs       runsState

	// Only an earlier release sets these, for callers outside its pid namespace.
	Finders      []int
	FoundOutside bool

	ACLAsked uint64
}

type runsState struct {
	CachedWriters            []uint64
	Size, GrowthFrom, OwnEnd uint64
	OwnBasis                 client.Basis
	FormerEnds               spans.Set
	Resized, IsGrowing       bool
}

type standInState struct {
	Usual       uint64
	FormerNames []client.Place
}

type toldACLState struct {
	Latest, Checked acl.List
	Removed         time.Time
}

// handleState has a file's audience.
type handleState struct {
	Opener         client.OriginState
	Author, Thread uint32
	Closed         bool
	PieceEnd       uint64 // 0 if there is no latest piece.
	PieceIsFull    bool
	Crew, Mappers  []uint32 // An earlier release has neither.
	MapperHasDied  bool
}

type listingState struct {
	Names      []byte
	Entries    []listedState
	More       bool
	RolledBack uint64
	Shelf      int // A descriptor, or 0.
	ShelvedAt  int64
}

type listedState struct {
	Ino     uint64
	NameEnd int
	Kind    uint32
}

// callsState is what the mount knows of system calls and commands that are between two requests.
type callsState struct {
	Reopens     []uint32
	Relinks     []linkState
	SecondWalks map[uint32]bool
	Strays      map[uint32]strayState
	Proofs      []proofState
}

type linkState struct {
	Thread uint32
	Name   string
}

type strayState struct {
	Dir, Parent uint64
	Climbed     bool
}

type proofState struct {
	UID      uint32
	Token    uint64
	Groups   []uint32
	Writable client.Node
}

// saver fills in the State of a frozen mount. The state shares memory with the mount, so it must be encoded before that goes on.
type saver struct {
	*fileSystem
	state       *State
	frozen      *client.Frozen
	taskNumbers map[*task]int
	viewNumbers map[*view]int
}

func (f *fileSystem) save(state *State, frozen *client.Frozen) error {
	s := saver{f, state, frozen, map[*task]int{nil: 0}, map[*view]int{nil: 0}}
	f.tasks.mu.Lock()
	defer f.tasks.mu.Unlock()
	var nodes []*node
	state.Table, nodes = f.table.Save()
	state.Nodes, state.Files, state.Dirs = make([]nodeState, len(nodes)), map[uint64]handleState{}, map[uint64]listingState{}
	for i, n := range nodes {
		if !s.saveNode(n, &state.Nodes[i]) {
			return errCallsUnderWay
		}
	}
	if len(state.Files) != len(frozen.State.Files) { // A release has been answered, and waits for mapped writes.
		return errCallsUnderWay
	}
	if err := s.saveListings(); err != nil {
		return err
	}
	state.LastFile, state.LastDir, state.OwnOpens = f.files.last, f.dirs.last, f.ownOpens.count.Load()
	s.saveTasks()
	s.state.Receivers = s.receivers.load()
	s.saveCalls()
	f.remounts.mu.Lock()
	defer f.remounts.mu.Unlock()
	state.Client, state.Token = frozen.State, f.remounts.token
	return s.saveDescriptors()
}

func (s saver) saveDescriptors() error {
	var failures [4]error
	state, kept := s.state, &s.state.Descriptors
	state.Self = selfState{Dir: s.self.dir.Number, Name: s.self.name}
	state.Device, failures[0] = s.kernel.Save(kept)
	state.Self.Top, failures[1] = s.self.top.save(kept)
	if state.Self.Top != 0 { // Without a copy, the next program opens it when it needs it.
		state.Self.Pinned, failures[2] = s.self.pinned.save(kept)
	}
	if state.Launch.SessionFile != "" {
		state.Launch.SessionDescriptor, failures[3] = kept.Keep(state.Launch.SessionDescriptor)
	}
	return errors.Join(failures[:]...)
}

func (h *heldPath) save(kept *handover.Descriptors) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.open {
		return 0, nil
	}
	return kept.Keep(h.fd)
}

// saveNode reports false if work on the node is under way.
func (s saver) saveNode(n *node, saved *nodeState) (isIdle bool) {
	*saved = nodeState{
		Claim: n.claim, View: s.saveView(n.view), Task: s.saveTask(n.task.Load()), Mapped: s.mappings.Save(&n.mapped, &s.state.Originals),
		ACLAsked: n.acl.lastAsked.Load(),
	}
	if n.standIn != nil {
		saved.StandIn = &standInState{numberOf(n.standIn.usual), n.standIn.formerNames}
	}
	n.acl.ifEverSet(func(t *toldACL) { saved.ACL = &toldACLState{t.latest, t.checked, t.removed} })
	if n.pages == nil {
		return true
	}
	pages, isIdle := n.pages.Save()
	for handle := range pages.Handles {
		s.state.Files[handle] = s.saveHandle(handle)
	}
	saved.Pages = &pages
	return isIdle && n.runs.unfinished() == nil && n.runs.save(&saved.Runs)
}

// save reports false if a growth waits for its marker.
func (all *runs) save(saved *runsState) (isIdle bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	*saved = runsState{CachedWriters: all.cachedWriters, Size: all.size, OwnEnd: all.own.end, OwnBasis: all.own.basis, Resized: all.resized}
	saved.FormerEnds = slices.Clone(all.formerEnds)
	if all.growth == nil {
		return true
	}
	saved.IsGrowing, saved.GrowthFrom = true, all.growth.from
	return !all.growth.hasMarker
}

func numberOf(n *node) uint64 {
	if n == nil {
		return 0
	}
	return n.Number
}

func (s saver) saveHandle(handle uint64) handleState {
	a := s.audienceOf(handle)
	a.mu.Lock()
	defer a.mu.Unlock()
	saved := handleState{
		Author: a.author, Thread: a.thread, Closed: a.closed, Crew: a.crew, MapperHasDied: a.mapperHasDied,
	}
	for _, exit := range a.mappers {
		if exit.MayBeKilled() {
			saved.MapperHasDied = true
		} else if !exit.IsReaped() { // Otherwise its id may be another's.
			saved.Mappers = append(saved.Mappers, exit.Process)
		}
	}
	if a.opener != nil {
		saved.Opener = s.frozen.SaveOrigin(*a.opener)
	}
	if a.latest != nil {
		saved.PieceEnd, saved.PieceIsFull = a.latest.end, a.latest.full
	}
	return saved
}

func (l *listing) saveLocked() listingState {
	saved := listingState{Names: l.names, More: l.more, RolledBack: l.rolledBack, ShelvedAt: l.shelvedAt, Entries: make([]listedState, len(l.entries))}
	for i, e := range l.entries {
		saved.Entries[i] = listedState{e.ino, e.nameEnd, e.kind}
	}
	return saved
}

func (s saver) saveCalls() {
	calls := &s.state.Calls
	*calls = callsState{Reopens: s.reopens.all(), Strays: map[uint32]strayState{}}
	for _, call := range s.relinks.all() {
		calls.Relinks = append(calls.Relinks, linkState{call.thread, call.name})
	}
	s.secondWalks.mu.Lock()
	calls.SecondWalks = s.secondWalks.mustWait
	s.secondWalks.mu.Unlock()
	s.moves.mu.Lock()
	for thread, stray := range s.moves.strays {
		if time.Since(stray.since) <= walkPatience {
			calls.Strays[thread] = strayState{numberOf(stray.dir), numberOf(stray.parent), stray.climbed}
		}
	}
	s.moves.mu.Unlock()
	s.proofs.mu.Lock()
	defer s.proofs.mu.Unlock()
	for uid, proofs := range s.proofs.byUser {
		for _, p := range proofs {
			calls.Proofs = append(calls.Proofs, proofState{uid, p.token, p.groups, p.writable})
		}
	}
}

func (r *expectedCalls[K]) all() []K {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.since)), func(call K) bool { return time.Since(r.since[call]) > walkPatience })
}

func (h *handles[T]) all() map[uint64]*T {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return maps.Clone(h.open)
}
