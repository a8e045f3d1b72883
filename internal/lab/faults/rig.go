package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/longlink"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// rig is one cluster, and the means to hurt it.
type rig struct {
	*local.Cluster
	config   Config
	recorder *history.Recorder
	network  *network
	disks    *disks
	early    atomic.Bool // A mount that starts now does not wait for the servers.
	auditing atomic.Bool // The load has stopped.
	played   []string    // The rounds so far. Only playRounds writes it.
	emptied  bool
	backup   backedUp // Zero without one. Only a round writes it.

	link        *longlink.Link // Nil without a site.
	cacheFaults atomic.Int64

	mu     sync.Mutex
	faults int
	busy   map[local.Node]bool // A fault is using it.
	// rotten holds the nodes whose disks are corrupt, with the function that
	// ends that fault. They stay busy until the end of the round.
	rotten map[local.Node]func()
	// starved holds the nodes whose disks have been full since they started.
	starved  map[local.Node]bool
	saved    map[local.Kind]local.Node // Whose disk was copied last.
	joined   map[local.Node]bool       // Metas that have taken a founder's address.
	upgraded map[local.Node]bool       // Those that no longer start with Config.OldRelease.
	broken   error                     // Of the rig itself: the run proves nothing.
}

func newRig(config Config) (*rig, error) {
	if _, err := os.Stat(config.Dir); err == nil {
		return nil, fmt.Errorf("%s exists: remove it, or choose another directory", config.Dir)
	}
	r := &rig{
		config: config, busy: map[local.Node]bool{}, starved: map[local.Node]bool{},
		rotten: map[local.Node]func(){}, saved: map[local.Kind]local.Node{}, joined: map[local.Node]bool{},
		upgraded: map[local.Node]bool{},
	}
	if err := enterNamespace(); err != nil {
		return nil, err
	}
	if err := dropOthersMounts(); err != nil {
		return nil, err
	}
	options := local.Options{Dir: config.Dir, Metas: config.Metas, Mounts: mounts, TLS: config.TLS, Prepare: r.prepare}
	if config.Metas > 5 {
		options.Seats = 3 // Some rounds need several crews.
	}
	if config.Harsh && config.Operator && config.TLS {
		options.Mounts++
	}
	if config.Site {
		options.Caches = siteCaches
	}
	var err error
	if r.Cluster, err = local.Prepare(options); err != nil {
		return nil, err
	}
	if config.Operator && config.TLS {
		if err := r.limitMounts(); err != nil {
			return nil, err
		}
	}
	r.network, r.disks = newNetwork(r.Cluster), &disks{cluster: r.Cluster, dir: filepath.Join(r.Dir, "disk"), storeSize: int64(config.StoreDisk) << 20}
	if err := errors.Join(os.Mkdir(r.disks.dir, 0o755), os.Mkdir(filepath.Dir(r.record("")), 0o755)); err != nil {
		return nil, err
	}
	r.recorder, err = history.Create(r.record("faults"), false)
	return r, err
}

func (r *rig) record(name string) string { return filepath.Join(r.Dir, "record", name+".jsonl") }

func (r *rig) prepare(node local.Node, cmd *exec.Cmd) {
	r.setStarved(node, false)
	cmd.SysProcAttr.Credential = &syscall.Credential{Gid: groupOf(node)}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.upgraded[node] {
		cmd.Path = cmp.Or(r.config.OldRelease, cmd.Path)
	}
	if r.joined[node] {
		cmd.Args = append(cmd.Args, "--join")
	}
	if node.Kind == local.Mount {
		cmd.Args = append(cmd.Args, "--cache", "16MiB") // So that reading again reaches the stores.
		cmd.Args = append(cmd.Args, r.cacheFlags(node)...)
		cmd.Args = append(cmd.Args, "--read-leases", "--no-read-leases="+strconv.FormatBool(r.config.NoReadLeases))
		r.keepAtHome(node, cmd)
		if r.config.Operator && r.config.TLS {
			cmd.Args = append(cmd.Args, "--credential", r.credentialFile(node.String()))
		}
		if r.early.Load() {
			cmd.Args = append(cmd.Args, "--keep-trying", "--connect-timeout", "1s")
		}
		if r.config.Untraced && node.Index == untracedMount {
			caller.Untrace(cmd)
		}
	}
}

func (r *rig) setStarved(node local.Node, starved bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.starved[node] = starved
}

