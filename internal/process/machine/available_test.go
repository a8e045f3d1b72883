package machine

import (
	"testing"
	"testing/fstest"
)

func TestAvailableMemoryIsTheLeastThatAnyLimitLeaves(t *testing.T) {
	const group = "proc/self/cgroup"
	for want, files := range map[int64]map[string]string{
		8 << 10: {group: "0::/job\n", "sys/fs/cgroup/job/memory.max": "max\n"},
		650: {
			group: "0::/job/mount\n", "sys/fs/cgroup/job/mount/memory.max": "900\n",
			"sys/fs/cgroup/job/memory.max": "1000\n", "sys/fs/cgroup/job/memory.stat": "anon 300\nfile 600\nshmem 50\n",
		},
		400: { // A container sees its own cgroup at the top.
			group: "4:memory:/docker/1\n0::/\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "500\n",
			"sys/fs/cgroup/memory/memory.stat": "rss 7\ntotal_rss 100\n",
		},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 16 kB\nMemAvailable:   8 kB\n")}}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := available(root); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
	if got := Available(); got <= 0 || got > Memory() {
		t.Errorf("%d bytes of this machine's %d are available", got, Memory())
	}
}
