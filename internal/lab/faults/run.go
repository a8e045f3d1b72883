// Package faults tortures a cluster of real processes on this machine. It runs
// the load of package history/load through FUSE mounts, injects seeded faults
// meanwhile, and has package history judge the record.
//
// Each cluster lives in a network namespace of its own, where nftables cuts its
// links, and each server has an ext4 file system of its own on a loop device,
// which can be filled up or lose its unsynced writes. Those are
// in a mount namespace of the cluster's too. So this needs root.
//
// Faults stay within P4: between two times that the cluster is healthy, at most
// one meta and one store lose data that they had synced.
//
// A cluster's directory holds, beside what package local puts there:
//
//	record/*.jsonl    the load, the faults and the final audit
//	report.json
//	disk/             the servers' disk images, removed after a clean run
package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// Config describes a run.
type Config struct {
	Dir      string
	Seed     uint64
	Duration time.Duration // 0 plays each of Rounds once.
	Rounds   []string      // Which of Rounds to draw from; all by default.
	TLS      bool
	// NoReadLeases has the mounts work as they do by default.
	NoReadLeases bool
	// Untraced takes from one mount the right to look at its callers' system calls, as Yama does from a user's. It is off by
	// default, since a fence leaves such a mount stuck (journal/bug-untraced-mount-stays-stuck.md). Turn it on for rounds without fences.
	Untraced bool
	// Operator adds quotas and an operator's rounds, and with TLS lesser and revoked credentials.
	Operator bool
	// Harsh adds locks, partial faults, fences and drains of metas, and with Operator and TLS a render node.
	Harsh  bool
	Metas  int  // 0 means the default.
	Crowds bool // See load.Config.
	// Wide adds the workloads of load.Config.Wide, and the rules of history.Options.Roamers.
	Wide bool
	// Scenarios adds the workloads of load.Config.Scenarios.
	Scenarios bool
	// Tasks adds the workloads of load.Config.Tasks.
	Tasks bool
	// Features adds the workloads of load.Config.Features.
	Features bool
	Light    bool // See load.Config.
	// StoreDisk is the size of each store's disk in MiB, or 0 for the default.
	StoreDisk int
	// DiskCache gives some mounts a cache on a local disk, and damages it all the time.
	DiskCache bool
	// Site puts all mounts but the first behind a long link, with site caches that fail all the time.
	Site bool
	// Erasure has all data coded after a second.
	Erasure bool
	// OldRelease is the absolute path of the program that the nodes run until a round upgrades them. It has the level before this one's.
	OldRelease string
	Progress   io.Writer
}

// Flags returns the options of "realmfs torture" that ask for this run, but for its directory and seed.
func (c Config) Flags() []string {
	flags := []string{"--duration", c.Duration.String(), "--rounds=" + strings.Join(c.Rounds, ","), "--metas", strconv.Itoa(c.Metas)}
	if c.StoreDisk != 0 {
		flags = append(flags, "--store-disk", strconv.Itoa(c.StoreDisk))
	}
	if c.OldRelease != "" {
		flags = append(flags, "--old-release", c.OldRelease)
	}
	switches := map[string]bool{
		"--no-read-leases": c.NoReadLeases, "--untraced": c.Untraced, "--tls": c.TLS, "--operator": c.Operator, "--crowds": c.Crowds,
		"--wide": c.Wide, "--scenarios": c.Scenarios, "--tasks": c.Tasks, "--light": c.Light, "--harsh": c.Harsh, "--disk-cache": c.DiskCache,
		"--site": c.Site, "--erasure": c.Erasure, "--features": c.Features,
	}
	maps.DeleteFunc(switches, func(_ string, on bool) bool { return !on })
	return append(flags, slices.Sorted(maps.Keys(switches))...)
}

// The promises that only whoever runs the cluster can see broken.
const (
	crash    = history.NoCrash
	recovery = history.Recovery
	space    = history.Space
)

