package tuning

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

// MetaCache returns how much memory a meta node's cache may take, if so many nodes share
// the machine. Together they get a quarter of it. The rest is for their heaps, and for the
// kernel's cache, which holds the same blocks compressed.
func MetaCache(nodes int) int64 { return memory() / 4 / int64(max(nodes, 1)) }

// IndexCache returns how much memory a store's index may take. It is a small share,
// because a machine may have dozens of stores.
func IndexCache() int64 { return min(memory()/256, 1<<30) }

func memory() int64 {
	const unknown = 1 << 30
	limit := memoryLimit(os.DirFS("/"))
	if limit == math.MaxInt64 {
		return unknown
	}
	return limit
}

// memoryLimit returns the machine's memory, or less if a cgroup of this process has a limit.
func memoryLimit(root fs.FS) int64 {
	limit := int64(math.MaxInt64)
	lower := func(text string, unit int64) {
		number, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
		if err == nil && number > 0 { // No limit is written as "max".
			limit = min(limit, number*unit)
		}
	}
	read := func(name ...string) string {
		data, _ := fs.ReadFile(root, path.Join(name...)) // What is not there sets no limit.
		return string(data)
	}
	for line := range strings.Lines(read("proc/meminfo")) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "MemTotal:" {
			lower(fields[1], 1<<10)
		}
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 || !path.IsAbs(fields[2]) {
			continue
		}
		// The limits of the groups above count too. In a container, only the top one may be visible.
		for group, done := fields[2], false; !done; group, done = path.Dir(group), group == "/" {
			switch fields[1] {
			case "":
				lower(read("sys/fs/cgroup", group, "memory.max"), 1)
				lower(read("sys/fs/cgroup", group, "memory.high"), 1)
			case "memory":
				lower(read("sys/fs/cgroup/memory", group, "memory.limit_in_bytes"), 1)
			}
		}
	}
	return limit
}
