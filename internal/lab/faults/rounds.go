package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// calm outlasts the time for which the judge lets the last round's faults settle.
const calm = 11 * time.Second

// round is some faults, after which the cluster has to become healthy.
type round struct {
	name   string
	share  int           // How many cards it has in the deck.
	length time.Duration // About.
	play   func(*play)
}

func rounds() []round {
	return []round{
		{"storm", 11, 10 * time.Second, (*play).storm},
		{"blackout", 2, 4 * time.Second, (*play).blackout},
		{"hard-case", 2, 10 * time.Second, (*play).hardCase},
		{"flapping", 1, 10 * time.Second, (*play).flapping},
		{"full", 1, 8 * time.Second, (*play).full},
		{"clients", 2, 55 * time.Second, (*play).clients},
		{"long-storm", 1, 45 * time.Second, (*play).longStorm},
		{"long-outage", 1, 75 * time.Second, (*play).longOutage},
	}
}

// Rounds names the kinds of round.
func Rounds() (names []string) {
	for _, r := range slices.Concat(rounds(), operatorRounds(), harshRounds(), namedRounds(), recoveryRounds(), repairRounds(), wideRounds(), upgradeRounds(), remountRounds()) {
		names = append(names, r.name)
	}
	return names
}

func deck(config Config) (cards []round, err error) {
	names, all := config.Rounds, rounds()
	if config.Operator || len(names) > 0 {
		all = append(all, operatorRounds()...)
	}
	if config.Harsh || len(names) > 0 {
		all = append(all, harshRounds()...)
	}
	if len(names) > 0 {
		all = append(all, namedRounds()...)
		all = append(all, recoveryRounds()...)
		all = append(all, repairRounds()...)
		all = append(all, wideRounds()...)
		all = slices.Concat(all, upgradeRounds(), remountRounds())
	}
	for _, name := range names {
		if !slices.Contains(Rounds(), name) {
			return nil, fmt.Errorf("there is no round %q, only %s", name, strings.Join(Rounds(), ", "))
		}
	}
	for _, r := range all {
		if len(names) == 0 || slices.Contains(names, r.name) {
			cards = append(cards, slices.Repeat([]round{r}, r.share)...)
		}
	}
	return cards, config.checkUpgrade()
}

// playRounds goes through shuffled decks, passing over rounds that no longer
// fit, until time is up. It reports whether the cluster has always recovered.
func (r *rig) playRounds(ctx context.Context) bool {
	cards, err := deck(r.config)
	r.must(err)
	random, end := rand.New(rand.NewPCG(r.config.Seed, 0)), time.Now().Add(r.config.Duration)
	if r.config.Duration == 0 && err == nil {
		return r.playEach(ctx, cards, random)
	}
	for played := true; played; {
		played = false
		for _, card := range shuffled(random, cards) {
			p := &play{rig: r, ctx: ctx, random: fork(random)}
			if time.Until(end) < card.length {
				continue
			}
			played = true
			if !r.playRound(card, p) {
				return false
			}
		}
	}
	return true
}

// playEach plays each of the named rounds once, in order.
func (r *rig) playEach(ctx context.Context, cards []round, random *rand.Rand) bool {
	for _, name := range r.config.Rounds {
		card := cards[slices.IndexFunc(cards, func(card round) bool { return card.name == name })]
		if !r.playRound(card, &play{rig: r, ctx: ctx, random: fork(random)}) {
			return false
		}
	}
	return true
}

// playRound reports whether the cluster has recovered from the round.
func (r *rig) playRound(card round, p *play) bool {
	began := time.Now()
	card.play(p)
	p.lanes.Wait()
	ended := time.Now()
	if p.ctx.Err() == nil { // A round that was cut short has tested nothing.
		r.played = append(r.played, card.name)
	}
	if r.failure() != nil || !r.heal(p.ctx) || !r.cleanse(p.ctx) {
		return false
	}
	r.say("%s for %.0f s, healthy %.0f s later; %d faults so far", card.name, ended.Sub(began).Seconds(), time.Since(ended).Seconds(), r.faults)
	return true
}

