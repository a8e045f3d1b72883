package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/latency"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	aWrite     = header{method: wire.Write.ID, lane: wire.Bulk, message: 200, bulk: realm.ObjectSize}
	aPoll      = header{method: wire.Attend.ID, message: 100}
	aHeartbeat = header{method: wire.Heartbeat.ID, message: 100}
)

// hog is one machine with many addresses, whose calls end only when they are evicted.
type hog struct {
	accounts []*account
	evicted  []*bill
}

func newHog(b *budget, addresses int) *hog {
	h := &hog{}
	for k := range addresses {
		// How many connections there may be depends on the machine that runs the test.
		a := b.account(render(1), machine(1+k).(*net.TCPAddr).AddrPort().Addr())
		a.connections++
		h.accounts = append(h.accounts, a)
	}
	return h
}

// take makes one call, and reports whether there was room.
func (h *hog) take(a *account, call header) bool {
	var b *bill
	b = a.admit(call, func() { h.evicted = append(h.evicted, b) })
	return b != nil
}

// fill takes all that it can, with one address after another or with all in turn.
func (h *hog) fill(call header, inTurn bool) {
	for more := true; more; {
		more = false
		for _, a := range h.accounts {
			for h.take(a, call) {
				if more = true; inTurn {
					break
				}
			}
		}
	}
}

// leave releases what has been evicted.
func (h *hog) leave() {
	for _, b := range h.evicted {
		b.release()
	}
	h.evicted = nil
}

// settle fills the pool until its own calls evict no more of each other.
func (h *hog) settle(call header, inTurn bool) {
	for h.fill(call, inTurn); len(h.evicted) > 0; h.fill(call, inTurn) {
		h.leave()
	}
}

func TestAMachineWithManyAddressesLeavesAnotherItsPart(t *testing.T) {
	for _, addresses := range []int{9, 20, 64, 200} {
		for _, call := range []header{aWrite, {message: 100 << 10}, {method: wire.Heartbeat.ID, message: maxHeartbeat}} {
			for _, inTurn := range []bool{false, true} {
				var b budget
				honest, h := b.open(render(1), machine(0)), newHog(&b, addresses)
				p := honest.poolFor(call)
				limit := poolSizes[p].total / 2
				part := min(limit/(addresses+1)/2, poolSizes[p].account)
				for honest.held[p].bytes+call.message+call.bulk+callMemory <= part {
					// It takes back whatever it can before each call.
					if h.settle(call, inTurn); b.used[p] > limit {
						t.Fatalf("the credential holds %d bytes of pool %d", b.used[p], p)
					}
					if honest.admit(call, func() { t.Error("a call within its part was evicted") }) == nil {
						t.Fatalf("beside %d addresses, it was turned away from pool %d with %d bytes", addresses, p, honest.held[p].bytes)
					}
				}
			}
		}
	}
}

func TestNoNumberOfAddressesKeepsOutAHeartbeatOrAPoll(t *testing.T) {
	var b budget
	honest, h := b.open(render(1), machine(0)), newHog(&b, 20_000)
	h.fill(aHeartbeat, true)
	h.fill(aPoll, true)
	largest := honest.admit(header{method: wire.Heartbeat.ID, message: latency.MaxPerReport + 100}, stay)
	if largest == nil || largest.Charge(t.Context(), wire.Cost{Memory: latency.MaxPerReport + 1000}) != nil {
		t.Error("a heartbeat was turned away")
	}
	if honest.admit(aPoll, stay) == nil {
		t.Error("a poll was turned away")
	}
}

func TestNoNumberOfAddressesKeepsOutAConnectionOrEndsAnOldOne(t *testing.T) {
	var b budget
	var ended []func()
	dial := func(from int) bool {
		a := b.open(render(1), machine(from))
		if a != nil {
			var leave func()
			leave = a.seat(func() { ended = append(ended, leave, a.close) })
		}
		for _, undo := range ended {
			undo()
		}
		ended = nil
		return a != nil
	}
	for range 20 {
		b.open(render(1), machine(0)).seat(func() { t.Error("an old connection was ended") })
	}
	most := poolSizes[clientConnections].total / 2 / connectionMemory
	for k := range 2 * most {
		dial(1 + k%60_000)
	}
	if !dial(0) || b.used[clientConnections] > most*connectionMemory {
		t.Errorf("a connection was turned away, or there are too many: %d", b.used[clientConnections]/connectionMemory)
	}
}

