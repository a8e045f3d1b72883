package tuning

import (
	"testing"
	"testing/fstest"
)

func TestMemoryIsTheLeastOfTheMachinesAndTheCgroups(t *testing.T) {
	for want, files := range map[int64]map[string]string{
		8 << 30: {"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"},
		1000:    {"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "2000\n", "sys/fs/cgroup/a/memory.high": "1000\n"},
		2000:    {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "2000\n"},
		3000:    {"proc/self/cgroup": "5:cpu:/x\n4:memory:/docker/1\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "3000\n"},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:        8388608 kB\nMemFree: 1 kB\n")}}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := memoryLimit(root); got != want {
			t.Errorf("with %v the limit is %d, not %d", files, got, want)
		}
	}
}
