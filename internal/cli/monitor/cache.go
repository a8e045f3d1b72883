package monitor

import (
	"context"
	"errors"

	"github.com/realmfs/realmfs/client/sitecache"
	"github.com/realmfs/realmfs/internal/wire"
)

// Cache watches a site cache, which is nil until it has reached the cluster.
func Cache(running func() *sitecache.Cache, served *wire.Tally) Source { return cache{running, served} }

type cache struct {
	running func() *sitecache.Cache
	served  *wire.Tally
}

func (c cache) ready(context.Context) error {
	if c.running() == nil {
		return errors.New("it has yet to reach the cluster")
	}
	return c.running().Ready()
}

func (c cache) measure(_ context.Context, s sheet) {
	if c.running() == nil {
		return
	}
	counters := c.running().Counters()
	s.served(c.served)
	s.counter("cache_served_bytes", "File data sent to mounts.", counters.ServedBytes)
	s.counter("cache_fetched_bytes", "File data read from the stores, over the link.", counters.FetchedBytes)
	s.counter("cache_misses", "Versions that the cache had to fetch.", counters.Misses)
	s.counter("cache_refused_reads", "Reads that came without a permit.", counters.Refused)
	s.counter("cache_disk_read_bytes", "File data read from the cache's disk.", counters.Disk.ReadBytes)
	s.counter("cache_disk_written_bytes", "File data put on that disk.", counters.Disk.WrittenBytes)
	s.counter("cache_disk_skipped_bytes", "File data left off that disk, because it was slow, full or failing.", counters.Disk.SkippedBytes)
	s.counter("cache_disk_damaged", "Files on that disk that could not be read, or failed their checksums.", counters.Disk.Damaged)
	s.gauge("cache_fetches", "Versions that are being fetched, or wait for their turn.", uint64(counters.Fetching))
	s.gauge("cache_window_bytes", "How much file data may be on its way over the link.", uint64(counters.WindowBytes))
	s.seconds("cache_round_trip", "The time of the quickest recent call to the cluster.", counters.RoundTrip)
}
