package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// hasSession reports whether the mount with a process id has one.
func hasSession(t *testing.T, cluster *local.Cluster, pid int) bool {
	t.Helper()
	network, err := cluster.Network()
	check(t, err)
	defer network.Close()
	clients, err := admin.Clients(t.Context(), network, cluster.MetaAddresses())
	check(t, err)
	return slices.ContainsFunc(clients, func(c admin.Client) bool { return strings.Contains(c.Name, fmt.Sprintf(" pid %d ", pid)) })
}

func TestANewMountEndsTheSessionOfADeadOneOnly(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)
	mountAgain := func() *os.Process {
		cmd := exec.Command(labtest.Binary(t), "mount", dir, "--metas", cluster.MetaAddresses()[0])
		check(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() }) // It may have been killed.
		labtest.Eventually(t, time.Minute, func() error { _, err := os.Stat(dir + "/.snap"); return err })
		return cmd.Process
	}
	living := startWriter(t, dir+"/living")
	living.do("pixels", fine)
	check(t, device.Detach(dir))

	doomed := mountAgain()
	startWriter(t, dir+"/frame").do("half", fine)
	check(t, doomed.Kill())
	_, err := doomed.Wait()
	check(t, err)
	mountAgain()
	write(t, dir+"/frame", "whole")
	labtest.Eventually(t, time.Minute, func() error {
		if log := read(t, cluster.LogPath(local.Node{Kind: local.Meta})); !strings.Contains(log, "died, and has been replaced") {
			return errors.New("the new mount has not ended the session")
		}
		return nil
	})
	if hasSession(t, cluster, doomed.Pid) {
		t.Error("the dead mount still has its session")
	}
	living.do("close", fine)
	wantFile(t, dir+"/living", "pixels")
}

func TestABusyMountThatIsToldToStopGivesUpItsSession(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	pid, _ := cluster.Process(local.Node{Kind: local.Mount})
	w := startWriter(t, cluster.MountPath(0)+"/frame")
	w.do("lock", fine)
	eachStore(t, cluster, cluster.Pause) // So that its last flush cannot end.
	defer eachStore(t, cluster, cluster.Resume)
	w.do("half", fine)
	check(t, syscall.Kill(pid, syscall.SIGTERM))
	labtest.Eventually(t, time.Minute, func() error {
		if hasSession(t, cluster, pid) {
			return errors.New("the session is still there")
		}
		return nil
	})
	if log := read(t, cluster.LogPath(local.Node{Kind: local.Meta})); strings.Contains(log, "session fenced") {
		t.Error("the session has lasted until it was fenced")
	}
}

// The writer gives up when its input goes with the mount, and closes its output with no error.
func TestAStoppingMountLeavesUnfinishedWhatItsDetachCutsOff(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	pid, _ := cluster.Process(local.Node{Kind: local.Mount})
	labtest.Shell(t, "/", fmt.Sprintf(`touch %[1]s/part; exec 3>%[1]s/cache; echo half >&3; sync %[1]s/cache
		kill %[2]d; set +x; while [[ -e %[1]s/part ]]; do :; done; exec 3>&- || true`, cluster.MountPath(0), pid))
	labtest.Eventually(t, time.Minute, func() error {
		if hasSession(t, cluster, pid) {
			return errors.New("the session is still there")
		}
		return nil
	})
	if unfinished, err := control.Unfinished(cluster.MountPath(1)); err != nil || !unfinished["cache"] {
		t.Errorf("the unfinished files are %v, %v", unfinished, err)
	}
}
