package machine

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Available returns how many more bytes programs can take before the machine, or a cgroup that
// this process is in, runs out of memory. The kernel's cache of files counts as available.
func Available() int64 { return available(os.DirFS("/")) }

// cgroupFiles says where a version of cgroups keeps its limit, and which counts of memory.stat cannot be reclaimed.
type cgroupFiles struct{ top, limit, private, shared string }

// cgroupVersions goes by the controllers in a line of /proc/self/cgroup.
var cgroupVersions = map[string]cgroupFiles{
	"memory": {"sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_rss", "total_shmem"},
	"":       {"sys/fs/cgroup", "memory.max", "anon", "shmem"},
}

func available(root fs.FS) int64 {
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...)) // A file that is missing sets no limit.
		return strings.TrimSpace(string(text))
	}
	least := numberAfter("MemAvailable:", read("proc/meminfo")) << 10
	for line := range strings.SplitSeq(read("proc/self/cgroup"), "\n") {
		_, line, _ = strings.Cut(line, ":")
		controllers, group, _ := strings.Cut(line, ":")
		files, more := cgroupVersions[controllers]
		for ; more; group, more = path.Dir(group), group != path.Dir(group) {
			limit, err := strconv.ParseInt(read(files.top, group, files.limit), 10, 64)
			if err == nil && limit < math.MaxInt64/2 {
				counts := read(files.top, group, "memory.stat")
				least = min(least, limit-numberAfter(files.private, counts)-numberAfter(files.shared, counts))
			}
		}
	}
	return max(least, 0)
}

// numberAfter returns 0 if the text has no number after the word.
func numberAfter(word, text string) (number int64) {
	words := strings.Fields(text)
	if i := slices.Index(words, word); i >= 0 && i+1 < len(words) {
		number, _ = strconv.ParseInt(words[i+1], 10, 64)
	}
	return number
}
