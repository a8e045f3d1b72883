package local

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

func keepClaimsIn(t *testing.T, dir string) {
	usual := claimsDir
	claimsDir = filepath.Join(dir, "realmfs-ports")
	t.Cleanup(func() { claimsDir = usual })
}

// claimBlock returns the first of some ports that are this test's until it ends.
func claimBlock(t *testing.T) (first int) {
	if err := claimPorts(portBlock, t.TempDir(), func(port int) error { first = port; return nil }); err != nil {
		t.Fatal(err)
	}
	return first
}

func TestClustersWithDifferentTemporaryDirectoriesSeeEachOthersClaims(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	if links, _ := filepath.Glob("/tmp/realmfs-ports/" + strconv.Itoa(claimBlock(t)) + ".*"); len(links) == 0 {
		t.Error("the claim is not where all clusters look")
	}
}

// Whoever looks may not know the claim: a container can share the network, but not /tmp.
func TestLookingAtAPortKeepsNoNodeFromListeningThere(t *testing.T) {
	port := claimBlock(t)
	var looker sync.WaitGroup
	var looks atomic.Int64
	defer looker.Wait()
	looker.Go(func() {
		for looks.Add(1) < 2000 {
			blockIsFree(port)
		}
	})
	for done := false; !done; done = looks.Load() >= 2000 {
		listener, err := net.Listen("tcp", loopback(port+portBlock-1))
		if err != nil {
			t.Fatal(err)
		}
		free := blockIsFree(port)
		if listener.Close(); free {
			t.Fatal("a port with a listener counts as free")
		}
	}
}

func TestPortsStayBelowThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string]int{"32768\t60999\n": 32768, "16384\t32767\n": 16384, "1024\t65535\n": usualEnd, "": usualEnd} {
		if got := endPort([]byte(outgoing)); got != want {
			t.Errorf("with outgoing ports %q ours end at %d, want %d", outgoing, got, want)
		}
	}
}

func TestAClusterThatIsStuckWhileItClaimsPortsHoldsUpNoOther(t *testing.T) {
	keepClaimsIn(t, t.TempDir())
	const count = 4 * portBlock
	err := claimPorts(count, "not there yet", func(stuck int) error {
		claims := claimsDir
		if claimed, err := claimRun(claims, stuck+portBlock, 1, "other", func(int) error { return nil }); claimed || err != nil {
			t.Errorf("ports that are being claimed were not passed over: %v", err)
		}
		return claimPorts(count, "other", func(int) error { return nil })
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Otherwise a third cluster, in the first one's namespace, could get the same ports.
func TestAClaimIsNotTakenForStaleFromAnotherNetworkNamespace(t *testing.T) {
	keepClaimsIn(t, t.TempDir())
	claims := claimsDir
	err := claimPorts(1, "not there yet", func(port int) error {
		done := make(chan error)
		go func() {
			runtime.LockOSThread()                    // For good, so that the thread ends with its namespace.
			_ = syscall.Unshare(syscall.CLONE_NEWNET) // Without root, the test shows less.
			_, err := claimRun(claims, port, 1, "other", func(int) error { return nil })
			done <- err
		}()
		err := <-done
		links, _ := filepath.Glob(filepath.Join(claims, strconv.Itoa(port)+"*"))
		if len(links) != 1 {
			t.Errorf("the block has the claims %q", links)
		} else if owner, _ := os.Readlink(links[0]); owner != "not there yet" {
			t.Errorf("the claim has gone to %q", owner)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnotherUsersClaimsCountOnlyWhileTheirClustersExist(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as two users")
	}
	tmp := t.TempDir()
	keepClaimsIn(t, tmp)
	claims, cluster := filepath.Join(tmp, "realmfs-ports"), filepath.Join(tmp, "cluster")
	err := errors.Join(os.Chmod(filepath.Dir(tmp), 0o755), os.Chmod(tmp, 0o755), os.WriteFile(cluster, nil, 0o600),
		os.Mkdir(claims, 0o700), os.Chmod(claims, 0o777|os.ModeSticky))
	for port := firstPort; port < usualEnd; port += portBlock {
		err = errors.Join(err, os.Symlink(cluster, filepath.Join(claims, strconv.Itoa(port))))
	}
	if err != nil {
		t.Fatal(err)
	}
	claimAsUser := func() error {
		done := make(chan error)
		go func() {
			runtime.LockOSThread() // For good, so that the thread ends with its user.
			done <- errors.Join(syscall.Setfsuid(65534), claimPorts(1, "the user's", func(int) error { return nil }))
		}()
		return <-done
	}
	if err := claimAsUser(); err == nil || !strings.Contains(err.Error(), "no run of 1 ports is free") {
		t.Errorf("while root's cluster has every port, a user gets %v", err)
	}
	if err := errors.Join(os.Remove(cluster), claimAsUser()); err != nil {
		t.Errorf("once root's cluster is gone, a user gets %v", err)
	}
}

// Other users cannot tell that a claim is stale if its cluster was in a private directory.
func TestAUserRemovesAllOfItsStaleClaims(t *testing.T) {
	tmp := t.TempDir()
	keepClaimsIn(t, tmp)
	for range 20 {
		if err := claimPorts(1, filepath.Join(tmp, "removed"), func(int) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if links, _ := os.ReadDir(filepath.Join(tmp, "realmfs-ports")); len(links) != 1 {
		t.Errorf("%d claims are left, where only the last should be", len(links))
	}
}

func TestOnlyItsOwnerCanLockACluster(t *testing.T) {
	path := t.TempDir()
	dir, err := os.Open(path) // As any user could.
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	unlock, err := lockDir(path)
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	if info, err := os.Stat(filepath.Join(path, lockFile)); err != nil || info.Mode().Perm()&0o077 != 0 {
		t.Errorf("the lock is %v, %v", info, err)
	}
}