func (r *rig) start(ctx context.Context) error {
	if r.config.Tasks {
		r.must(r.disks.share())
	}
	if r.config.Site {
		r.must(r.startLink())
	}
	r.each(r.Nodes(local.Meta, local.Store), r.disks.create)
	if err := errors.Join(r.failure(), r.network.apply()); err != nil {
		return err
	}
	if err := r.Up(ctx); err != nil {
		return err
	}
	if !r.heal(ctx) {
		return errors.New("the new cluster did not become healthy")
	}
	if r.config.Erasure {
		return r.command(ctx, "erasure", "enable", "--after", "1s")
	}
	return nil
}

func (r *rig) stop() error {
	err := r.Down()
	if r.link != nil {
		err = errors.Join(err, r.link.Close())
	}
	for _, node := range r.Cluster.Nodes() {
		if log, _ := os.ReadFile(r.LogPath(node)); bytes.Contains(log, []byte("WARNING: DATA RACE")) {
			r.alarm(crash, "%s shows a data race", r.LogPath(node))
		}
		if node.Kind == local.Meta || node.Kind == local.Store {
			err = errors.Join(err, r.disks.unmount(node))
		}
	}
	return errors.Join(err, r.recorder.Close())
}

func (r *rig) say(format string, args ...any) {
	fmt.Fprintf(r.config.Progress, "%s seed %d: %s\n", time.Now().UTC().Format(time.TimeOnly), r.config.Seed, fmt.Sprintf(format, args...))
}

func (r *rig) alarm(promise, format string, args ...any) {
	now, text := r.recorder.Now(), fmt.Sprintf(format, args...)
	r.recorder.Add(&history.Event{Kind: history.Alarm, Name: promise, Start: now, End: now, Data: text})
	r.say("VIOLATION of %s: %s", promise, text)
}

// must notes a failure of the rig itself, which ends the run after this round.
func (r *rig) must(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.broken = errors.Join(r.broken, err)
}

func (r *rig) failure() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.broken
}

func (r *rig) each(nodes []local.Node, do func(local.Node) error) {
	var running sync.WaitGroup
	for _, node := range nodes {
		running.Go(func() { r.must(do(node)) })
	}
	running.Wait()
}

// begin records a fault, and returns the function that records its end.
func (r *rig) begin(name, detail string, nodes ...local.Node) (end func()) {
	r.mu.Lock()
	r.faults++
	e := &history.Event{Kind: history.Fault, Who: "faults", N: r.faults, Name: name, Detail: detail, Start: r.recorder.Now()}
	r.mu.Unlock()
	for _, node := range nodes {
		e.Nodes = append(e.Nodes, node.String())
	}
	r.recorder.Add(e)
	return func() {
		e.End = r.recorder.Now()
		r.recorder.Add(e)
	}
}

// Kill also records, for a mount, the moments in which the kernel may answer EIO for it.
func (r *rig) Kill(node local.Node) error {
	alive, start := r.running(node), r.recorder.Now()
	err := r.Cluster.Kill(node)
	if node.Kind == local.Mount && alive {
		r.recorder.Add(&history.Event{Kind: history.Death, Mount: node.String(), Start: start, End: r.recorder.Now()})
	}
	return err
}

// claim takes the first of the nodes that no fault is using.
func (r *rig) claim(nodes []local.Node) (local.Node, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range nodes {
		if !r.busy[node] {
			r.busy[node] = true
			return node, true
		}
	}
	return local.Node{}, false
}

func (r *rig) release(node local.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy[node] = r.rotten[node] != nil
}

func (r *rig) running(node local.Node) bool {
	pid, _ := r.Process(node)
	return pid != 0
}

// revive starts a node. A mount may give up while the servers are away.
func (r *rig) revive(ctx context.Context, node local.Node) {
	r.must(r.Start(node))
	if node.Kind != local.Mount {
		return
	}
	r.await(ctx, recovery, healLimit, func(ctx context.Context) error {
		r.must(r.Start(node))
		return r.AwaitMount(ctx, node.Index)
	})
}

