package local

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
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
	claims := filepath.Join(os.TempDir(), "realmfs-ports")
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
	unlock, err := lockDir(opened)
	if err != nil {
		return fmt.Errorf("choosing ports: %w", err)
	}
	defer unlock()
	blocks := (count + portBlock - 1) / portBlock
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Else it is the usual.
search:
	for _, start := range rand.Perm(max((endPort(outgoing)-firstPort)/portBlock-blocks+1, 0)) {
		first := firstPort + start*portBlock
		var links []string
		for block := range blocks {
			port := first + block*portBlock
			link := filepath.Join(opened, strconv.Itoa(port))
			if !vacate(link) || !blockIsFree(port) {
				continue search
			}
			links = append(links, link)
		}
		for _, link := range links {
			if err := os.Symlink(owner, link); err != nil {
				return fmt.Errorf("choosing ports: %w", err)
			}
		}
		return save(first)
	}
	return fmt.Errorf("no run of %d ports is free: remove the directories of the clusters in %s that you no longer need", count, claims)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// vacate reports whether a claim is absent, or was stale and is now.
func vacate(link string) bool {
	if owner, err := os.Readlink(link); err == nil {
		if _, err := os.Stat(owner); !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	err := os.Remove(link)
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

func blockIsFree(first int) bool {
	for port := first; port < first+portBlock; port++ {
		// A child that is being started would keep a copy of the socket for a moment.
		syscall.ForkLock.RLock()
		listener, err := net.Listen("tcp", loopback(port))
		if err == nil {
			err = listener.Close()
		}
		syscall.ForkLock.RUnlock()
		if err != nil {
			return false
		}
	}
	return true
}

// lockDir waits until no other process holds the directory.
func lockDir(path string) (unlock func(), err error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		dir.Close()
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return func() {
		// Closing is not enough, since a child that is being started has a copy of the descriptor.
		_ = syscall.Flock(int(dir.Fd()), syscall.LOCK_UN)
		dir.Close()
	}, nil
}
