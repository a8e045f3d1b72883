package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// ledger is a machine that keeps every command, under its place in the order.
type ledger struct {
	group    realm.Shard
	count    uint64
	loads    int
	outdated bool   // It does not know the command "new".
	quirk    string // It stores this in place of the command "odd".
}

func (l *ledger) Load(state pebble.Reader) error {
	commands, err := l.read(state)
	l.count = uint64(len(commands))
	l.loads++
	return err
}

func (l *ledger) read(state pebble.Reader) (commands []string, err error) {
	it, err := state.NewIter(&pebble.IterOptions{LowerBound: Prefix(l.group), UpperBound: span(l.group).End})
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid(); it.Next() {
		commands = append(commands, string(it.Value()))
	}
	return commands, it.Close()
}

func (l *ledger) Apply(state *kv.State, _ uint64, command []byte) any {
	if l.outdated && string(command) == "new" {
		return level.Unknown("a command")
	}
	if l.quirk != "" && string(command) == "odd" {
		command = []byte(l.quirk)
	}
	kv.Set(state, binary.BigEndian.AppendUint64(Prefix(l.group), l.count), command)
	l.count++
	return l.count
}

func (*ledger) Skip(*kv.State, uint64, []byte) {}

func (*ledger) Schema() kv.Schema { return nil }

// node is one life of a member.
type node struct {
	*Host
	ledgers []*ledger
	halt    func()
	ended   chan struct{}
	err     error // Run's.
}

// cluster runs members in a bubble. It checks throughout that no two runs lead
// in one term.
type cluster struct {
	t      *testing.T
	net    *simnet.Net
	client *wire.Node
	names  []string
	seats  int // The nodes after so many are spares.
	groups int
	disks  []*vfs.MemFS
	adjust func(m int, config *Config)

	keepLogBytes, archiveBytes uint64
	// Unless this is set, the first member starts with a request to found every time. The other guards must then hold alone.
	noRequests bool

	mu        sync.Mutex
	nodes     []*node // Nil while down.
	leaders   map[[2]uint64]*Host
	confirmed []map[uint64]string // By group and place.
}

func bubble(t *testing.T, members, groups int, test func(*cluster)) {
	t.Helper()
	seededBubble(t, 1, members, groups, test)
}

func seededBubble(t *testing.T, seed uint64, members, groups int, test func(*cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, net: simnet.New(seed), seats: members, groups: groups, nodes: make([]*node, members), leaders: map[[2]uint64]*Host{}}
		c.net.SetConditions(simnet.Conditions{Delay: 200 * time.Microsecond, Jitter: 300 * time.Microsecond})
		c.client = wire.NewNode(c.net.Node("client"))
		for m := range members {
			c.names, c.disks = append(c.names, string(rune('A'+m))), append(c.disks, vfs.NewCrashableMem())
			c.net.Node(c.names[m])
		}
		for range groups {
			c.confirmed = append(c.confirmed, map[uint64]string{})
		}
		defer c.net.Close()
		defer func() { c.crash(c.all()...) }()
		test(c)
	})
}

func (c *cluster) all() (members []int) {
	for m := range c.names {
		members = append(members, m)
	}
	return members
}

func (c *cluster) node(m int) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[m]
}

const maxGroups = 16

