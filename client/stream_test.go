package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// slowStaging makes client a's versions reach the stores one after another, each
// taking perObject for a whole object. It returns a function that lifts the limit.
func (w *world) slowStaging(perObject time.Duration) (lift func()) {
	var free time.Time
	gates := map[uint64]chan struct{}{}
	intercept(w, wire.Write, func(request *pb.WriteRequest, _ simnet.Call) simnet.Fate {
		gate := gates[request.Version.Number]
		if gate == nil {
			gate = make(chan struct{})
			gates[request.Version.Number] = gate
			bytes := 0
			for _, extent := range request.Extents {
				bytes += int(extent.Length)
			}
			free = time.Now().Add(max(time.Until(free), 0) + perObject*time.Duration(bytes)/mib)
			time.AfterFunc(time.Until(free), func() { close(gate) })
		}
		return simnet.Fate{HoldRequest: gate}
	})
	return func() { w.Net.SetHook(nil) }
}

// appendInPieces appends as the kernel does, which splits a write() after 255 pages.
func appendInPieces(ctx context.Context, f *client.File, data []byte) (err error) {
	const maxPiece = 255 << 12
	for len(data) > 0 && err == nil {
		piece := data[:min(len(data), maxPiece)]
		data = data[len(piece):]
		_, err = f.Write(ctx, client.Write{Data: piece, Append: true, More: len(piece) == maxPiece})
	}
	return err
}

// openStream returns a file that has been written for long enough to count as a stream.
// Its writes overlay each other, which spares the test most of the staging.
func (w *world) openStream() *client.File {
	f, piece := w.open(w.a, "cache", create), make([]byte, mib/2)
	for range 130 {
		w.write(f, 0, piece)
	}
	w.write(f, mib/2, piece)
	time.Sleep(50 * time.Millisecond)
	return f
}

func TestASaveBesideAStreamTakesAtMostThreeTimesAsLong(t *testing.T) {
	for _, perObject := range []time.Duration{4 * time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond} {
		for _, writeSize := range []int{128 << 10, 700 << 10, mib} {
			t.Run(fmt.Sprint(perObject, " a MiB, writes of ", writeSize), func(t *testing.T) {
				run(t, func(w *world) { saveBesideAStream(w, perObject, writeSize) })
			})
		}
	}
}

func saveBesideAStream(w *world, perObject time.Duration, writeSize int) {
	w.Net.SetConditions(simnet.Conditions{Delay: 500 * time.Microsecond})
	frame := make([]byte, mib)
	save := func() {
		w.save(w.a, "frame.tmp", frame)
		w.ok(w.a.FS().Rename(w.ctx, "frame.tmp", "frame", 0))
	}
	lift := w.slowStaging(perObject)
	alone := takes(save)
	lift()
	stream := w.openStream()
	w.ok(w.a.Sync(w.ctx)) // The first wait would meet the whole window of a lone stream.
	w.slowStaging(perObject)

	var stop atomic.Bool
	var streamed atomic.Int64
	var streamer sync.WaitGroup
	streamer.Go(func() {
		for data := make([]byte, writeSize); !stop.Load() && appendInPieces(w.ctx, stream, data) == nil; {
			streamed.Add(int64(writeSize))
		}
	})
	var slowest time.Duration
	took := takes(func() {
		for i := range 6 {
			time.Sleep(perObject * time.Duration(1+2*i) / 5)
			slowest = max(slowest, takes(save))
		}
	})
	stop.Store(true)
	streamer.Wait()
	w.ok(stream.Close(w.ctx))

	share := float64(streamed.Load()) / mib * float64(perObject) / float64(took)
	w.t.Logf("alone %v, beside the stream %v (%.1f times); its share %.2f", alone, slowest, float64(slowest)/float64(alone), share)
	if slowest > 3*alone {
		w.t.Errorf("a save takes %v alone, and %v beside a stream", alone, slowest)
	}
	if share < 0.15 {
		w.t.Errorf("the stream had only %.2f of the stores' time", share)
	}
}

func TestAStreamThatIsAloneKeepsItsWindow(t *testing.T) {
	run(t, func(w *world) {
		stream, piece := w.openStream(), make([]byte, mib)
		w.slowStaging(100 * time.Millisecond)
		writeThree := func() {
			for range 3 {
				w.ok(appendInPieces(w.ctx, stream, piece))
			}
		}
		w.within(0, writeThree) // The wait for its own create does not count.
		w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		w.mkdir(w.a, "shot")
		if took := takes(writeThree); took < 200*time.Millisecond {
			t.Errorf("three writes after a mkdir took %v, so they did not go one at a time", took)
		}
		time.Sleep(time.Second)
		w.within(0, writeThree)
	})
}

func TestAFrameInSmallWritesIsNoStreamBefore256MiB(t *testing.T) {
	for written, yields := range map[int]bool{200 * mib: false, 257 * mib: true} {
		t.Run(fmt.Sprint(written), func(t *testing.T) {
			run(t, func(w *world) {
				frame, piece := w.open(w.a, "frame", create), make([]byte, 32<<10)
				for range written / len(piece) {
					w.write(frame, 0, piece) // As in openStream.
				}
				w.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
				w.mkdir(w.a, "shot")
				w.slowStaging(100 * time.Millisecond)
				took := takes(func() {
					for range 3 * mib / len(piece) {
						w.ok(appendInPieces(w.ctx, frame, piece))
					}
				})
				if took >= 100*time.Millisecond != yields {
					t.Errorf("after %d bytes, 3 MiB beside a mkdir took %v", written, took)
				}
			})
		})
	}
}

// Large files share the memory that is prepared for them.
func TestLargeFilesThatAreWrittenInTurnKeepTheirOwnBytes(t *testing.T) {
	run(t, func(w *world) {
		frames := [][]byte{noise(1, 6*mib), noise(2, 6*mib)}
		files := []*client.File{w.open(w.a, "0", create), w.open(w.a, "1", create)}
		sizes := []int{127 << 12, 127 << 12, 100_000, 4096, 50_000, 64 << 10, 1, 300_000, 60_000}
		for at, turn := 0, 0; at < 6*mib; turn++ {
			end := min(at+sizes[turn%len(sizes)], 6*mib)
			for i, f := range files {
				w.write(f, at, frames[i][at:end])
			}
			at = end
			time.Sleep(time.Millisecond)
		}
		for i, f := range files {
			w.ok(f.Close(w.ctx))
			w.holds(w.b, fmt.Sprint(i), frames[i])
		}
	})
}
