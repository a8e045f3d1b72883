package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// nemesis starts faults that overlap freely, with one exception: it destroys
// the data of one meta and one store at a time, which is what P4 covers.
type nemesis struct {
	*farm
	backups map[*Server]*simdisk.Disk
	// A damaged flag is set from a destruction until the cluster says it is repaired.
	metaDamaged, storeDamaged atomic.Bool
	removing                  atomic.Bool
}

// fault is one fault under way.
type fault struct {
	*nemesis
	random *rand.Rand
	kind   string
}

// A fault returns when it is over.
type faultKind struct {
	name   string
	inject func(*fault, context.Context)
}

var clientFaults = []faultKind{
	{"pause a client", (*fault).pauseClient},
	{"cut off a client", (*fault).cutClient},
	{"crash a client", (*fault).crashClient},
	{"fence a client", (*fault).fenceClient},
}

var serverFaults = []faultKind{
	{"kill a server", (*fault).kill},
	{"cut a server's power", (*fault).cutPower},
	{"stop a server in a sync", (*fault).stopInSync},
	{"pause a server", (*fault).pauseServer},
	{"partition", (*fault).partition},
	{"cut all power", (*fault).blackout},
	{"bad network", (*fault).badNetwork},
	{"slow disk", (*fault).slowDown},
	{"full disks", (*fault).fill},
	{"empty disk", (*fault).emptyDisk},
	{"old disk", (*fault).oldDisk},
	{"destroy one of few copies", (*fault).hardCase},
	{"commit after a holder is gone", (*fault).lateCommit},
	{"corrupt bytes", (*fault).corrupt},
}

func newNemesis(f *farm) *nemesis { return &nemesis{farm: f, backups: map[*Server]*simdisk.Disk{}} }