func founding(t testing.TB, groups int, names ...string) *pb.Cluster {
	t.Helper()
	first, err := roster.Found(names, groups-1, len(names))
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func requestFounding(t testing.TB, files vfs.FS, dir string) {
	t.Helper()
	if err := RequestFounding(files, dir); err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) config(m int) (Config, []*ledger) {
	log := slog.New(slog.DiscardHandler)
	if os.Getenv("REALMFS_TEST_LOG") != "" {
		log = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", c.names[m])
	}
	config := Config{
		Node: wire.NewNode(c.net.Node(c.names[m])), FS: c.disks[m], Dir: "/data/meta",
		Self: c.names[m], Founding: founding(c.t, c.groups, c.names[:c.seats]...), Log: log, ReplaceAfter: 5 * time.Minute,
		Contacts: c.names[:c.seats], KeepLogBytes: cmp.Or(c.keepLogBytes, 2<<10), archiveBytes: c.archiveBytes, tableBytes: 1 << 10,
	}
	if m >= c.seats {
		config.Founding = nil
	}
	var ledgers []*ledger
	for g := range maxGroups {
		ledgers = append(ledgers, &ledger{group: realm.Shard(g)})
	}
	config.Machine = func(g *Group) Machine {
		g.OnLead(func(ctx context.Context, term uint64) { c.noteLeader(g.host, g.id, term); <-ctx.Done() })
		return ledgers[g.id]
	}
	if c.adjust != nil {
		c.adjust(m, &config)
	}
	return config, ledgers
}

func (c *cluster) start(members ...int) {
	c.t.Helper()
	for _, m := range members {
		config, ledgers := c.config(m)
		if m == 0 && !c.noRequests {
			requestFounding(c.t, c.disks[m], config.Dir)
		}
		h, err := Open(config)
		if err != nil {
			c.t.Fatalf("starting %s: %v", c.names[m], err)
		}
		stopListening, err := config.Node.Listen(config.Self)
		if err != nil {
			c.t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(context.Background())
		n := &node{Host: h, ledgers: ledgers, ended: make(chan struct{})}
		n.halt = func() { cancel(); <-n.ended; stopListening(); _ = h.Close() }
		go func() { n.err = h.Run(ctx); close(n.ended) }()
		c.mu.Lock()
		c.nodes[m] = n
		c.mu.Unlock()
	}
}

func (c *cluster) noteLeader(h *Host, group realm.Shard, term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := [2]uint64{uint64(group), term}
	if other := c.leaders[key]; other != nil {
		c.t.Errorf("%s and %s both lead group %d in term %d", other.config.Self, h.config.Self, group, term)
	}
	c.leaders[key] = h
}

// copyDisk returns what a power cut would leave of a member's disk.
func (c *cluster) copyDisk(m int) *vfs.MemFS { return c.disks[m].CrashClone(vfs.CrashCloneCfg{}) }

// crash cuts the power of some members at once.
func (c *cluster) crash(members ...int) {
	for _, m := range members {
		c.net.Kill(c.names[m], simnet.Silent)
	}
	var dead []*node
	for _, m := range members {
		c.mu.Lock()
		dead, c.nodes[m] = append(dead, c.nodes[m]), nil
		c.mu.Unlock()
		c.disks[m] = c.copyDisk(m)
	}
	for _, n := range dead {
		if n != nil {
			n.halt()
		}
	}
}

// replaceDisk restarts a member on another disk, or on an empty one.
func (c *cluster) replaceDisk(m int, disk *vfs.MemFS) {
	c.t.Helper()
	c.crash(m)
	if c.disks[m] = disk; disk == nil {
		c.disks[m] = vfs.NewCrashableMem()
	}
	c.start(m)
}

func (c *cluster) cut(side, other []int) {
	for _, a := range side {
		for _, b := range other {
			c.net.Partition(c.names[a:a+1], c.names[b:b+1])
		}
	}
}

func (c *cluster) status(m int) *pb.MetaStatus {
	c.t.Helper()
	n := c.node(m)
	status, err := n.Status(context.Background(), nil)
	if err != nil {
		<-n.ended
		c.t.Fatalf("%s has stopped: %v", c.names[m], n.err)
	}
	return status
}

func (c *cluster) await(what string, done func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !done() {
		if time.Since(start) > time.Minute {
			for m := range c.names {
				if c.node(m) != nil {
					c.t.Log(c.status(m))
				}
			}
			c.t.Fatalf("waited a minute for %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(start)
}

// awaitHealthy waits until the members have recovered and know all leaders.
func (c *cluster) awaitHealthy(members ...int) time.Duration {
	c.t.Helper()
	return c.await("recovery", func() bool {
		return !slices.ContainsFunc(members, func(m int) bool {
			status := c.status(m)
			return status.Recovering || slices.ContainsFunc(status.Groups, func(g *pb.MetaStatus_Group) bool { return g.Awaits != "" })
		})
	})
}

func (c *cluster) up() time.Duration {
	c.t.Helper()
	c.start(c.all()...)
	return c.awaitHealthy(c.all()...)
}

// try proposes a command at one member, and records a success.
func (c *cluster) try(m, group int, command string, patience time.Duration) error {
	n := c.node(m)
	if n == nil {
		return errors.New("down")
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	g := n.Group(realm.Shard(group))
	if g == nil {
		return errors.New("no such group")
	}
	place, err := g.Propose(ctx, []byte(command))
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if other, taken := c.confirmed[group][place.(uint64)]; taken {
		c.t.Errorf("%.20q and %.20q were both confirmed in place %d of group %d", other, command, place, group)
	}
	c.confirmed[group][place.(uint64)] = command
	return nil
}

// commit has whoever leads commit a command, and returns who did.
func (c *cluster) commit(group int, command string) (leader int) {
	c.t.Helper()
	c.await("a commit", func() bool {
		leader = slices.IndexFunc(c.all(), func(m int) bool { return c.try(m, group, command, 200*time.Millisecond) == nil })
		return leader >= 0
	})
	return leader
}

func (c *cluster) fill(group, commands, size int) {
	c.t.Helper()
	for i := range commands {
		c.commit(group, fmt.Sprintf("%-*d", size, i))
	}
}

func (c *cluster) commands(m, group int) (commands []string) {
	c.t.Helper()
	n := c.node(m)
	n.Group(realm.Shard(group)).View(func(state pebble.Reader) {
		var err error
		if commands, err = n.ledgers[group].read(state); err != nil || uint64(len(commands)) != n.ledgers[group].count {
			c.t.Errorf("%s counts %d commands, and its state holds %d (%v)", c.names[m], n.ledgers[group].count, len(commands), err)
		}
	})
	return commands
}

// verify checks that the members come to agree, on all that was confirmed.
func (c *cluster) verify(members ...int) {
	c.t.Helper()
	c.awaitHealthy(members...)
	for group := range c.groups {
		leader := c.commit(group, "the end")
		var commands []string
		c.await("agreement", func() bool {
			commands = c.commands(leader, group)
			return !slices.ContainsFunc(members, func(m int) bool { return !slices.Equal(c.commands(m, group), commands) })
		})
		for place, command := range c.confirmed[group] {
			if place > uint64(len(commands)) || commands[place-1] != command {
				c.t.Fatalf("%.20q was confirmed in place %d of group %d, and is lost", command, place, group)
			}
		}
	}
}
