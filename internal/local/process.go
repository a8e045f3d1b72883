package local

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
)

const (
	pollEvery = 5 * time.Millisecond
	// stopLimit is how long a process gets to stop cleanly, and killLimit how
	// long the kernel gets to take a killed one apart.
	stopLimit = 5 * time.Second
	killLimit = 20 * time.Second
)

// Process returns a node's process id, or 0 if it is not running. If the process
// is on its way out, it waits until that has let go of its disk and its port.
func (c *Cluster) Process(node Node) (pid int, paused bool) {
	data, err := os.ReadFile(c.pidPath(node))
	if err != nil {
		return 0, false
	}
	if pid, err = strconv.Atoi(strings.TrimSpace(string(data))); err != nil || pid <= 0 {
		return 0, false
	}
	for deadline := time.Now().Add(killLimit); ; time.Sleep(pollEvery) {
		p := inspect(pid)
		if p.changing && time.Now().Before(deadline) {
			continue
		}
		if !slices.Contains(p.args, string(node.Kind)) || !slices.Contains(p.args, c.path(node)) {
			return 0, false
		}
		return pid, p.paused
	}
}

type process struct {
	args     []string // Empty if there is no such process.
	paused   bool
	changing bool // It is dying, or replacing its program.
}

func inspect(pid int) process {
	dir := filepath.Join("/proc", strconv.Itoa(pid))
	// In this order, a process that dies in between is seen as dying or dead.
	args, _ := os.ReadFile(filepath.Join(dir, "cmdline"))
	data, err := os.ReadFile(filepath.Join(dir, "status"))
	if err != nil {
		return process{}
	}
	status := map[string]string{}
	for line := range strings.Lines(string(data)) {
		key, value, _ := strings.Cut(line, ":")
		status[key] = strings.TrimSpace(value)
	}
	zombie := strings.HasPrefix(status["State"], "Z") && status["Threads"] == "1"
	if zombie || status["Kthread"] == "1" {
		return process{}
	}
	pending, _ := strconv.ParseUint(status["ShdPnd"], 16, 64)
	return process{
		args:     strings.Split(string(args), "\x00"),
		paused:   strings.HasPrefix(status["State"], "T"),
		changing: len(args) == 0 || pending&(1<<(syscall.SIGKILL-1)) != 0,
	}
}

// path is the argument that tells a node's process from every other.
func (c *Cluster) path(node Node) string {
	switch node.Kind {
	case Mount:
		return c.MountPath(node.Index)
	case Console:
		return c.Dir
	default:
		return c.DataDir(node)
	}
}

