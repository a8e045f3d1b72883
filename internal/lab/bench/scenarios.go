package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A scenario is a set of defaults and an order of phases.
type scenario struct {
	name, summary string
	headline      string
	traits        trait
	preset        func(*Config)
	play          func(*run, Config) error
}

type trait int

const (
	oneSaver   trait = 1 << iota // Only the first client saves.
	idleFirst                    // Measure an idle phase before any file is made.
	sequential                   // One operation runs at a time: see run.step.
	crowded                      // Only the bystanders play the main job.
)

func scenarios() []scenario {
	const save, snap = opSave, opSnapshot
	return []scenario{
		{"main", "the render farm: saves, asset reads, publishes, snapshots and reviews", save, 0, nil, steady},
		{"burst", "the main job with frames of 0.4 MB, real programs' writes, and a burst", save, 0, burstDefaults, steady},
		{"plain-burst", "the main job with frames of 0.4 MB in large writes, and a burst", save, 0, withBurst, steady},
		{"real-frames", "the main job with frames of 10 to 200 MB and real programs' writes", save, 0, realFrames, steady},
		{"tasks", "three render tasks on one client, each after a rest of --duration", opTask, sequential, taskDefaults(3, 1500*time.Millisecond), tasks},
		{"saves", "--count lone saves: 24 MiB as OpenEXR, 16 MiB in 4 KiB writes; ten times as many of 1 MiB by rename", save, sequential, quiet(10), loneSaves},
		{"stream", "a file of --count MiB is written, and read on another client", opRun, sequential, quiet(600), oneStream},
		{"texture", "--count tiles of a texture that is --duration old, cold and again; then all of it in small reads, and mapped", opRun, sequential, textureDefaults, texture},
		{"tar", "--count small files are unpacked, walked and read on another client, and removed", opRun, sequential, quiet(1500), untar},
		{"rsync", "rsync -a of --count small files", opRun, sequential, quiet(1500), rsync},
		{"listing", "ls -l of a directory of --count files, on another client", opRun, sequential, quiet(10_000), listing},
		{"small-files", "new 64 KiB files, saturated; server CPU per file", save, 0, smallFiles(32), steady},
		{"one-directory", "the same, all in one directory", save, 0, smallFiles(1), steady},
		{"directories", "new empty files, then new directories, saturated: the timeline's ceiling", opMkdir, 0, namesOnly, directories},
		{"large-frames", "new frames of 8 to 64 MiB, saturated; server CPU per GiB", save, 0, largeFrames, steady},
		{"memory", "each role's largest process, idle (start a fresh cluster) and then saturated", save, idleFirst, func(c *Config) { c.Saturate, c.Warmup = true, 0 }, steady},
		{"snapshot-latency", "snapshot requests, idle and under load", snap, 0, frequentSnapshots, snapshotLatency},
		{"hot-asset", "open and read one hot asset, beside the main job", opRead, 0, func(c *Config) { c.Assets, c.Reads = 1, 1000 }, steady},
		{"cold-read", "another client reads --count frames from a snapshot, in order", opSnapshotRead, oneSaver, quiet(500), coldRead},
		{"launch", "a render task on each client but the first, twice, each round after a rest of --duration", opTask, sequential, taskDefaults(2, 5*time.Second), launch},
		{"crowd", "the main job on two clients, while --count sessions (0: the other mounts) start a pinned task at once", save, crowded, crowdDefaults, pinnedCrowd},
		{"live-crowd", "the same with tasks that are not pinned", save, crowded, crowdDefaults, liveCrowd},
		{"churn", "saves with no snapshots, then with 30 made and deleted a second", save, 0, func(c *Config) { c.Snapshots = 30 }, churn},
		{"clone-storm", "overwrites of small files, then a snapshot and the first overwrites of --count", save, 0, stormDefaults, cloneStorm},
		{"many-snapshots", "1, a tenth of --count and --count live snapshots; a tenth on one directory", save, 0, counted(20000), manySnapshots},
		{"big-tree", "snapshot requests on ten files, then on --count", snap, 0, bigTreeDefaults, bigTree},
		{"paused-writer", "snapshots before and while a mount with unconfirmed writes is paused", snap, oneSaver, pausedDefaults, pausedWriter},
		{"trim", "saves while --count snapshots, each with as many clones, are deleted", save, 0, counted(1000), trim},
		{"tree-removal", "saves while a deep tree of --count files under snapshots is removed", save, 0, counted(100_000), treeRemoval},
		{"neighbour", "saves on a client, then while it streams a file of --count MiB", save, oneSaver, counted(8192), neighbour},
		{"store-killed", "saves before, while and after a store is dead", save, 0, peak, fault(aStore, kill)},
		{"store-paused", "the same with a store paused", save, 0, peak, fault(aStore, pause)},
		{"store-slowed", "the same with a store that runs 10 ms in every 100", save, 0, peak, fault(aStore, slow)},
		{"store-wiped", "the same with a store that loses its disk, beside --count frames, until it is repaired", save, 0, ballasted, storeWiped},
		{"leader-stopped", "the same with the leader of --group stopped in order", save, 0, peak, fault(theLeader, terminate)},
		{"leader-killed", "the same with the leader of --group killed", save, 0, peak, fault(theLeader, kill)},
		{"leader-paused", "the same with the leader of --group paused", save, 0, peak, fault(theLeader, pause)},
		{"hostile", "saves beside each flood from a hostile credential, which is then revoked (needs TLS)", save, 0, func(c *Config) { c.Duration = 15 * time.Second }, hostile},
		{"soak", "the main job for --count phases: do latency, memory and disk level off?", save, 0, func(c *Config) { c.Count, c.Duration = 10, 3*time.Minute }, soak},
		{"floor", "what a save's FUSE calls, round trips and fsyncs cost alone, then saves one by one", save, oneSaver, floorDefaults, floor},
	}
}

