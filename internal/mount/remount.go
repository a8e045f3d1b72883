package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/handover"
	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/mount/spans"
	"github.com/realmfs/realmfs/internal/wire"
)

// 'realmfs remount' has the mount replace its own program (package handover). This file finds a moment at which
// nothing is under way, so that only lasting state has to go along. handover.go saves that, and takeover.go restores it.
//
// The mount holds back new requests, except those that work in progress may be waiting for. A write() that has begun
// gets all its pieces, since half of one must not be committed. If all that takes too long, the mount serves on and tries again.

const (
	// holdLimit is the longest that one try holds requests back. The rest of a second is for the new program's start.
	holdLimit = 400 * time.Millisecond
	// holdRest lies between two tries, so that programs keep most of their speed meanwhile. remountPatience ends the tries.
	holdRest, remountPatience = time.Second, 20 * time.Second
	// holdPoll is how often a try looks at what is left.
	holdPoll = time.Millisecond
	// ownCallTime is ample for one of the mount's own calls to end, unless a held request is in its way.
	ownCallTime = 3 * time.Millisecond

	// Saving and restoring a state of this size takes about half a second on a slow machine (journal/remount.md).
	maxStateBytes, maxMappedBytes, savedNodeBytes = 40 << 20, 32 << 20, 1 << 10
)

var errCallsUnderWay = errors.New("calls are still under way, such as a long write or one that waits for a server")

// remounts has the latest hand-over that has been asked for.
type remounts struct {
	wanted chan *os.File // It takes the new program to Run.

	mu      sync.Mutex
	token   uint64
	outcome control.Remounted
}

// Remount begins a hand-over, or reports on the one with that token.
func (r controlled) Remount(token uint64, process uint32) control.Remounted {
	program, err := caller.OpenProgram(r.caller.Pid, process, r.caller.Uid)
	if err != nil {
		return control.Remounted{Failure: err.Error()}
	}
	all := &r.remounts
	all.mu.Lock()
	defer all.mu.Unlock()
	outcome := all.outcome
	switch {
	case token == all.token:
	case all.token != 0 && !outcome.IsOver:
		outcome.Failure = "another remount is under way"
	case r.kernel.Contains(int(program.Fd())):
		outcome.Failure = "a mount cannot run a program that lies in itself: copy it to a local disk"
	default:
		all.token, all.outcome = token, control.Remounted{}
		all.wanted <- program
		return all.outcome
	}
	_ = program.Close() // It is only a path.
	return outcome
}

func (all *remounts) finish(outcome control.Remounted) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.outcome, all.outcome.IsOver = outcome, true
}

// remount returns only if this program is to serve on.
func (f *fileSystem) remount(ctx context.Context, program *os.File, launch Launch) {
	defer program.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	err := f.handOver(ctx, program, launch)
	f.log.Warn("a remount has failed, and this program serves on", "error", err)
	f.remounts.finish(control.Remounted{Failure: err.Error()})
}

func (f *fileSystem) handOver(ctx context.Context, program *os.File, launch Launch) error {
	var sample *os.File
	if err := f.whenStill(ctx, launch, func(state *State) (err error) {
		sample, err = handover.Save(state)
		return err
	}); err != nil {
		return err
	}
	if err := errors.Join(handover.Rehearse(ctx, program, sample), sample.Close()); err != nil {
		return fmt.Errorf("%s: %w", cannotTakeOver, err)
	}
	f.log.Info("handing over to another program")
	return f.whenStill(ctx, launch, func(state *State) error {
		saved, err := handover.Save(state)
		if err != nil {
			return err
		}
		defer saved.Close()
		f.kernel.Unguarded(func() {
			if err = ctx.Err(); err == nil { // The new program would not know that it has been told to stop.
				err = handover.Exec(program, saved)
			}
		})
		return fmt.Errorf("%s: %w", cannotTakeOver, err)
	})
}

const cannotTakeOver = "the new program cannot take over"

// whenStill calls a function with the mount's state, at a moment when nothing is under way. The mount does nothing meanwhile.
func (f *fileSystem) whenStill(ctx context.Context, launch Launch, do func(*State) error) error {
	ctx, cancel := context.WithTimeout(ctx, remountPatience)
	defer cancel()
	for {
		if err := f.prepareHold(ctx); err != nil {
			return fmt.Errorf("the mount cannot be handed over now: %w", err)
		}
		if err := f.hold(launch, do); !isPassing(err) {
			return err
		} else if wire.Sleep(ctx, holdRest) != nil {
			return fmt.Errorf("the mount cannot be handed over now: %w; try again", err)
		}
	}
}

func isPassing(err error) bool {
	return errors.Is(err, errCallsUnderWay) || errors.Is(err, client.ErrBusy)
}

