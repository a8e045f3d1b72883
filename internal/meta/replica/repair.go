package replica

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Rot that lies unseen can meet another loss, so a member reads all its files now
// and then. Rot in the write-ahead log is mended from memory. For any other it sets
// its data aside and starts empty, but only when the others can do without it: until
// then most of what it holds is sound, and may be needed.

const (
	// Between two passes lie scrubEvery, or scrubRest times the length of the first.
	scrubEvery = 10 * time.Minute
	scrubRest  = 10
	// makeWayAfter is long enough for a member that has heard this one call itself
	// sound to have acted on that.
	makeWayAfter = 2 * pollTimeout
)

func (h *Host) keepScrubbing() {
	for pause := time.NewTimer(scrubEvery); ; {
		select {
		case <-pause.C:
			began := time.Now()
			if _, err := h.scrubNow(h.life, nil); err != nil && h.rot.Load() == nil && h.life.Err() == nil {
				h.log.Warn("the scrub could not finish", "error", err)
			}
			pause.Reset(max(scrubEvery, scrubRest*time.Since(began)))
		case <-h.rotten:
			h.makeWay()
			return
		case <-h.life.Done():
			return
		}
	}
}

func (h *Host) scrubNow(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	if _, err := wait(ctx, h, h.scrubTurn); err != nil {
		return nil, err
	}
	defer func() { h.scrubTurn <- struct{}{} }()
	if h.rot.Load() == nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(h.life, cancel)()
		err := h.scrubFiles(ctx)
		rot, found := errors.AsType[*scrub.Rot](err)
		if !found {
			return &pb.Empty{}, err
		}
		h.noteRot(rot)
	}
	return nil, refusal("%v", h.rot.Load())
}

// noteRot is for rot that nobody had to read. The member carries on until it can make way.
func (h *Host) noteRot(rot *scrub.Rot) {
	if h.rot.CompareAndSwap(nil, rot) {
		h.log.Error("a file has rotted; this node will start afresh once the others are sound", "error", rot)
		close(h.rotten)
	}
}

func (h *Host) scrubFiles(ctx context.Context) error {
	d := h.disk
	for {
		err := d.fs.CheckWritten(ctx)
		if err == nil {
			break
		}
		rot, found := errors.AsType[*scrub.Rot](err)
		if !found || !strings.HasSuffix(rot.Path, ".log") {
			return err
		}
		h.log.Warn("the scrub has found rot in the Raft log, which is written anew from memory", "error", rot)
		if err := flush(ctx, d.log); err != nil {
			return err
		}
		d.fs.Forget(rot.Path)
	}
	// These two may be from an earlier run.
	for name, sound := range map[string]func([]byte) bool{
		identityFile: func(data []byte) bool { _, err := decodeIdentity(data); return err == nil },
		markFile:     func(data []byte) bool { _, ok := decodeStamp(data); return ok },
	} {
		if data, err := d.readFile(name); errors.Is(err, errUnreadable) {
			return &scrub.Rot{Path: d.path(name), Reason: err}
		} else if err != nil {
			return err
		} else if !sound(data) {
			return &scrub.Rot{Path: d.path(name), Reason: errors.New("it fails its checksum")}
		}
	}
	if err := d.fs.CheckTables(ctx, d.log, d.path("log"), d.readOptions); err != nil {
		return err
	}
	return d.fs.CheckTables(ctx, d.state, d.path("state"), d.readOptions)
}

// makeWay condemns the disk once this member could recover from the others.
func (h *Host) makeWay() {
	for wire.Sleep(h.life, makeWayAfter) == nil {
		if h.dispensable() {
			_ = h.disk.condemn(h.rot.Load().Error())
			return
		}
	}
}

// dispensable reports whether a majority without this member has its data. Of
// several that have found rot, the one in the first seat goes first.
func (h *Host) dispensable() bool {
	if h.seats == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(h.life, pollTimeout)
	defer cancel()
	statuses := make([]*pb.MetaStatus, h.seats)
	var calls sync.WaitGroup
	for m := range h.others {
		calls.Go(func() { statuses[m], _ = Status.Call(ctx, h.config.Node, h.address(m), &pb.Empty{}) })
	}
	calls.Wait()
	whole := 0
	for m, status := range statuses {
		if status == nil || status.Recovering || status.Tenure != h.crew.Load().Seats[m].Tenure {
			continue
		}
		if status.Rot != "" && member(m) < h.self {
			return false
		}
		whole++
	}
	return whole >= h.majority()
}