const (
	mounts = 3 // Without the render node's.
	// untracedMount is the one that Config.Untraced means.
	untracedMount = 1
	// healLimit is how long a cluster gets to be healthy once faults have ended.
	healLimit = 2 * time.Minute
	// freeLimit is how long it gets to free everything that has been deleted.
	freeLimit = time.Minute
)

// Check says why faults cannot be injected here, if they cannot.
func Check() error {
	if os.Geteuid() != 0 {
		return errors.New("this needs root, for network namespaces and loop devices")
	}
	for tool, from := range map[string]string{"nft": "nftables", "ip": "iproute2", "mkfs.ext4": "e2fsprogs", "setpriv": "util-linux"} {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("this needs %s: install the package %s", tool, from)
		}
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		return fmt.Errorf("this needs loop devices: %w", err)
	}
	return local.CheckFUSE()
}

// Campaign tortures several clusters side by side, with consecutive seeds, and
// adds up their reports. Each is a run of "realmfs torture cluster".
func Campaign(ctx context.Context, config Config, clusters int) (*history.Report, error) {
	if _, err := deck(config); err != nil {
		return nil, err
	}
	if err := Check(); err != nil {
		return nil, err
	}
	reports, failures := make([]history.Report, clusters), make([]error, clusters)
	var running sync.WaitGroup
	for i := range clusters {
		seed := strconv.FormatUint(config.Seed+uint64(i), 10)
		dir := filepath.Join(config.Dir, "seed-"+seed)
		running.Go(func() {
			cmd := self(ctx, append([]string{"cluster", "--dir", dir, "--seed", seed}, config.Flags()...)...)
			cmd.SysProcAttr.Cloneflags, cmd.SysProcAttr.Pdeathsig, cmd.Stderr = syscall.CLONE_NEWNET, syscall.SIGTERM, config.Progress
			cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
			output, err := cmd.Output()
			if len(output) > 0 {
				err = json.Unmarshal(output, &reports[i])
			}
			if err != nil {
				failures[i] = fmt.Errorf("the cluster in %s: %w", dir, err)
			}
			for k := range reports[i].Violations {
				reports[i].Violations[k].Text += "\n(seed " + seed + ")"
			}
		})
	}
	running.Wait()
	total := new(history.Report)
	for i := range reports {
		total.Add(&reports[i])
	}
	return total, errors.Join(failures...)
}

