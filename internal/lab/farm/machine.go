package farm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// stopLimit is how long a process gets to stop by itself.
	stopLimit = 10 * time.Second
	// mustFence is a pause after which the judge wants the client fenced.
	mustFence = 36 * time.Second
	// Clients whose plan has no start get readyLimit to prepare. They then look for
	// it every lookEvery, and have notice to see it.
	readyLimit = 5 * time.Minute
	lookEvery  = 250 * time.Millisecond
	notice     = 3 * time.Second
)

// Machine is where a share of a farm runs. Its processes end with this one.
type Machine struct {
	Dir   string
	Metas []string
	// Credential is the file for all its processes, or empty without TLS. For clients it may be a
	// directory, whose files they take in turn, so that each has a budget of its own at the servers.
	Credential string
	Insecure   bool   // Lets stores do without.
	Binary     string // The realmfs program.
	MountFlags []string
}

// start runs a process until ctx ends. All write to one log.
func (m Machine) start(ctx context.Context, log *os.File, args ...string) (*exec.Cmd, error) {
	cmd := exec.CommandContext(ctx, m.Binary, append(args, "--metas", strings.Join(m.Metas, ","), "--credential="+m.Credential)...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, stopLimit
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	cmd.Cancel = func() error {
		return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Process.Signal(syscall.SIGCONT))
	}
	return cmd, cmd.Start()
}

func (m Machine) openLog(name string) (*os.File, error) {
	if err := os.MkdirAll(m.Dir, 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(m.Dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// Stores runs stores on consecutive ports, in one failure domain, until ctx ends or one fails.
func (m Machine) Stores(ctx context.Context, host string, port, count int) error {
	log, err := m.openLog("stores.log")
	if err != nil {
		return err
	}
	defer log.Close()
	stores, running := errgroup.WithContext(ctx)
	for k := range count {
		stores.Go(func() error {
			number := strconv.Itoa(port + k)
			cmd, err := m.start(running, log, "store", "--data", filepath.Join(m.Dir, fmt.Sprint("store.", k)),
				"--listen", ":"+number, "--advertise", net.JoinHostPort(host, number), "--insecure="+strconv.FormatBool(m.Insecure))
			if err == nil {
				err = cmd.Wait()
			}
			if err != nil && running.Err() == nil {
				return fmt.Errorf("store.%d: %w (see %s)", k, err, log.Name())
			}
			return nil
		})
	}
	return stores.Wait()
}

// Load runs count clients of a plan, from the first on, and pauses them as it says.
// If the plan has no start, the copy in Dir gets one once they are all ready.
func (m Machine) Load(ctx context.Context, plan *Plan, first, count int) error {
	if err := plan.Validate(); err != nil {
		return err
	} else if first < 0 || count < 1 || first+count > plan.Clients {
		return fmt.Errorf("a farm of %d clients has none from %d to %d", plan.Clients, first, first+count-1)
	}
	log, err := m.openLog("clients.log")
	if err != nil {
		return err
	}
	defer log.Close()
	if err := os.Mkdir(filepath.Join(m.Dir, timesDir), 0o755); err != nil {
		return fmt.Errorf("each run needs a directory of its own: %w", err)
	}
	faults, err := createRecord(m.Dir, faultsDir, strconv.Itoa(first))
	if err != nil {
		return err
	}
	if err := plan.write(m.Dir); err != nil {
		return errors.Join(err, faults.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures, ended := make([]error, count), make(chan struct{}, count)
	var clients sync.WaitGroup
	for k := range count {
		clients.Go(func() {
			defer func() { ended <- struct{}{} }()
			if err := m.asClient(k).runClient(ctx, plan, first+k, log, faults); err != nil {
				failures[k] = fmt.Errorf("%s: %w (see %s)", clientName(first+k), err, log.Name())
			}
		})
		_ = wire.Sleep(ctx, 5*time.Millisecond) // Starting takes the machine longer than that.
	}
	if plan.Start.IsZero() {
		if err = m.startWhenReady(ctx, *plan, count, ended); err != nil {
			cancel()
		}
	}
	clients.Wait()
	return errors.Join(cmp.Or(err, cmp.Or(failures...)), faults.Close())
}

// asClient returns the machine with the credential of its kth client.
func (m Machine) asClient(k int) Machine {
	if files, _ := os.ReadDir(m.Credential); len(files) > 0 { // Otherwise the client reports what is wrong with it.
		m.Credential = filepath.Join(m.Credential, files[k%len(files)].Name())
	}
	return m
}

// startWhenReady waits until each client has made its file of times, or one has ended.
func (m Machine) startWhenReady(ctx context.Context, plan Plan, count int, ended chan struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	for len(ended) == 0 && len(filesIn([]string{m.Dir}, timesDir)) < count {
		if err := wire.Sleep(ctx, lookEvery); err != nil {
			return fmt.Errorf("waiting for the clients to get ready: %w", err)
		}
	}
	plan.Start = time.Now().Add(notice + time.Duration(count)*time.Millisecond)
	return plan.write(m.Dir)
}

func (m Machine) runClient(ctx context.Context, plan *Plan, index int, log *os.File, faults *history.Recorder) error {
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer cancel()
	args := []string{"farm", "client", "--dir", m.Dir, "--index", strconv.Itoa(index)}
	var victim *os.Process
	if plan.isMount(index) {
		dir := filepath.Join(m.Dir, "mnt", strconv.Itoa(index))
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		mount, err := m.start(ctx, log, append([]string{"mount", dir, "--log-level", "warn"}, m.MountFlags...)...)
		if err != nil {
			return err
		}
		helpers.Go(func() { _ = mount.Wait(); cancel() }) // Its log says why it ended.
		for _, err := control.Counters(dir); err != nil; _, err = control.Counters(dir) {
			if wire.Sleep(ctx, 100*time.Millisecond) != nil {
				return fmt.Errorf("waiting for its mount: %w", err)
			}
		}
		args, victim = append(args, "--mount", dir), mount.Process
	}
	player, err := m.start(ctx, log, args...)
	if err != nil {
		return err
	}
	if victim == nil {
		victim = player.Process
	}
	helpers.Go(func() {
		if plan, err := awaitStart(ctx, m.Dir); err == nil { // The client reports a failure.
			pauseAsPlanned(ctx, plan, index, victim, faults)
		}
	})
	return player.Wait()
}

func pauseAsPlanned(ctx context.Context, plan *Plan, index int, victim *os.Process, faults *history.Recorder) {
	for phase := range plan.Phases {
		from, to, paused := plan.pause(phase, index)
		if !paused || wire.Sleep(ctx, time.Until(from)) != nil {
			continue
		}
		e := &history.Event{Kind: history.Fault, Name: "pause mount", Nodes: []string{clientName(index)}, Start: faults.Now()}
		if to.Sub(from) > mustFence {
			e.Name = history.LongPause
		}
		// A process that has gone is reported by whoever waits for it.
		_ = victim.Signal(syscall.SIGSTOP)
		_ = wire.Sleep(ctx, time.Until(to))
		_ = victim.Signal(syscall.SIGCONT)
		e.End = faults.Now()
		faults.Add(e)
	}
}