// cleanse has a store repair its corrupt data. Then it empties the corrupt
// disks, since rot that nobody has come upon would make the next loss a second.
func (r *rig) cleanse(ctx context.Context) bool {
	if len(r.rotten) == 0 {
		return true
	}
	for _, node := range slices.Collect(maps.Keys(r.rotten)) {
		if node.Kind == local.Store && !r.await(ctx, "P4", healLimit, func(ctx context.Context) error {
			for rotten := range r.rotten { // fsck makes a meta find its rot too.
				r.noticeCrash(ctx, rotten)
			}
			return r.fsck(ctx)
		}) {
			return false
		}
		r.rotten[node]()
		emptyDisk(blow{rig: r, ctx: ctx, node: node, role: string(node.Kind)})
		delete(r.rotten, node)
		r.release(node)
	}
	return r.heal(ctx)
}

func fork(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

// play is one round. Its lanes run side by side, each with its own random numbers.
type play struct {
	*rig
	ctx    context.Context
	random *rand.Rand
	lanes  sync.WaitGroup
}

func (p *play) lane(run func(*rand.Rand)) {
	random := fork(p.random)
	p.lanes.Go(func() { run(random) })
}

// strike afflicts one of the nodes, if any is free. Half the time it prefers a
// meta that leads.
func (p *play) strike(random *rand.Rand, nodes []local.Node, do fault) {
	b := blow{rig: p.rig, ctx: p.ctx, random: fork(random), role: string(nodes[0].Kind)}
	b.length = 100*time.Millisecond + time.Duration(b.random.Int64N(int64(pick(b.random, []time.Duration{time.Second, 3 * time.Second, 6 * time.Second}))))
	nodes = shuffled(b.random, slices.Clone(nodes))
	var leader local.Node
	if group := b.random.IntN(2 * (p.Layout.Shards + 1)); nodes[0].Kind == local.Meta && group <= p.Layout.Shards {
		if found, ok := p.leader(p.ctx, group); ok {
			leader, nodes = found, slices.Insert(nodes, 0, found)
		}
	}
	var ok bool
	if b.node, ok = p.claim(nodes); !ok {
		return
	}
	defer p.release(b.node)
	if b.node == leader {
		b.role = "leading meta"
	}
	p.noticeCrash(p.ctx, b.node)
	do(b)
}

// barrage starts one fault after another for a while, a mean gap apart.
func (p *play) barrage(length, gap time.Duration, nodes []local.Node, faults []fault) {
	p.lane(func(random *rand.Rand) {
		for end := time.Now().Add(length); ; {
			sleep(p.ctx, min(time.Until(end), time.Duration(random.Int64N(2*int64(gap)))))
			if p.ctx.Err() != nil || time.Now().After(end) {
				return
			}
			p.strike(random, nodes, pick(random, faults))
		}
	})
}

// once starts one fault, after a delay.
func (p *play) once(delay time.Duration, nodes []local.Node, faults []fault) {
	p.lane(func(random *rand.Rand) {
		sleep(p.ctx, delay)
		p.strike(random, nodes, pick(random, faults))
	})
}

func (p *play) hitServers(length time.Duration) {
	for _, kind := range []local.Kind{local.Meta, local.Store} {
		p.barrage(length, time.Second, p.Nodes(kind), serverFaults())
		if p.random.IntN(3) > 0 {
			p.once(time.Duration(p.random.Int64N(int64(length))), p.Nodes(kind), losses())
		}
	}
	p.barrage(length, 3*time.Second, p.Nodes(local.Store), serverFaults())
}

// storm overlaps short faults of all kinds.
func (p *play) storm() {
	const length = 8 * time.Second
	p.hitServers(length)
	p.barrage(length, time.Second, p.Nodes(local.Mount), mountFaults())
}

// longStorm has a mount fenced while the servers come and go.
func (p *play) longStorm() {
	const length = 40 * time.Second
	p.hitServers(length)
	p.once(0, p.Nodes(local.Mount), longMountFaults())
	p.barrage(length, 3*time.Second, p.Nodes(local.Mount), mountFaults())
}

// longOutage takes away one meta and one store. Work has to go on without them.
func (p *play) longOutage() {
	p.once(0, p.Nodes(local.Meta), longServerFaults(local.Meta))
	p.once(0, p.Nodes(local.Store), longServerFaults(local.Store))
}

// clients leaves the servers and one mount in peace. That mount must not notice.
func (p *play) clients() {
	victims := shuffled(p.random, p.Nodes(local.Mount))
	// Cutting one link would count as a fault of the server at its other end.
	faults := mountFaults()[:len(mountFaults())-1]
	p.barrage(calm+10*time.Second, time.Second, victims[:1], faults)
	p.once(calm+18*time.Second, victims[:1], []fault{nearlyTooLong})
	p.once(calm, victims[1:2], longMountFaults())
}

// flapping cuts one link between metas after another, too briefly for elections.
// So shards keep falling behind the timeline while they go on committing.
func (p *play) flapping() {
	metas := p.Nodes(local.Meta)
	defer p.begin("flapping links between the metas", "", metas...)()
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && p.ctx.Err() == nil; sleep(p.ctx, 250*time.Millisecond) {
		shuffled(p.random, metas)
		blow{rig: p.rig, ctx: p.ctx, length: 50 * time.Millisecond}.cut(links(metas[:1], metas[1:2]))
	}
}

// full fills the disks of all the stores.
func (p *play) full() {
	stores := p.Nodes(local.Store)
	defer p.begin(history.FullPrefix+" of every store", "", stores...)()
	p.each(stores, func(node local.Node) error { return p.disks.fill(node, 7*time.Second) })
	sleep(p.ctx, time.Second)
}

// blackout kills all of the servers at once, and mostly the mounts too.
func (p *play) blackout() {
	name, nodes, power := history.KillAll, p.Nodes(), p.random.IntN(3) > 0
	if power && p.random.IntN(2) == 0 {
		name, nodes = "power cut of every server", p.Nodes(local.Meta, local.Store)
	} else if power {
		name = history.PowerCutAll
	}
	defer p.begin(name, "", nodes...)()
	p.each(nodes, func(node local.Node) error {
		if err := p.Kill(node); err != nil || !power || node.Kind == local.Mount {
			return err
		}
		return p.disks.cutPower(node)
	})
	for _, node := range nodes {
		p.lane(func(random *rand.Rand) {
			sleep(p.ctx, time.Duration(random.Int64N(int64(2*time.Second))))
			p.revive(p.ctx, node)
		})
	}
	p.lanes.Wait()
}

// hardCase lets one server fall behind. Then a second forgets what the first
// has missed, just as all the others that know it are cut off and the first
// comes back. Those two must not take themselves for a majority.
func (p *play) hardCase() {
	for _, kind := range []local.Kind{local.Meta, local.Store} {
		p.lane(func(random *rand.Rand) {
			nodes := shuffled(random, p.Nodes(kind))
			behind, others := bothWays(nodes[:1], p.Nodes()), bothWays(nodes[2:], p.Nodes())
			b := blow{rig: p.rig, ctx: p.ctx, random: random, node: nodes[1]}
			disk, forget := "empty", p.disks.wipe
			if random.IntN(2) == 0 {
				disk, forget = "old", p.disks.restore
			}
			defer p.begin(fmt.Sprintf("%s disk of %s while the other holders are cut off", disk, kind), fmt.Sprint(nodes[0], " is behind, and ", nodes[1], " forgets"), nodes...)()
			if disk == "old" {
				b.saveDisk()
			}
			p.must(p.network.change(behind, nil))
			sleep(p.ctx, 4*time.Second)
			b.offline(forget, func(local.Node) error { return p.network.change(others, behind) })
			sleep(p.ctx, 6*time.Second)
			p.must(p.network.change(nil, others))
		})
	}
}
