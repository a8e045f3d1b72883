package client_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// oneGroup has three stores, and clients that need receipts. They forward every large write, although the simulated link is fast.
var oneGroup = sim.Options{
	Stores: 3, Clients: credential.Holder{Role: credential.Render},
	Configure: func(config *client.Config) { config.ForwardAbove = 256 << 10 },
}

// countBulk counts the file data that client a sends, and leaves each call's fate to a hook, if there is one.
func (w *world) countBulk(hook simnet.Hook) *atomic.Int64 {
	var sent atomic.Int64
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.From == "a" && len(call.Request.Bulk) > 0 {
			sent.Add(int64(len(call.Request.Bulk[0])))
		}
		if hook == nil {
			return simnet.Fate{}
		}
		return hook(call)
	})
	return &sent
}

func (w *world) storeStatus(store *sim.Server) *pb.StoreStatus {
	status, err := wire.StoreStatus.Call(w.ctx, w.Router.Node, store.Name+":7200", &pb.Empty{})
	w.ok(err)
	return status
}

func (w *world) storeNames() map[uint32]string {
	names := map[uint32]string{}
	for _, store := range w.Stores {
		names[w.storeStatus(store).Id] = store.Name
	}
	return names
}

func TestAFrameLeavesItsClientOnce(t *testing.T) {
	for name, hold := range map[string]func(simnet.Call) time.Duration{
		"on time": func(simnet.Call) time.Duration { return 0 },
		// The forwarder has then answered the client, and has the bytes only on its disk.
		"the others ask late": func(call simnet.Call) time.Duration {
			if call.Request.Method == wire.Forward.ID {
				return 10 * time.Millisecond
			}
			return 0
		},
		"the bytes come late": func(call simnet.Call) time.Duration {
			if len(call.Request.Bulk) > 0 {
				return 200 * time.Millisecond
			}
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, oneGroup, func(w *world) {
				sent := w.countBulk(func(call simnet.Call) simnet.Fate {
					return delayed(hold(call))
				})
				frame := noise(1, 5*mib+mib/2)
				w.save(w.a, "frame", frame)
				w.tidy()
				w.equal("bytes sent", sent.Load(), len(frame))
				for _, store := range w.Stores {
					w.equal("copies made by repair", w.storeStatus(store).Repaired, 0)
				}
				w.holds(w.b, "frame", frame)
			})
		})
	}
}

func TestASmallFrameNeedsNoForwarderOnAFastLink(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		var pings, transfer atomic.Int64
		sent := w.countBulk(func(call simnet.Call) simnet.Fate {
			if call.From == "a" && call.Request.Method == wire.Ping.ID {
				pings.Add(1)
			}
			return delayed(time.Duration(transfer.Load() * int64(len(call.Request.Bulk))))
		})
		copiesAndPings := func(earlierSaves, size int) []int64 {
			for range earlierSaves + 1 {
				time.Sleep(100 * time.Millisecond)
				sent.Store(0)
				pings.Store(0)
				w.save(w.a, "frame", noise(1, size))
			}
			time.Sleep(100 * time.Millisecond)
			return []int64{sent.Load() / int64(size), min(pings.Load(), 1)}
		}
		w.equal("the first frame", copiesAndPings(0, mib/2), []int{1, 1})
		w.equal("the second", copiesAndPings(0, mib/2), []int{3, 0})
		w.equal("a larger one", copiesAndPings(0, 2*mib+mib/2), []int{1, 1})
		transfer.Store(int64(4 * time.Millisecond))
		w.equal("once the link has slowed to 1 Gbit/s", copiesAndPings(16, mib/2), []int{1, 1})
	})
}

func TestAPausedStoreIsNotChosenToForward(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		w.save(w.a, "first", noise(0, mib))
		sent := w.countBulk(nil)
		for i, store := range w.Stores {
			time.Sleep(time.Minute)
			w.Net.Pause(store.Name)
			w.within(20*time.Millisecond, func() { w.save(w.a, fmt.Sprint(i), noise(1, 4*mib)) })
			w.equal("bytes sent", sent.Swap(0), 4*mib)
			w.Net.Resume(store.Name)
		}
		w.tidy()
	})
}