func TestHundredsOfAddressesLeaveRoomForAWrite(t *testing.T) {
	known.Bug(t, "security-one-machine-fences-its-credential", func(t *testing.T) {
		var b budget
		newHog(&b, 300).settle(aWrite, true)
		if b.open(render(1), machine(0)).admit(aWrite, stay) == nil {
			t.Error("it was turned away")
		}
	})
}

func TestManyAddressesHoldNoMoreThanTheShareOfTheirCredential(t *testing.T) {
	known.Bug(t, "security-one-machine-fences-its-credential", func(t *testing.T) {
		var b budget
		held := 0
		for _, a := range newHog(&b, 1<<16).accounts {
			for _, call := range []header{aPoll, aPoll, aPoll, aHeartbeat, aHeartbeat, aHeartbeat, aHeartbeat, aHeartbeat} {
				if admitted := a.admit(call, stay); admitted != nil {
					held += admitted.held
				}
			}
		}
		if share := (poolSizes[clientCalls].total + poolSizes[clientHeartbeats].total) / 2; held > share {
			t.Errorf("they hold %d MiB, and the share is %d", held>>20, share>>20)
		}
	})
}

// In a launch every mount polls each shard, looks things up, and reads and writes at one store.
func TestTwoHundredMountsOnOneCredentialAreRefusedNothing(t *testing.T) {
	var b budget
	calls := slices.Concat(slices.Repeat([]header{aPoll}, 64), slices.Repeat([]header{{lane: wire.Bulk}}, 4), []header{aHeartbeat, aWrite})
	for k := range 200 {
		a := b.open(render(1), machine(k))
		for _, call := range calls {
			if a.admit(call, func() { t.Error("a call was evicted") }) == nil {
				t.Fatalf("mount %d was turned away", k)
			}
		}
	}
}

func TestAFarmThatWantsMoreThanItsShareLosesNoConnection(t *testing.T) {
	for _, machines := range []int{20, 200, 4000} {
		var b budget
		farm, queue := newHog(&b, machines), []*bill(nil)
		for round := range 300 { // Each machine asks again and again, while the store answers in order.
			for k := range machines {
				if call := farm.accounts[(k+37*round)%machines].admit(aWrite, func() { t.Fatal("a call was evicted") }); call != nil {
					queue = append(queue, call)
				}
			}
			for _, call := range queue[:10] {
				call.release()
			}
			queue = queue[10:]
		}
	}
}