func find(name string) (scenario, error) {
	all := scenarios()
	if i := slices.IndexFunc(all, func(s scenario) bool { return s.name == name }); i >= 0 {
		return all[i], nil
	}
	return scenario{}, fmt.Errorf("there is no scenario %q; these exist:\n%s", name, Catalogue())
}

// Catalogue lists the scenarios, a line each.
func Catalogue() string {
	var lines []string
	for _, s := range scenarios() {
		lines = append(lines, fmt.Sprintf("  %-17s %s", s.name, s.summary))
	}
	return strings.Join(lines, "\n")
}

// Defaults returns a scenario's settings at full scale.
func Defaults(name string) (Config, error) {
	s, err := find(name)
	c := mainJob()
	if c.Scenario = name; s.preset != nil {
		s.preset(&c)
	}
	return c, err
}

// savesOnly turns off everything in the main job but the saves.
func (c Config) savesOnly() Config {
	c.Reads, c.Snapshots, c.Publishes = 0, 0, 0
	return c
}

// idle turns off all of the main job.
func (c Config) idle() Config {
	c.Rate, c.Saturate = 0, false
	return c.savesOnly()
}

func newFilesOnly(c *Config) {
	*c = c.savesOnly()
	c.Mix, c.Frames, c.Held, c.Assets, c.Warmup = Mix{wayNew: 1}, 0, 0, 0, 0
}

// realWrites leaves out the patches, since real programs call no fsync.
func realWrites(c *Config) { c.RealWrites, c.Mix[wayPatch], c.Held = true, 0, 0 }

func burstDefaults(c *Config) {
	realWrites(c)
	withBurst(c)
}

func withBurst(c *Config) {
	c.Size, c.Burst, c.Duration, c.Warmup = 400_000, 5, 10*time.Second, time.Second
}

func realFrames(c *Config) {
	realWrites(c)
	c.Size, c.MaxSize, c.AssetSize = 10e6, 200e6, mib
	c.Rate, c.Snapshots, c.Publishes, c.Retain, c.Review = 1, 0.5, 0.1, 4, 1
	c.Workers, c.Shots, c.Frames = 8, 4, 2
}