// Start starts a node unless it is running, on whatever data it has. It does
// not wait for the node to serve. The process outlives this one.
func (c *Cluster) Start(node Node) error {
	if pid, _ := c.Process(node); pid != 0 {
		return nil
	}
	if node.Kind == Mount {
		if err := unmount(c.path(node)); err != nil {
			return err
		}
	}
	for _, dir := range []string{c.path(node), filepath.Dir(c.LogPath(node)), filepath.Dir(c.pidPath(node))} {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(c.LogPath(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd, err := c.command(node)
	if err != nil {
		return err
	}
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.Dir, log, log
	// In a session of its own, the node sees neither Ctrl-C nor a hang-up.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.options.Prepare != nil {
		c.options.Prepare(node, cmd)
	}
	if node.Kind == Meta || node.Kind == Store {
		defer lendTimerSlack()()
	}
	if err := startWithPidFile(cmd, c.pidPath(node)); err != nil {
		return fmt.Errorf("starting %s: %w", node, err)
	}
	return nil
}

// OwnUserVariable tells a mount that all its servers are run by its own user.
const OwnUserVariable = "REALMFS_OWN_USER_ONLY"

func (c *Cluster) command(node Node) (cmd *exec.Cmd, err error) {
	// An empty credential keeps one in the environment from counting.
	args := []string{string(node.Kind), "--metas", strings.Join(c.Layout.Metas, ","), "--credential=" + c.credentialOf(node)}
	switch node.Kind {
	case Meta:
		args = append(args, "--listen", c.Address(node), "--data", c.path(node), "--shards", strconv.Itoa(c.Layout.Shards))
		args = append(args, "--out-after", placement.MinOutAfter.String())
		if c.Layout.Seats > 0 {
			args = append(args, "--seats", strconv.Itoa(c.Layout.Seats))
		}
	case Store:
		args = append(args, "--listen", c.Address(node), "--data", c.path(node), "--domain", node.String())
		if c.Layout.StoreCapacity > 0 {
			args = append(args, "--capacity", strconv.FormatInt(c.Layout.StoreCapacity, 10))
		}
	case Cache:
		args = append(args, "--listen", c.Address(node), "--data", c.path(node), "--size", "1G")
		if _, err := c.CacheCredential(); err != nil {
			return nil, err
		}
	case Mount:
		args = append(args, c.path(node))
		if len(c.Layout.Caches) > 0 {
			args = append(args, "--site-cache="+strings.Join(c.Layout.Caches, ","))
		}
		if c.Layout.ReadLeases || c.options.ReadLeases {
			args = append(args, "--read-leases")
		}
	case Console:
		args = []string{string(Console), "--dir", c.Dir, "--url-file", c.consoleURLPath()}
	}
	if address := c.HTTPAddress(node); address != "" {
		args = append(args, "--http", address)
	}
	binary := c.options.Binary
	if binary == "" {
		binary, err = os.Executable()
	} else {
		binary, err = filepath.Abs(binary)
	}
	if err != nil {
		return nil, err
	}
	cmd = exec.Command(binary, args...)
	cmd.Args[0], cmd.Env = "realmfs", append(os.Environ(), OwnUserVariable+"=1")
	return cmd, nil
}

// Pause freezes a node: its connections stay open, and it answers nothing.
func (c *Cluster) Pause(node Node) error {
	if err := c.signal(node, syscall.SIGSTOP); err != nil {
		return err
	}
	return c.await(node, killLimit, func(pid int, paused bool) bool { return pid == 0 || paused })
}

// Resume undoes Pause.
func (c *Cluster) Resume(node Node) error { return c.signal(node, syscall.SIGCONT) }

// Kill crashes a node, and returns once it is gone. A mount stays behind, dead.
func (c *Cluster) Kill(node Node) error {
	if err := c.signal(node, syscall.SIGKILL); err != nil {
		return err
	}
	return c.await(node, killLimit, gone)
}

// Stop asks a node to stop, paused or not, and kills it if it takes too long.
// It leaves no mount behind.
func (c *Cluster) Stop(node Node) error {
	if errors.Join(c.signal(node, syscall.SIGTERM), c.Resume(node)) != nil || c.await(node, stopLimit, gone) != nil {
		if err := c.Kill(node); err != nil {
			return err
		}
	}
	if node.Kind == Mount {
		if err := unmount(c.path(node)); err != nil {
			return err
		}
	}
	if err := os.Remove(c.pidPath(node)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func gone(pid int, _ bool) bool { return pid == 0 }

// signal does nothing to a node that is not running.
func (c *Cluster) signal(node Node, signal syscall.Signal) error {
	pid, _ := c.Process(node)
	if pid == 0 {
		return nil
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signalling %s (process %d): %w", node, pid, err)
	}
	return nil
}

func (c *Cluster) await(node Node, limit time.Duration, done func(pid int, paused bool) bool) error {
	for deadline := time.Now().Add(limit); !done(c.Process(node)); time.Sleep(pollEvery) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s has not obeyed a signal for %v", node, limit)
		}
	}
	return nil
}

// LogTail returns the last lines of a node's log.
func (c *Cluster) LogTail(node Node, lines int) string {
	file, err := os.Open(c.LogPath(node))
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	tail := make([]byte, 400*lines)
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	n, _ := file.ReadAt(tail, max(0, info.Size()-int64(len(tail))))
	all := bytes.Split(bytes.TrimSpace(tail[:n]), []byte("\n"))
	return string(bytes.Join(all[max(0, len(all)-lines):], []byte("\n")))
}