// run draws from a few kinds for each seed, since a bug often needs the same two
// again and again, and none of some third.
func (n *nemesis) run(ctx context.Context) {
	all := slices.Clone(clientFaults)
	if !n.gentle {
		all = slices.Concat(all, serverFaults, serverFaults, []faultKind{{"lose a store until it is replaced", (*fault).loseStore}})
	}
	var kinds []faultKind
	for range 2 + n.random.IntN(6) {
		kinds = append(kinds, pick(n.random, all...))
	}
	if n.growing {
		kinds = append(kinds, growthFaults(n.random, len(kinds))...)
		n.metaDamaged.Store(n.hasty)
	}
	if n.reshelving {
		kinds = append(kinds, storeChanges(n.random, len(kinds))...)
	}
	if n.standingIn {
		kinds = append(kinds, returns(n.random, len(kinds))...)
	}
	if n.rebooting {
		kinds = append(kinds, absences(n.random, len(kinds))...)
	}
	for range 2 {
		n.stir()
		_ = wire.Sleep(ctx, 150*time.Millisecond)
	}
	for _, server := range n.Servers() {
		n.backups[server] = server.Disk().Copy()
	}

	var faults sync.WaitGroup
	for range 3 + n.random.IntN(7) {
		kind := pick(n.random, kinds...)
		f := &fault{nemesis: n, random: n.stream(), kind: kind.name}
		faults.Go(func() {
			f.midBurst(ctx)
			kind.inject(f, ctx)
		})
		_ = wire.Sleep(ctx, upTo(n.random, pick(n.random, 20*time.Millisecond, time.Second, 4*time.Second)))
	}
	faults.Wait()
	for _, server := range n.Servers() {
		server.Start()
	}
	n.stir()
	_ = wire.Sleep(ctx, time.Second)
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

func (f *fault) midBurst(ctx context.Context) {
	f.stir()
	_ = wire.Sleep(ctx, upTo(f.random, pick(f.random, 5*time.Millisecond, 40*time.Millisecond)))
}

// span is mostly short, and sometimes longer than it takes to fence a client.
func (f *fault) span() time.Duration {
	if f.random.IntN(20) == 0 {
		return wire.FenceAfter + upTo(f.random, 15*time.Second)
	}
	return upTo(f.random, pick(f.random, 50*time.Millisecond, time.Second, 3*time.Second, 8*time.Second))
}

// clientSpan is often just under or over the limit.
func (f *fault) clientSpan() time.Duration {
	return pick(f.random, f.span(), f.span(), 26*time.Second, 29*time.Second+upTo(f.random, 6*time.Second))
}

// last records a fault that is in place, and waits it out. The mounts in
// hindered may be kept by it from being heard, or from flushing. Servers that are
// down or full hinder nobody in this sense: the cluster knows, and must not fence.
func (f *fault) last(ctx context.Context, span time.Duration, target any, hindered ...*mount) {
	// A client may need a lost call's timeout to notice that the fault is over.
	const aftermath = 3 * time.Second
	f.note("FAULT %s: %v, for %v", f.kind, target, span)
	f.count("faults: "+f.kind, 1)
	for _, m := range hindered {
		m.hinder(span + aftermath)
	}
	_ = wire.Sleep(ctx, span)
	f.midBurst(ctx)
	f.note("FAULT OVER %s: %v", f.kind, target)
}

func (f *fault) someServer() *Server { return pick(f.random, pick(f.random, f.Metas, f.Stores)...) }
func (f *fault) someLoss() float64   { return pick(f.random, 1, 1, 0.5, 0.05) }

func (f *fault) kill(ctx context.Context) {
	server := f.someServer()
	server.Kill()
	f.last(ctx, f.span(), server.Name)
	server.Start()
}

func (f *fault) cutPower(ctx context.Context) {
	server := f.someServer()
	server.CutPower(f.someLoss())
	f.last(ctx, f.span(), server.Name)
	server.Start()
}

// stopInSync strikes when there is sure to be something unsynced. It strikes twice,
// so that the second time is often during the recovery from the first.
func (f *fault) stopInSync(ctx context.Context) {
	server := f.someServer()
	for range 2 {
		loss, power := f.someLoss(), f.random.IntN(3) > 0
		f.traps.Store(server, func() {
			if f.note("FAULT strikes %s, power %v", server.Name, power); power {
				server.CutPower(loss)
			} else {
				server.Kill()
			}
		})
		server.Start()
		f.last(ctx, f.span()/2, server.Name)
		f.traps.Delete(server)
	}
	server.Start()
}

func (f *fault) blackout(ctx context.Context) {
	servers := f.Servers()
	for _, server := range servers {
		server.CutPower(f.someLoss())
	}
	f.last(ctx, f.span(), "all")
	for _, i := range f.random.Perm(len(servers)) {
		servers[i].Start()
		_ = wire.Sleep(ctx, upTo(f.random, 300*time.Millisecond))
	}
}

func (f *fault) pauseServer(ctx context.Context) {
	server := f.someServer()
	f.Net.Pause(server.Name)
	f.last(ctx, f.span(), server.Name)
	f.Net.Resume(server.Name)
}

// partition sets a few servers, and perhaps a mount, apart from the other servers
// and perhaps from the mounts.
func (f *fault) partition(ctx context.Context) {
	side := []string{f.someServer().Name}
	for f.random.IntN(2) == 0 {
		side = append(side, pick(f.random, f.someServer().Name, pick(f.random, f.mounts...).name))
	}
	others := Names(f.Servers())
	if f.random.IntN(2) == 0 {
		for _, m := range f.mounts {
			others = append(others, m.name)
		}
	}
	others = slices.DeleteFunc(others, func(name string) bool { return slices.Contains(side, name) || f.random.IntN(8) == 0 })
	f.sever(ctx, f.someWay(), f.span(), side, others, f.mounts...)
}

func (f *fault) someWay() string { return pick(f.random, "<>", "<>", ">", "<") }

func (f *fault) sever(ctx context.Context, way string, span time.Duration, side, others []string, hindered ...*mount) {
	each := func(do func(from, to string)) {
		for _, a := range side {
			for _, b := range others {
				if strings.Contains(way, ">") {
					do(a, b)
				}
				if strings.Contains(way, "<") {
					do(b, a)
				}
			}
		}
	}
	each(f.Net.Cut)
	f.last(ctx, span, []any{side, way, others}, hindered...)
	each(f.Net.Mend)
}

func (f *fault) badNetwork(ctx context.Context) {
	bad := f.calm
	bad.Loss, bad.Duplicate = pick(f.random, 0, 0.02, 0.2), pick(f.random, 0, 0.3)
	bad.Late, bad.LateBy = pick(f.random, 0.02, 0.2), pick(f.random, 100*time.Millisecond, 3*time.Second, 40*time.Second)
	f.Net.SetConditions(bad)
	f.last(ctx, min(f.span(), 8*time.Second), bad, f.mounts...)
	f.Net.SetConditions(f.calm)
}

func (f *fault) slowDown(ctx context.Context) {
	server := f.someServer()
	f.slowDisk.Store(server)
	f.last(ctx, f.span(), server.Name, f.mounts...)
	f.slowDisk.Store(nil)
}

func (f *fault) fill(ctx context.Context) {
	stores := f.Stores[:1+f.random.IntN(len(f.Stores))]
	f.filled.Store(true)
	for _, store := range stores {
		store.Disk().SetCapacity(1)
	}
	f.last(ctx, f.span(), Names(stores))
	for _, store := range f.Stores {
		store.Disk().SetCapacity(DiskCapacity)
	}
}

// destroy damages a server's data, unless an earlier loss is still unrepaired.
func (f *fault) destroy(ctx context.Context, server *Server, damage func()) {
	f.destroyFor(ctx, server, f.span(), damage)
}

func (f *fault) destroyFor(ctx context.Context, server *Server, span time.Duration, damage func()) {
	damaged, repaired := &f.storeDamaged, f.storesSound
	if slices.Contains(f.Metas, server) {
		damaged, repaired = &f.metaDamaged, f.metasSound
	}
	if !damaged.CompareAndSwap(false, true) {
		return
	}
	damage()
	f.last(ctx, span, server.Name)
	server.Start()
	limited, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if Await(limited, repaired) == nil {
		damaged.Store(false)
	}
}

// metasSound has the metas read their files, since rot is not repaired before it is found.
func (f *fault) metasSound(ctx context.Context) error {
	for _, meta := range f.Metas {
		if meta.rotten.Load() {
			if _, err := replica.Scrub.Call(ctx, f.Router.Node, meta.Name, &pb.Empty{}); err != nil {
				return err
			}
		}
	}
	return f.MetasHealthy(ctx)
}

// storesSound reads every version, since rot is not repaired before it is found.
func (f *fault) storesSound(ctx context.Context) error {
	timeline, err := wire.TimelineStatus.Ask(ctx, f.Router, realm.Timeline, &pb.Empty{})
	for _, store := range present(timeline) {
		if err == nil {
			_, err = f.inventory(ctx, store, timeline.Map.Groups)
		}
	}
	if err != nil {
		return err
	}
	return f.StoresHealthy(ctx)
}

func (f *fault) emptyDisk(ctx context.Context) {
	server := f.someServer()
	f.destroy(ctx, server, func() { server.SwapDisk(simdisk.New(DiskCapacity)) })
}

func (f *fault) oldDisk(ctx context.Context) {
	server := f.someServer()
	backup := f.backups[server].Copy()
	if f.random.IntN(2) == 0 {
		backup = server.Disk().Copy()
		backup.SetCapacity(DiskCapacity)
		f.midBurst(ctx)
		_ = wire.Sleep(ctx, upTo(f.random, 2*time.Second))
	}
	f.destroy(ctx, server, func() { server.SwapDisk(backup) })
}

// hardCase lets some servers fall behind. Just as they return, another loses its
// disk, and the rest, who alone hold the latest, are cut off.
func (f *fault) hardCase(ctx context.Context) {
	peers := slices.Clone(pick(f.random, f.Metas, f.Stores))
	f.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	lagging := 1 + f.random.IntN(len(peers)-1)
	victim, behind, ahead := peers[0], Names(peers[1:1+lagging]), Names(peers[1+lagging:])
	everyone := Names(f.Servers())
	for _, m := range f.mounts {
		everyone = append(everyone, m.name)
	}
	f.stir()
	f.sever(ctx, "<>", upTo(f.random, 1500*time.Millisecond), behind, everyone, f.mounts...)
	var both sync.WaitGroup
	other := &fault{nemesis: f.nemesis, random: f.stream(), kind: "partition"}
	both.Go(func() {
		_ = wire.Sleep(ctx, upTo(other.random, 30*time.Millisecond)) // Perhaps the victim has just heard from them.
		other.sever(ctx, "<>", other.span(), ahead, everyone, f.mounts...)
	})
	f.destroy(ctx, victim, func() {
		victim.SwapDisk(pick(f.random, simdisk.New(DiskCapacity), f.backups[victim].Copy()))
		victim.Start()
	})
	both.Wait()
}

// lateCommit holds up commits whose versions only two stores have. One of those goes
// back to an old disk, and is repaired, which brings back nothing uncommitted. Then
// the commits arrive, and the other loses its disk before it can pass anything on.
func (f *fault) lateCommit(ctx context.Context) {
	gate := make(chan struct{})
	if !f.dataGate.CompareAndSwap(nil, &gate) {
		return
	}
	order := f.random.Perm(len(f.Stores))
	first, second, bystander := f.Stores[order[0]], f.Stores[order[1]], f.Stores[order[2]]
	var mounts []string
	for _, m := range f.mounts {
		mounts = append(mounts, m.name)
	}
	began, backup := time.Now(), first.Disk().Copy()
	backup.SetCapacity(DiskCapacity)
	f.Net.Partition([]string{bystander.Name}, mounts)
	for range 3 {
		f.stir()
		_ = wire.Sleep(ctx, 100*time.Millisecond)
	}
	f.destroyFor(ctx, first, 0, func() { first.SwapDisk(backup) })
	for _, m := range f.mounts {
		m.hinder(time.Since(began))
	}
	f.dataGate.Store(nil)
	var both sync.WaitGroup
	other := &fault{nemesis: f.nemesis, random: f.stream(), kind: "partition"}
	both.Go(func() {
		other.sever(ctx, "<>", time.Second, []string{second.Name}, []string{first.Name, bystander.Name}, f.mounts...)
		other.sever(ctx, "<>", 0, []string{bystander.Name}, mounts) // Only to mend it.
	})
	close(gate)
	_ = wire.Sleep(ctx, upTo(f.random, 500*time.Millisecond))
	f.destroy(ctx, second, func() { second.SwapDisk(simdisk.New(DiskCapacity)) })
	both.Wait()
}

// corrupt often restarts the server too, since much is read only at the start.
func (f *fault) corrupt(ctx context.Context) {
	server := pick(f.random, f.someServer(), pick(f.random, f.Stores...))
	f.destroy(ctx, server, func() {
		if f.random.IntN(2) == 0 {
			server.Kill()
		}
		for range 1 + f.random.IntN(8) {
			f.note("flipped a bit in %q", server.Corrupt(pick(f.random, "", "segments", ".log", ".sst")))
		}
	})
}

// loseStore ends at about the time when the store's groups get other members.
func (f *fault) loseStore(ctx context.Context) {
	f.keepAway(ctx, pick(f.random, f.Stores...), 59*time.Second, 4*time.Second)
}

// keepAway stops a store for the least time and up to some more, and follows its return with another fault.
func (f *fault) keepAway(ctx context.Context, store *Server, least, more time.Duration) {
	if f.random.IntN(2) == 0 {
		store.CutPower(f.someLoss())
	} else {
		f.Net.Pause(store.Name)
	}
	f.last(ctx, least+upTo(f.random, more), store.Name)
	f.Net.Resume(store.Name)
	store.Start()
	f.midBurst(ctx)
	next := pick(f.random, serverFaults...) // It meets the groups on their way back.
	f.kind = next.name
	next.inject(f, ctx)
}

func (f *fault) pauseClient(ctx context.Context) {
	m := pick(f.random, f.mounts...)
	f.Net.Pause(m.name)
	f.last(ctx, f.clientSpan(), m.name, m)
	f.Net.Resume(m.name)
}

func (f *fault) cutClient(ctx context.Context) {
	m := pick(f.random, f.mounts...)
	f.sever(ctx, f.someWay(), f.clientSpan(), []string{m.name}, Names(pick(f.random, f.Metas, f.Stores, f.Servers())), m)
}

// crashClient mostly has an operator end the session, which saves simulating 30 seconds.
func (f *fault) crashClient(ctx context.Context) {
	m := pick(f.random, f.mounts...)
	m.mu.Lock()
	victim := m.client
	m.client = nil
	m.mu.Unlock()
	if victim == nil {
		return
	}
	f.Crash(m.name, victim)
	f.last(ctx, f.span()/4, m.name)
	if f.random.IntN(3) > 0 {
		f.fence(ctx, victim.Session())
	}
	if restarted, err := f.Dial(ctx, m.name); err == nil { // Otherwise the trial has failed already.
		m.set(restarted)
	}
}

func (f *fault) fenceClient(ctx context.Context) {
	m := pick(f.random, f.mounts...)
	if victim, _ := m.state(); victim != nil {
		m.hinder(wire.FenceAfter)
		f.last(ctx, 0, m.name)
		f.fence(ctx, victim.Session())
	}
}

func (f *fault) fence(ctx context.Context, session uint64) {
	// It may have ended already.
	_, _ = wire.EndSession.Ask(ctx, f.Router, realm.Timeline, &pb.EndSessionRequest{Session: session, Reason: "by the operator"})
}
