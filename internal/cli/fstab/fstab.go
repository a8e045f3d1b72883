// Package fstab turns what mount(8) asks for into a "realmfs mount" that runs in the
// background, and waits until the kernel has it. It keeps nothing but that mount's log.
package fstab

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// Helper is the name under which mount(8) runs this program.
	Helper = "mount.realmfs"
	// Logs is where mounts log, unless an option says otherwise.
	Logs = "/var/log/realmfs"
	// firstTry is long enough for a refusal to come back, and too short to hold up a boot.
	firstTry = time.Second
)

// What becomes of the options in fstab.
var (
	FlagOptions   = []string{"cluster", "snapshot", "credential", "cache", "cache-dir", "cache-dir-size", "site-cache", "dirty", "read-leases", "no-read-leases", "no-acls", "gateway", "connect-timeout", "http", "log-level", "log-format"}
	KernelOptions = []string{"ro", "suid", "nosuid", "dev", "nodev", "exec", "noexec"}
	// These speak to mount(8) or systemd, or ask for what is so anyway.
	idleOptions = []string{
		"", "defaults", "rw", "auto", "noauto", "_netdev", "nofail", "nouser", "comment", "silent", "loud",
		"noatime", "nodiratime", "relatime", "nostrictatime", "lazytime", "nolazytime", "async", "nomand",
		"allow_other", "default_permissions",
	}
)

// Job is a mount that is to run in the background.
type Job struct {
	dir, log string
	args     []string
}

// Plan reads the fields of a line of fstab. If sloppy, it passes over unknown options.
func Plan(metas, dir, options string, sloppy bool) (job Job, err error) {
	if job.dir, err = filepath.Abs(dir); err != nil {
		return job, err
	}
	// With the source as it was given, 'mount -a' knows that this one is done.
	job.args = []string{"mount", job.dir, "--metas", metas, "--source", metas, "--background", "--keep-trying", "--connect-timeout", firstTry.String()}
	job.log = filepath.Join(Logs, "mount"+strings.ReplaceAll(job.dir, "/", "-")+".log")
	for option := range strings.SplitSeq(options, ",") {
		option = strings.TrimSpace(option)
		name, value, _ := strings.Cut(option, "=")
		switch {
		case name == "log":
			job.log = value
		case slices.Contains(FlagOptions, name):
			job.args = append(job.args, "--"+option)
		case slices.Contains(KernelOptions, option):
			job.args = append(job.args, "--options", option)
		case name == "remount":
			return job, fmt.Errorf("the options of a mount cannot be changed: unmount %s and mount it again", dir)
		case !sloppy && !slices.Contains(idleOptions, name) && !strings.HasPrefix(strings.ToLower(name), "x-"):
			return job, fmt.Errorf("there is no mount option %q (see '%s --help')", name, Helper)
		}
	}
	return job, nil
}

// Start returns once the kernel has the mount, and passes on what the process has
// had to complain of by then.
func (job Job) Start(ctx context.Context, complaints io.Writer) (err error) {
	if err := mount.ClearDead(job.dir); err != nil {
		return err
	}
	if is, err := local.Mounted(job.dir); err != nil {
		return err
	} else if is {
		return fmt.Errorf("%s is mounted already", job.dir)
	}
	if job.dir, err = filepath.EvalSymlinks(job.dir); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(job.log), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(job.log, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return fmt.Errorf("%w (log=FILE names another)", err)
	}
	defer log.Close()
	began, _ := log.Seek(0, io.SeekEnd) // A device has no end, and nothing to read back.
	defer func() {
		text, _ := io.ReadAll(io.NewSectionReader(log, began, 64<<10))
		for line := range bytes.Lines(text) {
			if !bytes.Contains(line, []byte("level=INFO")) && !bytes.Contains(line, []byte(`"level":"INFO"`)) {
				fmt.Fprintf(complaints, "%s", line)
			}
		}
	}()
	return job.launch(ctx, log)
}

func (job Job) launch(ctx context.Context, log *os.File) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(program, job.args...)
	cmd.Args[0], cmd.Stdout, cmd.Stderr = "realmfs", log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	waiting, exited := context.WithCancel(ctx)
	go func() { _ = cmd.Wait(); exited() }() // It outlives this process, if all goes well.
	for wire.Sleep(waiting, 10*time.Millisecond) == nil {
		if is, err := local.Mounted(job.dir); is || err != nil {
			return err
		}
	}
	_ = cmd.Process.Signal(syscall.SIGTERM) // If it was we who were told to stop.
	return fmt.Errorf("%s was not mounted", job.dir)
}
