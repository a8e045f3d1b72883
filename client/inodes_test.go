package client

import (
	"runtime"
	"strconv"
	"testing"
	"time"
)

func TestTheCacheOfNamesDoesNotGrowWithTheNamesThatPassThrough(t *testing.T) {
	liveHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only moves what is in pools aside.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	c := &Client{names: map[name]named{}}
	for i := range 20 * maxCached {
		c.remember(name{Root, strconv.Itoa(i)}, Node{Ino: 2049}, stamp{at: time.Now()})
	}
	with := liveHeap()
	c.names = nil
	if size := with - liveHeap(); size > 4<<20 {
		t.Errorf("at most %d names take %d bytes", maxCached, size)
	}
	runtime.KeepAlive(c)
}