// prepareHold does what it can while the mount still serves.
func (f *fileSystem) prepareHold(ctx context.Context) error {
	if err := f.client.MayFreeze(f.files.all()); err != nil {
		return err
	}
	if err := f.shedNodes(ctx); err != nil {
		return err
	}
	if err := f.shelveListings(); err != nil {
		return err
	}
	if f.client.Settle(ctx) != nil {
		return fmt.Errorf("%w; try again", client.ErrBusy)
	}
	return nil
}

// shedNodes has the kernel forget what it does not use, if the state is too large to be saved in time.
func (f *fileSystem) shedNodes(ctx context.Context) error {
	const atOnce, forgetTime = 1024, 100 * time.Millisecond
	mappedBytes := f.mappings.SavedBytes()
	limit := int((maxStateBytes - mappedBytes) / savedNodeBytes)
	if mappedBytes > maxMappedBytes {
		return fmt.Errorf("programs have mapped over %d MiB of files that are open for writing", maxMappedBytes/mapped.SavedPageBytes*spans.PageSize>>20)
	}
	count := func() int { held, _ := f.table.Count(); return held }
	for before := count(); before > limit; before = count() {
		unopened := f.table.Unopened()
		for some := range slices.Chunk(unopened[:min(len(unopened), before-limit/2)], atOnce) {
			f.kernel.PruneNotify(some)
		}
		if wire.Sleep(ctx, forgetTime) != nil || count() >= before {
			return fmt.Errorf("the kernel keeps over %d of its inodes: write 2 to /proc/sys/vm/drop_caches first", limit)
		}
	}
	return nil
}

// hold is one try of whenStill.
func (f *fileSystem) hold(launch Launch, do func(*State) error) error {
	began, filter := time.Now(), &holdFilter{fs: f}
	f.kernel.Hold(filter.passes)
	defer f.kernel.EndHold()
	for ; ; time.Sleep(holdPoll) {
		err := errCallsUnderWay
		hasBusyNodes := filter.review()
		if f.kernel.ReviewHeld() == 0 && !hasBusyNodes {
			err = f.whileFrozen(&State{Launch: launch, Release: level.Release(), HeldSince: began, LendsPages: true, HasTags: true}, do)
		}
		if !isPassing(err) || time.Since(began) > holdLimit {
			return err
		}
	}
}

// whileFrozen completes a state, and calls a function with it. Background work that begins meanwhile reaches neither the kernel nor a server.
func (f *fileSystem) whileFrozen(state *State, do func(*State) error) error {
	thaw, isFrozen := f.kernel.Freeze()
	if !isFrozen {
		return errCallsUnderWay
	}
	defer thaw()
	if !f.desk.IsIdle() {
		return errCallsUnderWay
	}
	frozen, err := f.client.Freeze(f.files.all())
	if err != nil {
		return err
	}
	defer frozen.Thaw()
	defer state.Descriptors.Close()
	if err := f.save(state, frozen); err != nil {
		return err
	}
	return do(state)
}

// holdFilter chooses the requests that are answered during a hold.
type holdFilter struct {
	fs           *fileSystem
	hasBusyNodes atomic.Bool
}

// review asks for the end of each run of writes, and reports whether any open node is busy.
func (h *holdFilter) review() (hasBusyNodes bool) {
	for n := range h.fs.table.AllOpen() {
		run := n.runs.unfinished()
		if run != nil {
			run.FindEnd()
		}
		hasBusyNodes = hasBusyNodes || run != nil || n.awaitsKernel()
	}
	h.hasBusyNodes.Store(hasBusyNodes)
	return hasBusyNodes
}

// passes lets all requests about a busy node through, since they may keep its inode or its pages locked.
// A read about any node may be for a page from which a write takes its bytes.
func (h *holdFilter) passes(request device.Request, heldFor time.Duration) bool {
	n := h.fs.table.Find(request.Node)
	switch {
	case n == nil:
		return false
	case n.runs.unfinished() != nil:
		return true
	case heldFor == 0:
		return isOwnThread(request.Thread)
	}
	return heldFor >= ownCallTime && (n.awaitsKernel() || request.IsRead && h.hasBusyNodes.Load())
}

// awaitsKernel reports whether one of the mount's own calls or notifications about the node is under way.
func (n *node) awaitsKernel() bool {
	return n.ownCalls.Load() > 0 || n.pages != nil && !n.pages.IsIdle()
}

// unfinished returns the run whose latest write() may have further pieces, or nil.
func (all *runs) unfinished() *run {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c := all.current; c != nil && (!c.marker.failed || c.expectsPieceLocked()) {
		return c
	}
	return nil
}