// noticeCrash restarts a node that has stopped. Only a corrupt disk excuses that,
// or a full one of which the node complained with its last words.
func (r *rig) noticeCrash(ctx context.Context, node local.Node) {
	if r.running(node) || ctx.Err() != nil {
		return
	}
	r.mu.Lock()
	excused := r.rotten[node] != nil || r.starved[node] && strings.Contains(r.LogTail(node, 1), syscall.ENOSPC.Error())
	r.mu.Unlock()
	if !excused {
		log, _ := os.ReadFile(r.LogPath(node))
		why := r.LogTail(node, 3)
		if at := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: "))); at >= 0 {
			why += "\nIts last panic:" + string(log[at:min(len(log), at+1200)])
		}
		r.alarm(crash, "%s has stopped by itself. Its log ends:\n%s", node, why)
	}
	r.revive(ctx, node)
}

func (r *rig) noticeCrashes(ctx context.Context) {
	r.each(r.Nodes(), func(node local.Node) error { r.noticeCrash(ctx, node); return nil })
}

// await raises an alarm unless check succeeds before the limit is over. With no
// limit, it has one try.
func (r *rig) await(ctx context.Context, promise string, limit time.Duration, check func(context.Context) error) bool {
	for deadline := time.Now().Add(limit); ; sleep(ctx, 300*time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, healLimit)
		err := check(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		if time.Now().After(deadline) {
			r.alarm(promise, "after %v: %v", limit, err)
			return false
		}
	}
}

// heal waits until the cluster is healthy. No fault may be in progress.
func (r *rig) heal(ctx context.Context) bool {
	crashes := map[local.Node]int{}
	return r.await(ctx, recovery, healLimit, func(ctx context.Context) error {
		for _, node := range r.Nodes() {
			if !r.running(node) && crashes[node] < 5 {
				crashes[node]++
				r.noticeCrash(ctx, node)
			}
		}
		status, err := r.Status(ctx)
		if err == nil && !status.Healthy {
			err = fmt.Errorf("not healthy: %s", strings.Join(status.Problems, "; "))
		}
		return err
	})
}

func (r *rig) fsck(ctx context.Context) error {
	network, err := r.Network()
	if err != nil {
		return err
	}
	defer network.Close()
	report, err := admin.Fsck(ctx, network, r.MetaAddresses(), admin.FsckOptions{})
	if err == nil && !report.Clean {
		err = fmt.Errorf("fsck: %s", strings.Join(report.Problems[:min(5, len(report.Problems))], "; "))
	}
	return err
}

func (r *rig) empty(ctx context.Context) error {
	status, err := r.Status(ctx)
	if err != nil {
		return err
	}
	return r.holdsOnly(ctx, status, 0)
}

// holdsOnly passes if all that was deleted has been freed, but for so many bytes.
func (r *rig) holdsOnly(ctx context.Context, status *admin.Report, bytes uint64) error {
	switch {
	case !status.Healthy:
		return fmt.Errorf("not healthy: %s", strings.Join(status.Problems, "; "))
	case status.Pins != 0:
		return errors.Join(fmt.Errorf("no task is left, yet status shows %d pins", status.Pins), r.breakAbandonedPins(ctx))
	case status.StoredBytes != bytes || status.TrimBacklog != 0 || *status.Snapshots != 0:
		return fmt.Errorf("everything is deleted, yet status shows %d bytes, %d snapshots and a backlog of %d",
			status.StoredBytes, *status.Snapshots, status.TrimBacklog)
	}
	return nil
}

// breakAbandonedPins spares the hour for which the pins of a killed mount stay. All others must go by themselves.
func (r *rig) breakAbandonedPins(ctx context.Context) error {
	network, err := r.Network()
	if err != nil {
		return err
	}
	defer network.Close()
	pins, err := admin.Pins(ctx, network, r.MetaAddresses())
	for _, pin := range pins {
		if err == nil && pin.Fenced > 0 {
			_, err = admin.BreakPin(ctx, network, r.MetaAddresses(), pin.Sequence)
		}
	}
	return err
}

// leader returns the meta that leads a Raft group, if that is known at once.
func (r *rig) leader(ctx context.Context, group int) (local.Node, bool) {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	network, err := r.Network()
	if err != nil {
		r.must(err)
		return local.Node{}, false
	}
	defer network.Close()
	asker := wire.NewNode(network)
	found := make(chan local.Node, len(r.MetaAddresses()))
	r.each(r.Nodes(local.Meta), func(node local.Node) error {
		if _, err := wire.Leader.Call(ctx, asker, r.Address(node), &pb.Header{Shard: uint32(group)}); err == nil {
			found <- node
			cancel()
		}
		return nil
	})
	close(found)
	node, ok := <-found
	return node, ok
}