func smallFiles(shots int) func(*Config) {
	return func(c *Config) {
		newFilesOnly(c)
		c.Saturate, c.Size, c.Shots, c.Duration, c.Limit = true, 64<<10, shots, 10*time.Second, 4*gib
	}
}

func namesOnly(c *Config) {
	newFilesOnly(c)
	c.Shots, c.Duration = 32, 10*time.Second
}

func largeFrames(c *Config) {
	newFilesOnly(c)
	c.Saturate, c.Size, c.MaxSize, c.Chunk, c.Workers, c.Limit = true, 8*mib, 64*mib, mib, 16, 4*gib
}

func stormDefaults(c *Config) {
	newFilesOnly(c)
	c.Size, c.Count, c.Rate = countedSize, 2_000_000, 2000
}

func quiet(count int) func(*Config) {
	return func(c *Config) {
		newFilesOnly(c)
		c.Count = count
	}
}

func textureDefaults(c *Config) {
	quiet(usualTiles)(c)
	c.Duration = 1500 * time.Millisecond
}

func counted(count int) func(*Config) { return func(c *Config) { c.Count = count } }

// frequentSnapshots makes enough requests in a phase for a p99 to mean something.
func frequentSnapshots(c *Config) { c.Snapshots, c.Duration = 20, 20*time.Second }

// peak stays under the 30 seconds after which a silent node is given up.
func peak(c *Config) { c.Rate, c.Workers, c.Size, c.Duration = 700, 256, 256<<10, 15*time.Second }

func ballasted(c *Config) {
	peak(c)
	c.Count = 16_000
}

func pausedDefaults(c *Config) { c.Snapshots, c.Duration, c.Rounds = 30, 10*time.Second, 6 }

func bigTreeDefaults(c *Config) {
	newFilesOnly(c)
	c.Count, c.Rate, c.Duration, c.Rounds = 1_000_000, 50, 2*time.Second, 20
}

func steady(r *run, c Config) error {
	r.measure(c.Scenario, c)
	return nil
}

func snapshotLatency(r *run, c Config) error {
	alone := c.idle()
	alone.Snapshots = c.Snapshots
	r.measure("idle", alone)
	r.measure("loaded", c)
	return nil
}

func churn(r *run, c Config) error {
	if err := r.deleteAll(&r.retained, opUntimed); err != nil {
		return err
	}
	return r.inTurns(c, func(c Config) error {
		none := c
		none.Snapshots = 0
		r.baseline("no snapshots", none)
		r.measure("churn", c)
		return errors.Join(r.deleteAll(&r.retained, opUntimed), r.awaitTrim(r.result.Phases[0]))
	})
}

