package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const roleMount = "mount"

// Usage is what the processes of one role used in a phase.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	DiskBytes  int64   `json:"disk_bytes"` // Written.
	PeakBytes  int64   `json:"peak_bytes"` // Resident, in the largest process.
}

func (u Usage) plus(other Usage) Usage {
	return Usage{u.CPUSeconds + other.CPUSeconds, u.DiskBytes + other.DiskBytes, max(u.PeakBytes, other.PeakBytes)}
}

var fileSystemCommand = regexp.MustCompile("realmfs|^ceph|^mfs")

// pidOf returns the process of a node such as "store.0". Process ids get reused,
// and this one may be sent SIGKILL, so it must look like a file system's.
func pidOf(dir, node string) (int, error) {
	text, err := os.ReadFile(filepath.Join(dir, "run", node+".pid"))
	if err != nil {
		return 0, fmt.Errorf("this scenario needs a local cluster's --dir: %w", err)
	}
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	if !fileSystemCommand.Match(procFile(pid, "cmdline")) {
		return 0, fmt.Errorf("%s is not running", node)
	}
	return pid, nil
}

// Mounts returns the mounts of the local cluster in dir, if they are running.
func Mounts(dir string) (mounts []string) {
	for k := 0; ; k++ {
		if _, err := pidOf(dir, fmt.Sprint("mount.", k)); err != nil {
			return mounts
		}
		mounts = append(mounts, filepath.Join(dir, "mnt", strconv.Itoa(k)))
	}
}

// procFile returns nothing if the process has gone.
func procFile(pid int, name string) []byte {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return text
}

// numberAfter returns the nth number that follows the last label in text, or 0.
func numberAfter(text []byte, label string, n int) int64 {
	_, rest, _ := bytes.Cut(text[max(bytes.LastIndex(text, []byte(label)), 0):], []byte(label))
	if fields := bytes.Fields(rest); n < len(fields) {
		number, _ := strconv.ParseInt(string(fields[n]), 10, 64)
		return number
	}
	return 0
}

// usageOf returns a process's totals since it started, and its size now.
func usageOf(pid int) Usage {
	const ticksPerSecond = 100 // Fixed in Linux's interface, whatever the kernel's own tick.
	stat := procFile(pid, "stat")
	return Usage{
		CPUSeconds: float64(numberAfter(stat, ")", 11)+numberAfter(stat, ")", 12)) / ticksPerSecond,
		DiskBytes:  numberAfter(procFile(pid, "io"), "\nwrite_bytes:", 0),
		PeakBytes:  numberAfter(stat, ")", 21) * int64(os.Getpagesize()),
	}
}

// A meter follows the processes that a local cluster had when it started.
type meter struct {
	cancel    context.CancelFunc
	done      chan struct{}
	processes []*process
}

type process struct {
	role        string
	pid         int
	first, last Usage
}

func startMeter(dir string) *meter {
	ctx, cancel := context.WithCancel(context.Background())
	m := &meter{cancel: cancel, done: make(chan struct{})}
	entries, _ := os.ReadDir(filepath.Join(dir, "run"))
	for _, entry := range entries {
		node, isPid := strings.CutSuffix(entry.Name(), ".pid")
		if pid, err := pidOf(dir, node); dir != "" && isPid && err == nil {
			role, _, _ := strings.Cut(node, ".")
			m.processes = append(m.processes, &process{role: role, pid: pid, first: usageOf(pid)})
		}
	}
	go func() {
		defer close(m.done)
		for more := true; more; {
			m.sample()
			more = sleep(ctx, time.Second)
		}
		m.sample()
	}()
	return m
}

// sample keeps the highest values, so a process that is killed keeps its last.
func (m *meter) sample() {
	for _, p := range m.processes {
		now := usageOf(p.pid)
		p.last = Usage{max(p.last.CPUSeconds, now.CPUSeconds), max(p.last.DiskBytes, now.DiskBytes), max(p.last.PeakBytes, now.PeakBytes)}
	}
}

func (m *meter) stop() map[string]Usage {
	m.cancel()
	<-m.done
	roles := map[string]Usage{}
	for _, p := range m.processes {
		roles[p.role] = roles[p.role].plus(Usage{p.last.CPUSeconds - p.first.CPUSeconds, p.last.DiskBytes - p.first.DiskBytes, p.last.PeakBytes})
	}
	return roles
}
