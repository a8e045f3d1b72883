package client

import (
	"bufio"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
)

// ReadLeasesVariable names the environment variable that, set to 1, stands for Config.ReadLeases.
const ReadLeasesVariable = "REALMFS_READ_LEASES"

// takesReadLeases reports whether the client may rely on its clocks to end a lease. No clock in
// a virtual machine is sure to show a pause, so there it needs the operator's word.
func (config Config) takesReadLeases(root fs.FS) bool {
	told, _ := strconv.ParseBool(os.Getenv(ReadLeasesVariable)) // Anything unclear is a no.
	return !config.NoReadLeases && (config.ReadLeases || told || isOnNoHypervisor(root))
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