// self prepares another run of this program, which is asked to stop when ctx ends.
func self(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", append([]string{"torture"}, args...)...)
	cmd.Args[0] = "realmfs"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// Run tortures one cluster. The process must be alone in new network and mount
// namespaces. If ctx ends, the run is cut short, and what there is gets judged.
func Run(ctx context.Context, config Config) (*history.Report, error) {
	r, err := newRig(config)
	if err != nil {
		return nil, err
	}
	err = r.start(ctx)
	if err == nil {
		err = r.torture(ctx)
	}
	if err = errors.Join(err, r.stop()); err != nil {
		return nil, err
	}
	records, _ := filepath.Glob(r.record("*")) // The pattern is sound.
	events, err := history.ReadFiles(records...)
	if err != nil {
		return nil, err
	}
	report, err := history.Judge(events, history.Options{Roamers: config.Wide})
	if err != nil {
		return nil, err
	}
	for _, name := range r.played {
		report.Checked[history.CheckedRounds(name)]++
	}
	if config.DiskCache {
		report.Checked[history.CheckedSpoiledCache]++
	}
	if config.Site {
		report.Checked[history.CheckedCacheFaults] += int(r.cacheFaults.Load())
	}
	if r.emptied {
		report.Checked[history.CheckedEmptied]++
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if len(report.Violations) == 0 {
		err = errors.Join(err, os.RemoveAll(r.disks.dir))
	}
	return report, errors.Join(err, os.WriteFile(filepath.Join(r.Dir, "report.json"), text, 0o644))
}

func (r *rig) torture(ctx context.Context) error {
	loading, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	load := r.onMounts(loading, "load", "--record", r.record("load"), "--seed", strconv.FormatUint(r.config.Seed, 10), "--duration", "0",
		"--quotas="+strconv.FormatBool(r.config.Operator), "--crowds="+strconv.FormatBool(r.config.Crowds),
		"--locks="+strconv.FormatBool(r.config.Harsh), "--wide="+strconv.FormatBool(r.config.Wide), "--scenarios="+strconv.FormatBool(r.config.Scenarios),
		"--tasks="+strconv.FormatBool(r.config.Tasks), "--features="+strconv.FormatBool(r.config.Features), "--light="+strconv.FormatBool(r.config.Light))
	// The load's processes have other ids than the mounts know them by, as in a render container. The audit and the operator's commands do not.
	load.SysProcAttr.Cloneflags = syscall.CLONE_NEWPID
	if err := load.Start(); err != nil {
		return err
	}
	var operator sync.WaitGroup
	if r.config.Operator && r.config.TLS {
		operator.Go(func() { r.revokeInTurn(loading) })
	}
	if r.config.DiskCache {
		operator.Go(func() { r.spoilCache(loading) })
	}
	for _, cache := range r.Nodes(local.Cache) {
		operator.Go(func() { r.hurtCache(loading, cache) })
	}
	sleep(ctx, 2*time.Second)
	healthy := r.playRounds(ctx)
	stopLoad()
	operator.Wait()
	_ = load.Wait() // Its state tells more, since it was asked to stop.
	if err := r.failure(); err != nil {
		return err
	}
	if !load.ProcessState.Success() {
		r.alarm(history.Progress, "the load did not stop cleanly after the faults had ended: %v", load.ProcessState)
	} else if healthy && ctx.Err() == nil {
		r.finish(ctx)
	}
	return r.failure()
}

// onMounts prepares a process that works on the mounts. If they hang, it is killed.
func (r *rig) onMounts(ctx context.Context, args ...string) *exec.Cmd {
	for _, node := range r.Nodes(local.Mount) {
		if node.Index == mounts {
			if args[0] != "load" {
				continue
			}
			args = append(args, "--render-node", node.String())
		}
		args = append(args, node.String()+"="+r.MountPath(node.Index))
	}
	cmd := self(ctx, args...)
	cmd.Stderr, cmd.WaitDelay = r.config.Progress, healLimit
	// A call that the mount has taken cannot be killed until the mount is.
	cmd.Cancel = func() error {
		time.AfterFunc(healLimit, func() {
			if cmd.Process.Signal(syscall.Signal(0)) == nil {
				r.each(r.Nodes(local.Mount), r.Kill)
			}
		})
		return cmd.Process.Signal(syscall.SIGTERM)
	}
	return cmd
}

// finish reads everything through new mounts, whose caches are empty, and then
// checks that deleting it frees all of the space.
func (r *rig) finish(ctx context.Context) {
	r.say("the faults have ended; auditing")
	if r.config.Erasure && !r.loseParity(ctx) {
		return
	}
	r.auditing.Store(true)
	r.each(r.Nodes(local.Mount), r.Stop)
	r.each(r.Nodes(local.Mount), func(node local.Node) error { r.revive(ctx, node); return nil })
	audit := func(args ...string) bool { return r.finally(ctx, args...) }
	if !audit("audit", "--record", r.record("audit"), "--features="+strconv.FormatBool(r.config.Features), "--readers", strconv.Itoa(auditReaders())) ||
		!r.heal(ctx) || !r.await(ctx, "P4", 0, r.fsck) || !r.await(ctx, history.Auditing, 0, r.recordDeeds) || !audit("clear") {
		return
	}
	if r.backup.end != 0 && (!r.restoreBackup(ctx) || !audit("clear")) {
		return
	}
	r.emptied = r.await(ctx, space, freeLimit, r.empty) && r.await(ctx, space, 0, r.fsck)
	r.noticeCrashes(ctx)
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
