package store

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestTurnsAreSharedOutByCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := newTurns(4)
		var mu sync.Mutex
		var served []uint64
		ask := func(serial uint64) (leave func()) {
			ctx, cancel := context.WithCancel(wire.WithCaller(t.Context(), credential.Holder{Serial: serial}))
			go func() {
				if give, err := line.take(ctx); err == nil {
					defer give()
					mu.Lock()
					served = append(served, serial)
					mu.Unlock()
					<-ctx.Done()
				}
			}()
			synctest.Wait()
			return func() { cancel(); synctest.Wait() }
		}
		var leave []func()
		for _, serial := range []uint64{1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 4, 5, 6} {
			leave = append(leave, ask(serial))
		}
		leave[11]() // It was still waiting.
		leave[0]()
		mu.Lock()
		if want := []uint64{1, 1, 1, 1, 2, 2, 3, 4, 6}; !slices.Equal(served, want) {
			t.Errorf("the turns went to %v, not %v", served, want)
		}
		mu.Unlock()
		for _, leave := range leave {
			leave()
		}
		line.mu.Lock()
		defer line.mu.Unlock()
		if line.free != 8 || len(line.takers) > 0 {
			t.Errorf("in the end %d turns are free, and %d credentials are remembered", line.free, len(line.takers))
		}
	})
}

// other returns a caller with a credential of its own. It needs no proofs, which these tests are not about.
func (r *rig) other() *wire.Node {
	r.net.SetHolder("other", credential.Holder{Name: "other", Serial: 7, Role: credential.Server})
	return wire.NewNode(r.net.Node("other"))
}

// hangReads restarts a store on a disk that counts the reads of its segments, and holds them until thaw.
func (r *rig) hangReads(store uint32) (begun *atomic.Int64, thaw func()) {
	r.stop(store)
	var hanging atomic.Bool
	begun, thawed := new(atomic.Int64), make(chan struct{})
	r.disks[store] = errorfs.Wrap(r.disks[store], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && hanging.Load() {
			begun.Add(1)
			<-thawed
		}
		return nil
	}))
	r.start(store)
	time.Sleep(2 * time.Second)
	hanging.Store(true)
	return begun, func() { close(thawed) }
}

// scatter returns a small write that leaves so many pieces that the store writes the version out whole.
func (r *rig) scatter(base *pb.Version) staging {
	w := r.prepare(base, 70)
	whole := slices.Clone(r.data[idOf(base)])
	w.Extents = nil
	for i, b := range w.bulk {
		w.Extents = append(w.Extents, &pb.WriteRequest_Extent{Offset: uint32(2*i + 1), Length: 1})
		whole[2*i+1] = b
	}
	r.data[idOf(w.Version)] = whole
	return w
}

func TestOneCredentialHasOnlySoManyVersionsInMemory(t *testing.T) {
	const most = 32
	sending := func(r *rig, w staging) func(*wire.Node) error {
		return func(from *wire.Node) error {
			_, _, err := wire.Write.CallBulk(r.t.Context(), from, address(1), w.WriteRequest, [][]byte{w.bulk})
			return err
		}
	}
	for name, prepare := range map[string]func(r *rig, first staging) func(*wire.Node) error{
		"scattered writes": func(r *rig, first staging) func(*wire.Node) error { return sending(r, r.scatter(first.Version)) },
		"repeats":          sending,
		"reads": func(r *rig, first staging) func(*wire.Node) error {
			return func(from *wire.Node) error {
				_, err := wire.Read.Call(r.t.Context(), from, address(1), &pb.ReadRequest{Version: first.Version, Length: 1})
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				first := r.prepare(nil, 4<<10)
				r.rule(pb.JudgeReply_NAMED, r.write(first, 1))
				begun, thaw := r.hangReads(1)
				var calls sync.WaitGroup
				start := func(from *wire.Node, count int) int64 {
					for range count {
						call := prepare(r, first)
						calls.Go(func() {
							if err := call(from); err != nil {
								r.t.Errorf("a call that had to wait was refused: %v", err)
							}
						})
					}
					time.Sleep(100 * time.Millisecond)
					return begun.Swap(0)
				}
				if flood, others := start(r.client, 4*most), start(r.other(), 1); flood != most || others != 1 {
					r.t.Errorf("%d calls of one credential are at the disk, and %d of another; want %d and 1", flood, others, most)
				}
				r.write(r.prepare(first.Version, 10), 1) // An ordinary overwrite needs no turn.
				thaw()
				calls.Wait()
			})
		})
	}
}

// tab is a wire.Meter that adds up the file data.
type tab struct{ bulk int }

func (t *tab) Charge(_ context.Context, cost wire.Cost) error {
	t.bulk += cost.Bulk
	return nil
}

func TestASmallWritePaysForTheVersionThatItMakesAStoreMove(t *testing.T) {
	inRig(t, func(r *rig) {
		pays := func(what string, w staging, store uint32, want int) {
			var call simnet.Call
			ctx, cancel := context.WithCancel(r.t.Context())
			r.net.SetHook(func(c simnet.Call) (fate simnet.Fate) {
				if fate.DropRequest = c.From == "client"; fate.DropRequest {
					call = c
					cancel()
				}
				return fate
			})
			_, _, _ = wire.Write.CallBulk(ctx, r.client, address(store), w.WriteRequest, [][]byte{w.bulk})
			r.net.SetHook(nil)
			var paid tab
			call.Request.Meter = &paid
			if reply, err := r.net.Replay(r.t.Context(), call); err != nil || reply.Failed || paid.bulk != want {
				r.t.Errorf("%s paid for %d bytes, not %d (failed: %v, %v)", what, paid.bulk, want, reply.Failed, err)
			}
			r.wantHeld(store, true, w.Version)
		}
		base := r.write(r.prepare(nil, realm.ObjectSize), 1)
		patch := r.prepare(base, 10)
		pays("a patch", patch, 1, 0)
		pays("its repeat", patch, 1, realm.ObjectSize)
		pays("a scattered write", r.scatter(base), 1, realm.ObjectSize)
		pays("a patch whose base is elsewhere", patch, 2, realm.ObjectSize)
	})
}

