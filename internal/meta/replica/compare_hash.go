package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// This file is each replica's part in a comparison (see compare.go). The command is:
//
//	| hashCommandTag | pb.HashCommand |
//
// No protobuf starts with a zero, so no machine's command has that tag.
const hashCommandTag = "\x00hash"

const (
	// A replica rests for hashRest after each hashBurst bytes, which makes at most 8 MiB/s.
	hashBurst = 256 << 10
	hashRest  = time.Second / 32
	// maxFrozen bounds the frozen states of a group. One that is overtaken may need a moment to close.
	maxFrozen = 2
)

var errNoHash = wire.Unavailable("this replica has no hash for that command")

// hashing is a replica's work on one slice.
type hashing struct {
	id     uint64
	of     *kv.State // The group's state at the command. A state transfer replaces it.
	cancel context.CancelFunc
	done   chan struct{}
	result *pb.SliceHash // Nil after a failure.
}

// applyCommand runs a command of the machine, or one of this package. The caller holds mu.
func (g *Group) applyCommand(index uint64, data []byte) any {
	encoded, own := bytes.CutPrefix(data, []byte(hashCommandTag))
	if !own {
		return g.machine.Apply(g.state, index, data)
	}
	command := &pb.HashCommand{}
	if proto.Unmarshal(encoded, command) != nil || len(command.ProtoReflect().GetUnknown()) > 0 {
		return level.Unknown("a command to compare the replicas")
	}
	g.machine.Skip(g.state, index, data)
	g.startHashing(command)
	return &pb.SliceHashRequest{Group: uint32(g.id), Id: command.Id, Index: index}
}

func (g *Group) startHashing(command *pb.HashCommand) {
	h := g.host
	if previous := g.hashing.Swap(nil); previous != nil {
		previous.cancel()
	}
	// Reading known rot would make the member give up its data before the others can do without it.
	if h.rot.Load() != nil || g.frozen.Load() == maxFrozen {
		return
	}
	ctx, cancel := context.WithCancel(h.life)
	job, frozen := &hashing{id: command.Id, of: g.state, cancel: cancel, done: make(chan struct{})}, g.state.Freeze()
	g.frozen.Add(1)
	g.hashing.Store(job)
	h.workers.Go(func() {
		defer close(job.done)
		defer g.frozen.Add(-1)
		defer cancel()
		result, err := g.hashSlice(ctx, frozen, command)
		if err = errors.Join(err, frozen.Close()); err != nil {
			if ctx.Err() == nil {
				h.log.Warn("the state could not be hashed", "group", g.id, "error", err)
			}
			return
		}
		g.mu.RLock()
		defer g.mu.RUnlock()
		if g.stillHas(job.of) { // A state transfer removes keys even from a frozen state.
			job.result = result
		}
	})
}

// stillHas reports whether no state transfer has begun to replace a state. The caller holds mu.
func (g *Group) stillHas(state *kv.State) bool { return !g.installing && g.state == state }

// isHashing reports whether it is called from within hashSlice. All replicas make those reads at once,
// and none may stop for rot that it meets there. Pebble reports rot on the reader's goroutine,
// but has no way to say who the reader is.
func isHashing() bool { return bytes.Contains(debug.Stack(), []byte("(*Group).hashSlice(")) }

func (g *Group) hashSlice(ctx context.Context, frozen *kv.State, command *pb.HashCommand) (_ *pb.SliceHash, err error) {
	defer func() {
		// Package kv panics on what it cannot read. No lock is held here, so the member can carry on.
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if failure, _ := cause.(error); pebble.IsCorruptionError(failure) || errors.Is(failure, errUnreadable) {
			g.host.noteRot(&scrub.Rot{Path: g.host.disk.path("state"), Reason: failure})
		}
	}()
	result, hash := &pb.SliceHash{}, sha256.New()
	var size, rested uint64
	for key, record := range g.machine.Schema().Records(frozen, Prefix(g.id), command.From) {
		if size >= command.Size {
			result.Next = bytes.Clone(key)
			break
		}
		hash.Write(record)
		for size += uint64(len(record)); size-rested >= hashBurst; rested += hashBurst {
			if err := wire.Sleep(ctx, hashRest); err != nil {
				return nil, err
			}
		}
	}
	result.Hash = hash.Sum(nil)
	return result, nil
}

func (h *Host) answerHash(ctx context.Context, request *pb.SliceHashRequest) (*pb.SliceHash, error) {
	g := h.Group(realm.Shard(request.Group))
	if g == nil {
		return nil, errNoHash
	}
	if err := g.awaitApplied(ctx, request.Index); err != nil {
		return nil, err
	}
	job := g.hashing.Load()
	if job == nil || job.id != request.Id {
		return nil, errNoHash
	}
	if _, err := wait(ctx, h, job.done); err != nil {
		return nil, err
	}
	if job.result == nil {
		return nil, errNoHash
	}
	return &pb.SliceHash{Hash: job.result.Hash, Next: job.result.Next, Recorded: g.disagreement()}, nil
}
