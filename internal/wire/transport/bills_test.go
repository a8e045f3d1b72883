package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The server works through its calls in order, and each needs more memory before it can end.
// Meanwhile those that were turned away ask again, faster than it works.
func TestAFarmThatFillsItsShareStillGetsAnswers(t *testing.T) {
	const steps, askersPerStep, callsPerMachine = 5000, 10, 8
	for name, load := range map[string]struct {
		call header
		more int
	}{
		"reads":         {header{method: wire.Read.ID, lane: wire.Bulk, message: 100}, realm.ObjectSize - bulkCallMemory},
		"large commits": {header{method: wire.Commit.ID, message: 1 << 20}, 11 << 20},
	} {
		for _, machines := range []int{400, 1000, 4000} {
			var b budget
			var queue []*bill
			farm, random, asked, refused := newHog(&b, machines), rand.New(rand.NewPCG(1, 1)), map[*account]int{}, 0
			for range steps {
				for range askersPerStep {
					if a := farm.accounts[random.IntN(machines)]; asked[a] < callsPerMachine {
						if call := a.admit(load.call, func() { t.Fatal("a call was evicted") }); call != nil {
							queue, asked[a] = append(queue, call), asked[a]+1
						}
					}
				}
				call := queue[0]
				if call.Charge(t.Context(), wire.Cost{Memory: load.more}) != nil {
					refused++
				}
				call.release()
				queue, asked[call.account] = queue[1:], asked[call.account]-1
			}
			if refused > 0 {
				t.Errorf("of %d %s from %d machines, %d were let in and then turned away", steps, name, machines, refused)
			}
		}
	}
}

func TestTheAccountsAddUpWhateverHappensToTheBills(t *testing.T) {
	var b budget
	var bills []*bill
	random, evictions := rand.New(rand.NewPCG(1, 1)), 0
	farm, relay, evict := newHog(&b, 60), b.open(credential.Anyone(), machine(0)), func() { evictions++ }
	for step := range 40_000 {
		// A few addresses have the pool to themselves for a while, and then the rest arrive.
		a, size := farm.accounts[random.IntN(8+step/4000%2*52)], 1<<random.IntN(23)
		var call *bill
		switch what, k := random.IntN(10), random.IntN(max(len(bills), 1)); {
		case what < 3 || len(bills) == 0:
			call = a.admit(header{message: size}, evict)
		case what < 5:
			call = relay.admit(header{method: wire.Forward.ID, message: size}, stay)
			if call != nil && call.Transfer(render(1), a.address.AsSlice(), wire.Request{Message: make([]byte, 100)}, evict) != nil {
				call.release()
				call = nil
			}
		case what < 7: // It may have been evicted.
			_ = bills[k].Charge(t.Context(), wire.Cost{Memory: size})
		case bills[k].leaving > 0 || random.IntN(10) == 0:
			bills[k].release()
			bills = slices.Delete(bills, k, k+1)
		}
		if call != nil {
			bills = append(bills, call)
		}
		if b.used[clientCalls] > poolSizes[clientCalls].total/2 {
			t.Fatalf("the credential holds %d bytes", b.used[clientCalls])
		}
	}
	for _, call := range bills {
		call.release()
	}
	if s := b.shares[1]; evictions == 0 || b.used != [pools]int{} || s.held != b.used || s.leaving != b.used || len(s.holders[clientCalls]) > 0 {
		t.Errorf("after %d evictions the pools hold %v, and the share is %+v", evictions, b.used, s)
	}
}

func TestAnAddressHasOneAccountInEitherForm(t *testing.T) {
	var b budget
	direct := b.open(render(1), machine(1))
	if b.account(render(1), netip.AddrFrom16(direct.address.As16())) != direct {
		t.Error("it has two")
	}
}

func TestAnEvictedRelayedCallIsTurnedAway(t *testing.T) {
	issue, metas := newIssuer(t), []string{freeAddress(t), freeAddress(t)}
	client := issue(as(credential.Render))
	for _, address := range metas {
		network := issue(as(credential.Server))
		node := wire.NewNode(network)
		wire.NewRouter(node, metas, &pb.Cluster{Metas: metas}).ServeRelay()
		wire.Commit.Handle(node, func(ctx context.Context, _ *pb.CommitRequest) (*pb.CommitReply, error) {
			b := &network.own.Load().budget
			b.mu.Lock()
			b.account(client.holder(), netip.MustParseAddr("127.0.0.1")).held[clientCalls].staying.Back().Value.(*bill).end()
			b.mu.Unlock()
			<-ctx.Done()
			return &pb.CommitReply{}, nil
		})
		serveOn(t, network, address, node.Serve)
	}
	request := &pb.Relayed{Address: metas[1], Method: uint32(wire.Commit.ID)}
	if _, err := (wire.Method[pb.Relayed, pb.Empty]{ID: 3}).Call(t.Context(), wire.NewNode(client), metas[0], request); !errors.Is(err, wire.ErrOverloaded) {
		t.Errorf("the client got %v", err)
	}
}

func TestABillCoversTheBuffersOfItsRequestAndItsReply(t *testing.T) {
	for _, sizes := range []struct{ message, bulk, buffer, reply int }{
		{bulk: 1<<19 + 1, buffer: 1 << 20}, {reply: 1<<19 + 1}, {message: 1 << 20, reply: bulkCallMemory},
	} {
		var b budget
		call := b.open(render(1), machine(0)).admit(header{lane: wire.Bulk, message: sizes.message, bulk: sizes.bulk}, stay)
		reply := call.chargeReply(wire.Reply{Bulk: wire.TakeBuffer(sizes.reply)})
		if kept := sizes.message + sizes.buffer + cap(reply.Bulk); reply.Failed || call.held < kept {
			t.Errorf("for %+v the server keeps %d bytes, and charges %d", sizes, kept, call.held)
		}
	}
}

func TestAStalledConnectionKeepsNoBufferForASmallFrame(t *testing.T) {
	const connections = 200
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second empties the pools of buffers.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	for range connections {
		ours, theirs := net.Pipe()
		defer ours.Close()
		go (&sealer{socket: newSocket(theirs)}).write([]byte("sealed"), nil)
		if _, err := ours.Read(make([]byte, 1)); err != nil { // The writer now waits with the rest.
			t.Fatal(err)
		}
	}
	if each := (heap() - before) / connections; each > connectionMemory {
		t.Errorf("each keeps %d bytes", each)
	}
}

func TestManyAddressesShareTheTimeOfTheirCredential(t *testing.T) {
	known.Bug(t, "security-one-machine-fences-its-credential", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const addresses, processors, lasts = 200, 8, 5 * time.Second
			var b budget
			var work atomic.Int64
			var flood sync.WaitGroup
			_ = b.open(render(2), machine(0)).pace(t.Context(), &header{method: wire.Commit.ID})
			ctx, cancel := context.WithTimeout(t.Context(), lasts)
			defer cancel()
			for _, a := range newHog(&b, addresses).accounts {
				flood.Go(func() {
					for ctx.Err() == nil && a.pace(ctx, &header{message: 1 << 20}) == nil {
						work.Add(int64(messageByteWork << 20))
					}
				})
			}
			if flood.Wait(); time.Duration(work.Load()) > processors*lasts {
				t.Errorf("beside another credential's save, it kept %d processors busy", time.Duration(work.Load())/lasts)
			}
		})
	})
}
