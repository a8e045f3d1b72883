package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/handover"
	"github.com/realmfs/realmfs/internal/mount/inodes"
	"github.com/realmfs/realmfs/internal/mount/mapped"
)

// Takeover is a mount that an earlier program has handed over (remount.go).
type Takeover struct {
	Part   *handover.Part
	State  *State
	Client *client.Successor // From State.Client.
}

// Rehearse does all of taking over that can fail, and touches neither the kernel's connection nor the session.
func Rehearse(ctx context.Context, config Config) error {
	if err := errors.Join(config.Check(), config.Takeover.State.checkSupported()); err != nil {
		return err
	}
	if err := newLobby(ctx, config.Dir, config).restore(config); err != nil {
		return err
	}
	return config.Takeover.Client.Check(ctx)
}

// checkSupported refuses a state that holds what only an earlier release can serve.
func (s *State) checkSupported() error {
	switch {
	case !s.LendsPages:
		return errors.New("the mount runs a release of format level 2: remount it with one of level 3 first")
	case slices.ContainsFunc(s.Originals, func(o mapped.OriginalState) bool { return o.Bytes != "" || o.IsZero }):
		return errors.New("a file has been mapped and open for writing since the mount ran format level 2: wait until its program has closed it")
	case slices.ContainsFunc(s.Nodes, func(n nodeState) bool { return n.FoundOutside || len(n.Finders) > 0 }):
		return errors.New("programs outside the mount's pid namespace use it, and would be refused: mount it anew in the host's")
	}
	return nil
}

// takeOver takes the place of mounting.
func (l *lobby) takeOver(config Config, owner *sync.WaitGroup) error {
	if err := l.restore(config); err != nil {
		return err
	}
	from, state := *config.Takeover, config.Takeover.State
	*config.Takeover = Takeover{} // The state may be large.
	if err := l.kernel.Resume(state.Device); err != nil {
		return err
	}
	from.Part.Commit()
	state.Descriptors.Own()
	for _, listing := range l.dirs.all() {
		listing.shelf.own()
	}
	listed := from.Client.Resume()
	l.kernel.StartGuard()
	l.client.ExpectTasks(l.top) // That may be in a snapshot.
	if state.Self.Pinned != 0 {
		l.self.pinned.set(state.Self.Pinned)
	}
	if state.Self.Top != 0 {
		l.self.keep(l.ctx, owner, state.Self.Top)
	} else if !l.mappings.IsEmpty() {
		go l.self.pin() // It ends with the connection at the latest.
	}
	outcome := control.Remounted{From: state.Release, Paused: max(time.Since(state.HeldSince), 0)}
	if from.Part.Failure == "" {
		l.log.Info("took the mount over", "from", outcome.From, "paused", outcome.Paused, "inodes", len(state.Nodes), "files", len(state.Files))
	} else {
		outcome.Failure = fmt.Sprintf("%s: %s", cannotTakeOver, from.Part.Failure)
		l.log.Warn("a remount has failed, and this program has taken the mount back", "error", outcome.Failure)
	}
	owner.Go(func() {
		select {
		case <-listed:
			l.remounts.finish(outcome)
		case <-l.ctx.Done():
		}
	})
	return nil
}

// restorer fills in a file system that is not in use yet.
type restorer struct {
	*fileSystem
	state        *State
	restored     *client.Successor
	taskByNumber []*task
	viewByNumber []*view
}

func (l *lobby) restore(config Config) (err error) {
	state, restored := config.Takeover.State, config.Takeover.Client
	if err := state.addTags(l.ctx, restored.Tag); err != nil {
		return err
	}
	if l.kernel, err = device.Restore(state.Device, l.dir, l.served(config), options(config), config.Log); err != nil {
		return err
	}
	var nodes []*node
	l.table, nodes = inodes.Restore(state.Table, l.newNode)
	l.admit(Connection{Client: restored.Client, Top: client.Root})
	l.top, l.remounts.token = l.table.Node(fuse.FUSE_ROOT_ID).ID, state.Token
	l.self.kernel, l.self.dir, l.self.name = l.kernel, l.table.Node(state.Self.Dir), state.Self.Name
	r := restorer{l.fileSystem, state, restored, numbered[task](len(state.Tasks)), numbered[view](len(state.Views))}
	r.restoreTasks()
	r.receivers.byHandle.Store(new(r.state.Receivers))
	for i, n := range nodes {
		r.restoreNode(n, &state.Nodes[i])
	}
	r.restoreListings()
	r.restoreCalls(state.Calls)
	l.files.last, l.dirs.last = state.LastFile, state.LastDir
	l.ownOpens.count.Store(state.OwnOpens)
	return nil
}