// The flood has the same credential as the overwrite, as it would on a farm.
func TestMadeUpBasesHoldUpNeitherRepairNorOverwrites(t *testing.T) {
	for name, down := range map[string]bool{"silent": false, "known to be down": true} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				base := r.write(r.prepare(nil, 70<<10), 1)
				r.net.Isolate(address(3))
				r.changeStore(3, func(store *pb.Store) { store.Down = down })
				var flood sync.WaitGroup
				defer flood.Wait()
				ctx, cancel := context.WithCancel(r.t.Context())
				defer cancel()
				for i := range uint64(400) {
					w := r.prepare(nil, 1)
					w.Base, w.Keep, w.Length = &pb.Version{Group: 1, Shard: 1, Session: session, Number: 1<<32 + i}, 2, 2
					flood.Go(func() {
						for wire.Sleep(ctx, 100*time.Millisecond) == nil {
							_, _, _ = wire.Write.CallBulk(ctx, r.client, address(2), w.WriteRequest, [][]byte{w.bulk})
						}
					})
				}
				time.Sleep(5 * time.Second)

				lacking := r.commit(20, 1)
				r.notify(&pb.Notices{Keep: lacking}, 2)
				began := time.Now()
				if r.write(r.prepare(base, 10), 2); time.Since(began) > 100*time.Millisecond {
					r.t.Errorf("an overwrite took %v to get its base", time.Since(began))
				}
				time.Sleep(time.Until(began.Add(2 * time.Second)))
				r.wantHeld(2, true, lacking...)
			})
		})
	}
}

// The peer answers questions at once, and never sends the data that the flood is after.
func TestFetchesFromASlowPeerHoldUpNoOtherCredential(t *testing.T) {
	for name, line := range map[string]struct {
		most int64
		call func(*rig, *pb.Version) func(context.Context, *wire.Node) error
	}{
		"bases": {maxBaseFetches, func(r *rig, version *pb.Version) func(context.Context, *wire.Node) error {
			w := r.prepare(version, 10)
			return func(ctx context.Context, from *wire.Node) error {
				_, _, err := wire.Write.CallBulk(ctx, from, address(2), w.WriteRequest, [][]byte{w.bulk})
				return err
			}
		}},
		"a proxy's": {maxProxyFetches, func(_ *rig, version *pb.Version) func(context.Context, *wire.Node) error {
			return func(ctx context.Context, from *wire.Node) error {
				_, err := wire.Read.Call(ctx, from, address(2), &pb.ReadRequest{Version: version, Length: 1, Route: pb.ReadRequest_PROXY})
				return err
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				honest, slow := r.write(r.prepare(nil, 100), 3), []*pb.Version{}
				for range 3 * line.most {
					slow = append(slow, r.write(r.prepare(nil, 100), 1))
				}
				var held atomic.Int64
				gate := make(chan struct{})
				r.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
					var read pb.ReadRequest
					if call.To == address(1) && call.Request.Method == wire.Read.ID && proto.Unmarshal(call.Request.Message, &read) == nil && read.Length > 0 {
						held.Add(1)
						fate.HoldReply = gate
					}
					return fate
				})
				var flood sync.WaitGroup
				for _, version := range slow {
					call := line.call(r, version)
					flood.Go(func() {
						if err := call(r.t.Context(), r.client); err != nil {
							r.t.Errorf("a call that had to wait was refused: %v", err)
						}
					})
				}
				if time.Sleep(time.Second); held.Load() != line.most {
					r.t.Errorf("one credential has %d fetches under way, not %d", held.Load(), line.most)
				}
				ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
				defer cancel()
				if err := line.call(r, honest)(ctx, r.other()); err != nil {
					r.t.Errorf("another credential's call: %v", err)
				}
				close(gate)
				flood.Wait()
			})
		})
	}
}

func TestOneCredentialAsksAboutOneUnknownShardAtATime(t *testing.T) {
	inRig(t, func(r *rig) {
		var asked atomic.Int64
		gate := make(chan struct{})
		r.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.From == address(1) && call.Request.Method == wire.Roster.ID {
				asked.Add(1)
				fate.HoldReply = gate
			}
			return fate
		})
		var flood sync.WaitGroup
		defer flood.Wait()
		defer close(gate)
		ctx, cancel := context.WithCancel(r.t.Context())
		defer cancel()
		for _, from := range []*wire.Node{r.client, r.other()} {
			for range 100 {
				flood.Go(func() {
					_, _ = wire.Read.Call(ctx, from, address(1), &pb.ReadRequest{Version: &pb.Version{Group: 1, Shard: 60, Session: session, Number: 1}})
				})
			}
		}
		if time.Sleep(10 * time.Millisecond); asked.Load() != 2 {
			r.t.Errorf("two credentials have made the store ask %d times at once", asked.Load())
		}
		r.write(r.prepare(nil, 10), 1) // Its shard is known.
	})
}
