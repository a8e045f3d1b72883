package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (b *budget) inUse(p pool) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used[p]
}

// machine returns the address of one of many machines.
func machine(number int) net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(number >> 8), byte(number)}), 1))
}

func render(serial uint64) credential.Holder {
	return credential.Holder{Serial: serial, Role: credential.Render}
}

// stay is for a call that ignores its eviction.
func stay() {}

// fill makes calls of ever smaller sizes, until not even an empty one fits.
func fill(a *account, h header) {
	for size := wire.MaxMessage; size > 0; size /= 2 {
		for h.message = size - 1; a.admit(h, stay) != nil; {
		}
	}
}

func TestHeadersAloneShutOutOnlyTheirSender(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	serveOn(t, issue(as(credential.Server)), address, echo)
	hostile := issue(credential.Grant{Holder: credential.Holder{Name: "hostile", Role: credential.Render, ReadOnly: true}})
	// Together these promise more than the 512 MiB that all callers once shared.
	for i := range 90 {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		c, err := hostile.trust.dial(t.Context(), func(error) {}, socket, credential.Server)
		if err != nil {
			t.Fatal(err)
		}
		socket.Write(c.seal(header{message: wire.MaxMessage >> (max(i-64, 0) / 2)}.encode(nil)))
	}
	large := wire.Request{Message: make([]byte, wire.MaxMessage)}
	for {
		if reply, err := hostile.Call(t.Context(), address, large); err != nil {
			t.Fatal(err)
		} else if reply.Failed {
			break
		}
	}
	for _, role := range []credential.Role{credential.Render, credential.Administrator, credential.Server} {
		if reply, err := issue(as(role)).Call(t.Context(), address, large); err != nil || reply.Failed {
			t.Errorf("another credential with the role %s was turned away: %v", role, err)
		}
	}
	if _, err := wire.Heartbeat.Call(t.Context(), wire.NewNode(hostile), address, &pb.HeartbeatRequest{}); err != nil {
		t.Errorf("a heartbeat with the same credential got %v", err)
	}
}

func TestOneMachineLeavesRoomForThousandsWithItsCredential(t *testing.T) {
	var b budget
	fill(b.open(render(1), machine(0)), header{})
	for k := 1; k <= 4000; k++ {
		a := b.open(render(1), machine(k))
		for range 12 { // One poll for each shard that this node leads, and a save.
			if a.admit(header{method: wire.Attend.ID, message: 100}, stay) == nil {
				t.Fatalf("machine %d was turned away", k)
			}
		}
	}
}

func TestACredentialOnManyMachinesLeavesHalfOfEachPool(t *testing.T) {
	var b budget
	for k := range 64 { // With more, it could open no further connection.
		a := b.open(render(1), machine(k))
		fill(a, header{})
		fill(a, header{lane: wire.Bulk})
		for a.admit(header{method: wire.Heartbeat.ID}, stay) != nil || b.open(render(1), machine(k)) != nil {
		}
	}
	for p := clientCalls; p < pools; p++ {
		if used, total := b.used[p], poolSizes[p].total; used > total/2 || used < total/3 {
			t.Errorf("it holds %d of the %d bytes of pool %d", used, total, p)
		}
	}
}

func TestWhatServersPassOnCannotCrowdOutTheirOwnCalls(t *testing.T) {
	var b budget
	a := b.open(credential.Anyone(), machine(0))
	fill(a, header{method: wire.Forward.ID})
	if a.admit(header{method: wire.Follow.ID}, stay) == nil {
		t.Error("forwarded calls kept a shard from following the timeline")
	}
	fill(a, header{method: wire.Prepare.ID})
	if a.admit(header{method: wire.Report.ID}, stay) == nil {
		t.Error("commits kept a store from reporting")
	}
}

func TestDecodingAndRepliesCountAgainstTheBudget(t *testing.T) {
	var b budget
	a := b.open(render(1), machine(0))
	first, second, room := a.admit(header{}, stay), a.admit(header{}, stay), poolSizes[clientCalls].account
	if err := first.Charge(t.Context(), wire.Cost{Memory: room - 1<<20}); err != nil {
		t.Fatal(err)
	}
	if second.Charge(t.Context(), wire.Cost{Memory: 1 << 20}) == nil || !second.chargeReply(wire.Reply{Message: make([]byte, 1<<20)}).Failed {
		t.Error("a call got more memory than its account has")
	}
	first.release()
	second.release()
	if a.close(); b.used != [pools]int{} {
		t.Errorf("the pools still hold %v", b.used)
	}
}

