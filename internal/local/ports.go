package local

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Ports come from below Linux's range for outgoing connections, one of which
// could otherwise take the port of a node while it is down.
const (
	firstPort = 12288
	portBlock = 16
	// usualEnd is where that range starts by default. It also serves on a machine
	// whose own range leaves fewer than fewestPorts.
	usualEnd, fewestPorts = 32768, 1024
)

// claimsDir does not follow TMPDIR, since ports belong to the whole machine. Tests replace it.
var claimsDir = "/tmp/realmfs-ports"

// ownerLimit is how long the directory of another cluster has to answer.
const ownerLimit = 2 * time.Second

// endPort takes the text of the kernel's ip_local_port_range.
func endPort(outgoing []byte) int {
	var start int
	if _, err := fmt.Sscan(string(outgoing), &start); err != nil || start < firstPort+fewestPorts {
		return usualEnd
	}
	return min(start, usualEnd)
}

// claimPorts finds a run of ports and has save record the first in the file
// owner. That a port is free does not show that no cluster needs it, so each
// block is also claimed by a symbolic link, which counts while its owner exists.
func claimPorts(count int, owner string, save func(first int) error) error {
	claims := claimsDir
	if os.Mkdir(claims, 0o700) == nil {
		if err := os.Chmod(claims, 0o777|os.ModeSticky); err != nil {
			return err
		}
	}
	// All users share the directory, and one of them may own it. So it is opened once, not
	// through a link, and then reached only by its descriptor.
	dir, err := os.OpenFile(claims, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return fmt.Errorf("choosing ports: %w", err)
	}
	defer dir.Close()
	opened := fmt.Sprint("/proc/self/fd/", dir.Fd())
	dropStaleClaims(dir, opened)
	blocks := (count + portBlock - 1) / portBlock
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Else it is the usual.
	for _, start := range rand.Perm(max((endPort(outgoing)-firstPort)/portBlock-blocks+1, 0)) {
		if claimed, err := claimRun(opened, firstPort+start*portBlock, blocks, owner, save); claimed || err != nil {
			return err
		}
	}
	return fmt.Errorf("no run of %d ports is free: remove the directories of the clusters in %s that you no longer need", count, claims)
}

// dropStaleClaims removes this user's, since other users may not be able to see that their owners are gone.
func dropStaleClaims(dir *os.File, claims string) {
	names, _ := dir.Readdirnames(0) // What is missed now goes the next time.
	var looks sync.WaitGroup        // Side by side, so that all owners that hang cost one wait.
	defer looks.Wait()
	for _, name := range names {
		block, _, _ := strings.Cut(name, ".")
		port, err := strconv.Atoi(block)
		var link unix.Stat_t
		if err != nil || unix.Lstat(filepath.Join(claims, name), &link) != nil || int(link.Uid) != os.Geteuid() {
			continue
		}
		// Its maker has the block reserved until the owner exists, so that is looked at first.
		if free, err := isUnreserved(dir, port, portBlock); free && err == nil {
			looks.Go(func() { isClaimed(claims, []string{name}, port) })
		}
	}
}

// reserve takes a shared lock on a range of the directory's offsets, and reports whether
// nobody else has one there. A directory cannot be opened in a way that allows an exclusive lock.
func reserve(dir *os.File, first, count int) (bool, error) {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(first), Len: int64(count)}
	if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &lock); err != nil {
		return false, err
	}
	return isUnreserved(dir, first, count)
}

// isUnreserved does not count the lock that was taken through dir itself.
func isUnreserved(dir *os.File, first, count int) (bool, error) {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(first), Len: int64(count)}
	err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &lock)
	return lock.Type == unix.F_UNLCK, err
}

// claimRun reports whether some blocks in a row were to be had.
//
// A claim looks stale until save has made its owner. So meanwhile the ports are reserved by
// a lock that nobody waits for: whoever finds it taken tries other blocks.
func claimRun(claims string, first, blocks int, owner string, save func(first int) error) (bool, error) {
	dir, err := os.Open(claims)
	if err != nil {
		return false, fmt.Errorf("choosing ports: %w", err)
	}
	defer dir.Close()
	if alone, err := reserve(dir, first, blocks*portBlock); err != nil {
		return false, fmt.Errorf("choosing ports: %w", err)
	} else if !alone {
		return false, nil
	}
	// Listed only now, since until the ports were reserved others could add claims to them.
	names, err := dir.Readdirnames(0)
	if err != nil {
		return false, fmt.Errorf("choosing ports: %w", err)
	}
	var links []string
	for port := first; port < first+blocks*portBlock; port += portBlock {
		if isClaimed(claims, names, port) || !blockIsFree(port) {
			return false, nil
		}
		// The name is a new one, since another user's stale claim cannot be removed.
		links = append(links, filepath.Join(claims, fmt.Sprintf("%d.%x", port, rand.Uint64())))
	}
	for _, link := range links {
		if err := os.Symlink(owner, link); err != nil {
			return false, fmt.Errorf("choosing ports: %w", err)
		}
	}
	return true, save(first)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// isClaimed reports whether one of the named links claims a block for an owner that may
// still exist. It removes the stale ones that it meets.
func isClaimed(claims string, names []string, first int) bool {
	block := strconv.Itoa(first)
	for _, name := range names {
		if port, _, _ := strings.Cut(name, "."); port != block {
			continue
		}
		link := filepath.Join(claims, name)
		if owner, err := os.Readlink(link); err == nil && mayExist(owner) {
			return true
		}
		_ = os.Remove(link) // Another user's stays, and does no harm.
	}
	return false
}

// statOwner is replaced by a test.
var statOwner = os.Stat

// mayExist takes an owner whose file system does not answer to exist. The call cannot be
// interrupted, so it is left behind, and changes nothing when it ends.
func mayExist(owner string) bool {
	stat, result := statOwner, make(chan error, 1)
	go func() {
		_, err := stat(owner)
		result <- err
	}()
	select {
	case err := <-result:
		return !errors.Is(err, fs.ErrNotExist)
	case <-time.After(ownerLimit):
		return true
	}
}

func blockIsFree(first int) bool {
	for port := first; port < first+portBlock; port++ {
		if !isFree(port) {
			return false
		}
	}
	return true
}

// isFree binds a port as a node would, but does not listen. So it fails if the
// port has a listener, and keeps nobody from becoming one meanwhile.
func isFree(port int) bool {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return false
	}
	return unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
}

// lockDir waits until no other process holds a cluster's directory. The lock is on a
// private file, since any user who can open a file can lock it.
func lockDir(path string) (unlock func(), err error) {
	file, err := os.OpenFile(filepath.Join(path, lockFile), os.O_RDONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		file.Close()
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return func() {
		// Closing is not enough, since a child that is being started has a copy of the descriptor.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		file.Close()
	}, nil
}
