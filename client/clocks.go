package client

import (
	"bufio"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
)

// ReadLeasesVariable names the environment variable that, set to 1, stands for Config.ReadLeases, and set to 0 for Config.NoReadLeases.
const ReadLeasesVariable = "REALMFS_READ_LEASES"

// takesReadLeases reports whether the client may rely on its clocks to end a lease. No clock in
// a virtual machine is sure to show a pause, so there it needs the operator's word.
func (config Config) takesReadLeases(root fs.FS) bool {
	if told, err := strconv.ParseBool(os.Getenv(ReadLeasesVariable)); err == nil {
		return told && !config.NoReadLeases
	}
	return !config.NoReadLeases && (config.ReadLeases || isOnNoHypervisor(root))
}

// TrustsClocks is false on a machine that may be paused without its clocks showing that. Such a
// client cannot tell when a lease ends or how old a record is, so it hears from a shard in every call.
func (c *Client) TrustsClocks() bool { return !c.config.NoReadLeases }

// goesByNoClock reports whether each read of an open file must ask its shard.
// Nobody changes a snapshot. A write lease is no proof, since a fence may have ended it.
func (c *Client) goesByNoClock(n *inode) bool {
	return c.config.NoReadLeases && n.node.Snapshot == 0
}

// isOnNoHypervisor says no if it cannot tell, as on processors other than x86.
func isOnNoHypervisor(root fs.FS) bool {
	if _, err := fs.Stat(root, "sys/hypervisor/type"); err == nil {
		return false // Xen's guests need not have the flag.
	}
	file, err := root.Open("proc/cpuinfo")
	if err != nil {
		return false
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if name, flags, _ := strings.Cut(lines.Text(), ":"); strings.TrimSpace(name) == "flags" {
			return !slices.Contains(strings.Fields(flags), "hypervisor")
		}
	}
	return false
}