func TestAGreedyClientIsPacedOnlyWhileOthersSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b budget
		// took returns how long an account needs to send frames worth a second of work.
		took := func(a *account, method uint16) time.Duration {
			began := time.Now()
			for range time.Second / frameWork {
				_ = a.pace(context.Background(), &header{method: method})
			}
			return time.Since(began)
		}
		commit, greedy, sibling := wire.Commit.ID, b.open(render(1), machine(0)), b.open(render(1), machine(1))
		if d := took(greedy, commit); d != 0 {
			t.Errorf("alone, it waited for %v", d)
		}
		_ = sibling.pace(t.Context(), &header{method: commit})
		if d := took(greedy, commit); d < 3*time.Second || d > 4*time.Second {
			t.Errorf("beside a save, it waited for %v", d)
		}
		began := time.Now()
		_ = greedy.pace(t.Context(), &header{method: wire.Heartbeat.ID})
		_ = sibling.pace(t.Context(), &header{method: commit})
		administrator := b.open(credential.Holder{Serial: 2, Role: credential.Administrator}, machine(0))
		if took(administrator, wire.Stat.ID); time.Since(began) != 0 {
			t.Error("a heartbeat, another machine or an administrator had to wait")
		}
		greedy.close()
		if d := took(b.open(render(1), machine(0)), commit); d < 4*time.Second-refillTime/2 {
			t.Errorf("on a new connection, it waited for only %v", d)
		}
		time.Sleep(savingFor)
		if d := took(greedy, commit); d != 0 {
			t.Errorf("alone again, it waited for %v", d)
		}
		greedy.close()
		time.Sleep(2 * time.Minute)
		if b.open(render(1), machine(1)); len(b.accounts) != 2 {
			t.Errorf("%d accounts are kept for two clients", len(b.accounts))
		}
	})
}

// A path of ten steps takes ten turns, each behind whatever the other mounts on the address have asked for.
func TestAPacedLookupByPathEndsWithinTwentySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steps, others = 10, 15_000
		var b budget
		mounts, saver, began := b.open(render(1), machine(0)), b.open(render(1), machine(1)), time.Now()
		for range steps {
			_ = saver.pace(t.Context(), &header{method: wire.Commit.ID})
			for range others + 1 {
				_ = mounts.pace(t.Context(), &header{method: wire.Lookup.ID})
			}
		}
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestCallsThatStandForMuchWorkStartOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b budget
		_ = b.open(render(1), machine(0)).pace(t.Context(), &header{method: wire.Commit.ID})
		greedy, began, dear := b.open(render(2), machine(1)), time.Now(), wire.Cost{Work: time.Second}
		if err := greedy.admit(header{}, stay).Charge(t.Context(), dear); err != nil || time.Since(began) != 0 {
			t.Errorf("the first call got %v after %v", err, time.Since(began))
		}
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if greedy.admit(header{}, stay).Charge(impatient, dear) == nil {
			t.Error("the second call started before the first was paid for")
		}
		if err := greedy.admit(header{}, stay).Charge(t.Context(), dear); err != nil || time.Since(began) > workShare*time.Second {
			t.Errorf("its repeat got %v after %v", err, time.Since(began))
		}
	})
}

func TestAFrameGoesAtTheSpeedOfTheLinkAndAStreamIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b budget
		other, node := b.open(render(1), machine(0)), b.open(render(1), machine(1))
		send := func(mebibytes int) time.Duration {
			began := time.Now()
			for range mebibytes {
				_ = other.pace(t.Context(), &header{method: wire.Commit.ID})
				_ = node.pace(t.Context(), &header{method: wire.Write.ID, lane: wire.Bulk, bulk: 1 << 20})
			}
			return time.Since(began)
		}
		for range 3 {
			// In a cluster of three stores, each gets all of a frame. 10 Gbit/s carry that in 250 ms.
			if took := send(100); took > 250*time.Millisecond {
				t.Errorf("a frame of 100 MiB took %v", took)
			}
			time.Sleep(2 * time.Second)
		}
		waiting := node.admit(header{lane: wire.Bulk, bulk: 2 * burstQueue}, stay)
		if took := send(100); took < time.Second {
			t.Errorf("at a store that does not keep up, a frame took only %v", took)
		}
		waiting.release()
		if took := send(1000); took < 14*time.Second {
			t.Errorf("a stream of 1,000 MiB took only %v", took)
		}
	})
}