// directories compares a mkdir with the same work inside one shard.
func directories(r *run, c Config) error {
	var made atomic.Int64
	names := func(op string, add func(client FS, name string) error) stream {
		return stream{rate: math.Inf(1), workers: c.Workers, do: func(w *worker, i int) error {
			name := fmt.Sprint(r.shots[i%len(r.shots)].path, "/", op, made.Add(1))
			return w.timed(op, 0, func() error { return add(w.own(), name) })
		}}
	}
	r.measure("files", c.idle(), names(opCreate, func(client FS, name string) error {
		file, err := client.Open(name, os.O_RDONLY|os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		return file.Close()
	}))
	r.measure("directories", c.idle(), names(opMkdir, FS.Mkdir))
	listed := 0
	for _, s := range r.shots {
		entries, err := r.Clients[r.clients-1].List(s.path)
		if err != nil {
			return err
		}
		listed += len(entries)
	}
	if r.recorder.checked.Add(1); int64(listed) != made.Load() {
		r.recorder.note(fmt.Errorf("%w: %d names were made, and %d are listed", errWrong, made.Load(), listed))
	}
	return nil
}

func soak(r *run, c Config) error {
	for i := 1; i <= c.Count && r.ctx.Err() == nil; i++ {
		r.measure(fmt.Sprint("part ", i), c)
	}
	return nil
}

// coldRead is cold for the reader only: the stores' page cache is left alone.
func coldRead(r *run, c Config) error {
	tree, frames, err := r.newTree("sequence", max(c.Count, 1), c.Size)
	if err != nil {
		return err
	}
	s, err := r.worker(0).takeSnapshot(tree, &r.stock, opUntimed)
	if err != nil {
		return err
	}
	r.measure("cold read", c.idle(), stream{rate: math.Inf(1), workers: 1, count: len(frames), do: func(w *worker, i int) error {
		return w.read(r.Clients[r.clients-1], frames[i], s, opSnapshotRead)
	}})
	return nil
}

// manySnapshots keeps a stock of snapshots on the shots that are being saved into.
func manySnapshots(r *run, c Config) error {
	c.Retain = 0
	stock := func(name string, count int, shots []*shot) error {
		more := count - len(r.stock.snapshots)
		err := r.each(more, func(w *worker, i int) error {
			_, err := w.takeSnapshot(shots[i%len(shots)], &r.stock, opUntimed)
			return err
		})
		if err == nil {
			r.measure(fmt.Sprint(count, name), c).Figures = map[string]float64{LiveSnapshots: float64(count)}
		}
		return err
	}
	tenth := max(c.Count/10, 1)
	if err := errors.Join(r.deleteAll(&r.retained, opUntimed), stock(" snapshot", 1, r.shots), stock(" on one directory", tenth, r.shots[:1])); err != nil {
		return err
	}
	if err := errors.Join(r.deleteAll(&r.stock, opUntimed), r.awaitTrim(r.lastPhase())); err != nil {
		return err
	}
	err := errors.Join(stock(" spread out", tenth, r.shots), stock(" spread out", max(c.Count, 1), r.shots))
	if err = errors.Join(err, r.deleteAll(&r.stock, opUntimed), r.awaitTrim(r.lastPhase())); err != nil {
		return err
	}
	if _, err = r.worker(0).takeSnapshot(r.shots[0], &r.stock, opUntimed); err == nil {
		r.measure(Control, c)
	}
	return err
}

// LiveSnapshots is the figure that a plot of cost against snapshots looks for.
const LiveSnapshots = "live_snapshots"

// bigTree makes --rate requests a second. It reviews snapshots between the phases,
// since listing the big tree's directories is far more work than listing ten files.
func bigTree(r *run, c Config) error {
	small, _, err := r.newTree("small", 10, countedSize)
	if err != nil {
		return err
	}
	big, _, err := r.newBulkTree("big", c.Count, countedSize)
	if err != nil {
		return err
	}
	requests := func(name string, c Config, of *shot) error {
		r.measure(name, c.idle(), stream{rate: c.Rate, workers: c.Workers, do: func(w *worker, _ int) error {
			_, err := w.takeSnapshot(of, &r.retained, opSnapshot)
			for _, old := range r.retained.takeOver(c.Retain) {
				err = errors.Join(err, w.deleteSnapshot(old, opSnapshotDelete))
			}
			return err
		}})
		last := r.retained.takeOver(0)
		return r.each(len(last), func(w *worker, i int) error {
			r.recorder.note(w.review(last[i], opUntimed, opUntimed))
			return w.deleteSnapshot(last[i], opUntimed)
		})
	}
	return r.inTurns(c, func(c Config) error {
		return errors.Join(requests("ten files", c, small), requests(fmt.Sprint(c.Count, " files"), c, big), requests(Control, c, small))
	})
}

// trim's second phase lasts until the servers say that all is trimmed, if they can say.
func trim(r *run, c Config) error {
	tree, files, err := r.newBulkTree("trimmed", c.Count, countedSize)
	if err != nil {
		return err
	}
	err = r.inBulk(func(all bulk) (err error) {
		for round := 0; round < c.Count && err == nil; round++ {
			if _, err = r.worker(0).takeSnapshot(tree, &r.stock, opUntimed); err == nil {
				err = r.saveAll(all, files, wayOverwrite, countedSize)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	r.baseline("before", c)
	var took time.Duration
	phase := r.measure("trimming", c, once(func(*worker) error {
		start := time.Now()
		err := errors.Join(r.deleteAll(&r.stock, opSnapshotDelete+"/stock"), r.awaitTrim(r.lastPhase()))
		if took = time.Since(start); r.Status == nil {
			sleep(r.ctx, c.Duration-took)
		}
		return err
	}))
	if r.Status != nil {
		phase.Figures = map[string]float64{"clones_trimmed_per_second": float64(c.Count*c.Count) / took.Seconds()}
	}
	return nil
}

// awaitTrim waits until the backlog is under twice what it was at the end of a
// phase, since a load that overwrites never lets it reach nothing. Releases
// wait a few seconds for readers, which dominates the time at a small scale.
func (r *run) awaitTrim(like *Phase) error {
	usual := like.Status
	lowest, since := uint64(math.MaxUint64), time.Now()
	for usual != nil && sleep(r.ctx, 500*time.Millisecond) {
		status, err := r.Status(r.ctx)
		switch {
		case err != nil || status.TrimBacklog <= 2*usual.TrimBacklog:
			return err
		case status.TrimBacklog < lowest:
			lowest, since = status.TrimBacklog, time.Now()
		case time.Since(since) > stuckAfter:
			return fmt.Errorf("trimming does not keep up: the backlog stays above %d", lowest)
		}
	}
	return nil
}

func (r *run) lastPhase() *Phase { return r.result.Phases[len(r.result.Phases)-1] }

// treeRemoval removes the tree as rm -rf does, from a client that also saves.
func treeRemoval(r *run, c Config) error {
	tree, err := r.newShot("deep", 1+c.Count/25)
	if err != nil {
		return err
	}
	var last *snapshot
	err = r.inBulk(func(all bulk) (err error) {
		for round := 0; round < 4 && err == nil; round++ {
			if err = r.saveAll(all, addFiles(tree.folders, c.Count/4), wayNew, countedSize); err == nil {
				last, err = r.worker(0).takeSnapshot(tree, &r.stock, opUntimed)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	r.baseline("before", c)
	r.measure("removing", c, once(func(w *worker) error {
		for _, top := range tree.folders[1:min(3, len(tree.folders))] {
			if err := removeTree(timedUnlinks{w.own(), w}, top.path(), 1); err != nil {
				return err
			}
		}
		return nil
	}))
	return r.each(len(tree.folders), func(w *worker, _ int) error {
		r.recorder.note(w.review(last, opUntimed, opUntimed))
		return nil
	})
}

type timedUnlinks struct {
	FS
	by *worker
}

func (t timedUnlinks) Unlink(name string) error {
	return t.by.timed(opUnlink, 0, func() error { return t.FS.Unlink(name) })
}

func neighbour(r *run, c Config) error {
	name, buffer, pieces := r.root+"/cache", make([]byte, mib), make([]content, c.Count)
	r.baseline("alone", c)
	var err error
	r.measure("beside a stream", c, once(func(w *worker) error {
		var out File
		if out, err = w.own().Open(name, os.O_WRONLY|os.O_CREATE); err != nil {
			return nil
		}
		for i := 0; i < c.Count && err == nil && r.ctx.Err() == nil; i++ {
			pieces[i].size, pieces[i].key = mib, rand.Uint64()
			generate(buffer, pieces[i].key, 0)
			err = w.timed(opStream, mib, func() error {
				_, err := out.WriteAt(buffer, int64(i)*mib)
				return err
			})
		}
		err = errors.Join(err, out.Sync(), out.Close())
		return nil
	}))
	if err = errors.Join(err, r.ctx.Err()); err != nil {
		return err
	}
	in, err := r.Clients[r.clients-1].Open(name, os.O_RDONLY)
	if err != nil {
		return err
	}
	for i := 0; i < c.Count && err == nil; i++ {
		if _, err = in.ReadAt(buffer, int64(i)*mib); err == nil {
			r.recorder.checked.Add(1)
			r.recorder.note(judge(pieces[i:i+1], buffer, true))
		}
	}
	return errors.Join(err, in.Close())
}
