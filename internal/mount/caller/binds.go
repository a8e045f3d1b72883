package caller

import (
	"os"
	"strings"
)

// BoundNames returns, in the order of a thread's table, the sources of its binds that lie in a directory whose name has some prefix.
// It finds none in this process's own namespace.
func BoundNames(thread uint32, prefix string) (names []string) {
	theirs, _ := os.Readlink(pathOf(thread, "ns/mnt"))
	if ours, err := os.Readlink("/proc/self/ns/mnt"); err == nil && ours == theirs { // Reading a table can take long.
		return nil
	}
	for line := range strings.Lines(read(thread, "mountinfo")) {
		_, rest, _ := strings.Cut(line, "/"+prefix)
		source, _, _ := strings.Cut(rest, " ")
		if parts := strings.Split(source, "/"); len(parts) > 1 {
			names = append(names, parts[1])
		}
	}
	return names
}