// dialFrom opens a connection from one of the addresses of the loopback device.
func dialFrom(t *testing.T, n *Network, from byte, address string) *conn {
	socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, from)}}).Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	c, err := n.trust.dial(t.Context(), func(error) {}, socket, credential.Server)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAnEvictionFreesCallsThatWouldNeverEnd(t *testing.T) {
	issue, address, charged := newIssuer(t), freeAddress(t), make(chan error, 1)
	own, farm := issue(as(credential.Server)), issue(as(credential.Render))
	serveOn(t, own, address, func(ctx context.Context, request wire.Request) wire.Reply {
		err := request.Meter.Charge(ctx, wire.Cost{Memory: int(request.Method) << 20})
		if charged <- err; err == nil {
			<-ctx.Done()
		}
		return wire.Reply{}
	})
	hold := func(from byte, mebibytes uint16) {
		c := dialFrom(t, farm, from, address)
		c.socket.Write(c.seal(header{method: mebibytes}.encode(nil)))
		if err := <-charged; err != nil {
			t.Fatalf("address %d got %v", from, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// Together these want more than the credential's share, and the later ones no more than their part.
	for k := range byte(7) {
		hold(1+k, 63)
	}
	for k := range byte(10) {
		hold(10+k, 12)
		for backoff := (wire.Backoff{}); own.own.Load().budget.inUse(clientCalls) > 480<<20; {
			if backoff.Wait(ctx) != nil {
				t.Fatal("nothing was freed")
			}
		}
	}
}

func TestAReplyThatTheBudgetHasNoRoomForIsLetGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 5 << 20 // Then there is room left for the calls themselves.
		var replies []weak.Pointer[[size]byte]
		ctx, cancel := context.WithCancel(t.Context())
		s := &server{ctx: ctx, handler: func(context.Context, wire.Request) wire.Reply {
			data := new([size]byte)
			replies = append(replies, weak.Make(data))
			return wire.Reply{Bulk: data[:]}
		}}
		ours, theirs := net.Pipe()
		go readGreeting(ours, 0) // It reads nothing else.
		c := &caller{conn: newConn(theirs), ctx: ctx, end: stay, account: s.budget.open(render(1), machine(0)), calls: map[uint64]context.CancelFunc{}}
		for call := range uint64(40) {
			_ = s.receive(c, header{call: call})
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		runtime.GC()
		kept := slices.DeleteFunc(replies, func(reply weak.Pointer[[size]byte]) bool { return reply.Value() == nil })
		if len(kept)*size > poolSizes[clientCalls].account {
			t.Errorf("the server keeps %d MiB of replies", len(kept)*size>>20)
		}
		cancel()
		ours.Close()
		s.calls.Wait()
	})
}

func TestAClientPaysForARelayedCallWhereItIsDecoded(t *testing.T) {
	for name, leader := range map[string]int{"by way of another node": 1, "by way of the same": 0} {
		t.Run(name, func(t *testing.T) { clientPaysForARelayedCall(t, leader) })
	}
}

func clientPaysForARelayedCall(t *testing.T, leader int) {
	const calls, decoded = 12, 10 << 20 // Each decodes to more than that.
	issue, metas, outcomes := newIssuer(t), []string{freeAddress(t), freeAddress(t)}, make(chan error, calls+1)
	var networks []*Network
	for _, address := range metas {
		network := issue(as(credential.Server))
		network.Self, networks = address, append(networks, network)
		node := wire.NewNode(network)
		wire.NewRouter(node, metas, &pb.Cluster{Metas: metas}).ServeRelay()
		wire.Commit.Handle(node, func(ctx context.Context, _ *pb.CommitRequest) (*pb.CommitReply, error) {
			outcomes <- nil
			<-ctx.Done()
			return nil, ctx.Err()
		})
		serveOn(t, network, address, node.Serve)
	}
	step := &pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Files: slices.Repeat([]*pb.FileChange{{}}, 50_000)}}}
	commit, _ := proto.Marshal(&pb.CommitRequest{Steps: []*pb.Step{step}})
	// The origin is a lie, which must not be believed.
	request := &pb.Relayed{Address: metas[leader], Method: uint32(wire.Commit.ID), Message: commit, Origin: []byte{10, 0, 0, 1}}
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	relay := func(from *Network) error {
		callers.Go(func() {
			_, err := wire.Method[pb.Relayed, pb.Empty]{ID: 3}.Call(ctx, wire.NewNode(from), metas[0], request)
			outcomes <- err
		})
		return <-outcomes
	}
	hostile, running := issue(as(credential.Render)), 0
	for range calls {
		if err := relay(hostile); err == nil {
			running++
		} else if !errors.Is(err, wire.ErrOverloaded) {
			t.Fatal(err)
		}
	}
	if running == 0 || running*decoded > poolSizes[clientCalls].account {
		t.Errorf("%d calls are running", running)
	}
	if err := relay(issue(as(credential.Render))); err != nil {
		t.Errorf("another client got %v", err)
	}
	b := &networks[leader].own.Load().budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if a := b.accounts[accountKey{hostile.holder().Serial, netip.MustParseAddr("127.0.0.1")}]; a == nil || a.held[clientCalls].bytes < decoded {
		t.Error("the client's own address does not pay")
	}
}