func TestAForwarderThatFailsCostsOneShortDelay(t *testing.T) {
	for name, fault := range map[string]func(w *world, store string){
		"paused":                  func(w *world, store string) { w.Net.Pause(store) },
		"cut off from the client": func(w *world, store string) { w.Net.Cut("a", store) },
		"cut off from its group": func(w *world, store string) {
			for _, other := range w.Stores {
				w.Net.Cut(other.Name, store)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, oneGroup, func(w *world) {
				names := w.storeNames()
				var victim string
				intercept(w, wire.Write, func(write *pb.WriteRequest, _ simnet.Call) simnet.Fate {
					if victim == "" {
						victim = names[write.Forwarder]
						fault(w, victim)
					}
					return simnet.Fate{}
				})
				frame := noise(1, mib)
				if took := takes(func() { w.save(w.a, "frame", frame) }); took < 50*time.Millisecond || took > 120*time.Millisecond {
					t.Errorf("the save that met the fault took %v", took)
				}
				for i := range 20 {
					w.within(20*time.Millisecond, func() { w.save(w.a, fmt.Sprint(i), frame) })
				}
				w.Net.Heal()
				w.Net.Resume(victim)
				w.holds(w.b, "frame", frame)
				w.tidy()
			})
		})
	}
}

// The forwarder takes 170 ms to pass a write on, where 90 ms of silence would have it given up.
func TestAForwarderOnABusyLinkIsNotGivenUp(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		for _, store := range w.Stores {
			w.Net.Throttle(store.Name, 12*mib)
		}
		w.Net.Throttle("a", 1000*mib) // What the client sends then passes only its own link.
		sent, frame := w.countBulk(nil), noise(1, mib)
		w.save(w.a, "frame", frame)
		time.Sleep(time.Second)
		w.equal("bytes sent", sent.Load(), len(frame))
		w.holds(w.b, "frame", frame)
	})
}

// The store answers pings and its own writes at once, and is never slow enough to be given up.
func TestASlowForwarderIsUsedOnce(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Forward.ID && call.To == w.Stores[0].Name {
				return delayed(50 * time.Millisecond)
			}
			return simnet.Fate{}
		})
		slow, frame := 0, noise(1, mib/2)
		for i := range 60 {
			if takes(func() { w.save(w.a, fmt.Sprint(i), frame) }) > 20*time.Millisecond {
				slow++
			}
		}
		w.equal("slow saves", slow, 1)
	})
}

// A store that runs in fits gives its answers just before it stops again.
func TestALateAnswerDoesNotMakeAStoreTheForwarder(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		names, frame := w.storeNames(), noise(1, mib)
		var victim string
		intercept(w, wire.Write, func(write *pb.WriteRequest, call simnet.Call) simnet.Fate {
			if victim != "" || call.To == names[write.Forwarder] {
				return simnet.Fate{}
			}
			victim = call.To
			return delayed(80 * time.Millisecond)
		})
		w.save(w.a, "first", frame)
		time.Sleep(90 * time.Millisecond)
		w.Net.Pause(victim)
		defer w.Net.Resume(victim)
		w.within(20*time.Millisecond, func() { w.save(w.a, "second", frame) })
	})
}

func TestSlowDisksAreNotTakenForASlowLink(t *testing.T) {
	var slow atomic.Bool
	syncing := func(server *sim.Server) {
		if slow.Load() && strings.HasPrefix(server.Name, "store") {
			time.Sleep(8 * time.Millisecond) // A store holds no mutex while it syncs a segment.
		}
	}
	runWith(t, sim.Options{Stores: 3, Syncing: syncing}, func(w *world) {
		slow.Store(true)
		w.save(w.a, "first", noise(1, mib/2))
		slow.Store(false)
		time.Sleep(100 * time.Millisecond)
		sent := w.countBulk(func(simnet.Call) simnet.Fate { return simnet.Fate{} })
		w.save(w.a, "second", noise(1, mib/2))
		time.Sleep(100 * time.Millisecond)
		w.equal("copies that the client has sent", sent.Load()/(mib/2), 3)
	})
}

func TestAClientSendsEveryCopyWhileNoStoreCanReachAnother(t *testing.T) {
	runWith(t, oneGroup, func(w *world) {
		for _, from := range w.Stores {
			for _, to := range w.Stores {
				w.Net.Cut(from.Name, to.Name)
			}
		}
		frame := noise(1, mib)
		w.within(500*time.Millisecond, func() {
			for i := range 20 {
				w.save(w.a, fmt.Sprint(i), frame)
			}
		})
		w.tidy()
	})
}