func (h *handles[T]) restore(number uint64, value *T) {
	if h.open == nil {
		h.open = map[uint64]*T{}
	}
	h.open[number] = value
}

func (r restorer) restoreNode(n *node, saved *nodeState) {
	n.claim, n.view = saved.Claim, r.viewByNumber[saved.View]
	n.task.Store(r.taskByNumber[saved.Task])
	n.loan.isOut, n.loan.isInherited = n.canMove(), true
	n.preloading.Do(func() {}) // The file may be open.
	if n.permissions.tell(permissionsOf(r.table.LastAttr(n))); saved.Pages != nil && r.table.IsOpen(n) {
		n.permissions.doubt() // Writes may have crossed all of the earlier program's answers.
	}
	if saved.StandIn != nil {
		n.standIn = &standIn{r.table.Find(saved.StandIn.Usual), saved.StandIn.FormerNames}
	}
	if n.acl.lastAsked.Store(saved.ACLAsked); saved.ACL != nil {
		n.acl.told.Store(&toldACL{latest: saved.ACL.Latest, checked: saved.ACL.Checked, removed: saved.ACL.Removed, masks: 0o070, owners: []uint32{0, 1}})
	}
	if saved.Pages == nil {
		return
	}
	n.runs.restore(saved.Runs)
	n.pages.Restore(*saved.Pages)
	r.mappings.Restore(&n.mapped, saved.Mapped, r.state.Originals, mappedNode{r.fileSystem, n})
	for handle := range saved.Pages.Handles {
		r.restoreHandle(n, handle)
	}
}

func (all *runs) restore(saved runsState) {
	all.cachedWriters, all.size, all.own, all.resized = saved.CachedWriters, saved.Size, ownWrites{saved.OwnEnd, saved.OwnBasis}, saved.Resized
	all.formerEnds = saved.FormerEnds
	if saved.IsGrowing {
		all.growth = &growth{from: saved.GrowthFrom, told: true, over: make(chan struct{})}
	}
}

func (r restorer) restoreHandle(n *node, handle uint64) {
	file, saved := r.restored.Files[handle], r.state.Files[handle]
	r.files.restore(handle, file)
	n.pages.Mirror.Follow(file)
	a := &audience{
		opener: new(r.restored.Origin(saved.Opener)),
		author: saved.Author, thread: saved.Thread, closed: saved.Closed, crew: saved.Crew, mapperHasDied: saved.MapperHasDied,
	}
	if saved.PieceEnd != 0 {
		a.latest = &piece{saved.PieceEnd, saved.PieceIsFull}
	}
	if n.pages.IsMappable(handle) && len(saved.Crew) == 0 {
		saved.Mappers = []uint32{a.author}
	}
	for _, process := range saved.Mappers {
		r.watchMapper(a, process)
	}
	r.audiences.Store(handle, a)
}

func (saved listingState) restore() *listing {
	l := &listing{names: saved.Names, more: saved.More, rolledBack: saved.RolledBack, entries: make([]listed, len(saved.Entries))}
	for i, e := range saved.Entries {
		l.entries[i] = listed{e.Ino, e.NameEnd, e.Kind}
	}
	return l
}

func (r restorer) restoreCalls(saved callsState) {
	for _, thread := range saved.Reopens {
		r.reopens.add(thread)
	}
	for _, call := range saved.Relinks {
		r.relinks.add(linkCall{call.Thread, call.Name})
	}
	r.secondWalks.mustWait = saved.SecondWalks
	for thread, s := range saved.Strays {
		r.moves.strays[thread] = stray{r.table.Find(s.Dir), r.table.Find(s.Parent), s.Climbed, time.Now()}
	}
	r.proofs.byUser = map[uint32][]*proof{}
	for _, p := range saved.Proofs {
		r.proofs.byUser[p.UID] = append(r.proofs.byUser[p.UID], &proof{p.Token, p.Groups, p.Writable})
	}
}
