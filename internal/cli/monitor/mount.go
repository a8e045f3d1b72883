package monitor

import (
	"context"
	"errors"

	"github.com/realmfs/realmfs/client"
)

// Mount watches a mount's client, which is nil until it has reached the cluster.
func Mount(connected func() *client.Client) Source { return mount(connected) }

type mount func() *client.Client

func (m mount) ready(context.Context) error {
	c := m()
	switch {
	case c == nil:
		return errors.New("it has yet to reach the cluster")
	case c.Counters().Stuck:
		return errors.New("it has lost writes, and refuses changes until that is reported")
	}
	return nil
}

func (m mount) measure(_ context.Context, s sheet) {
	c := m()
	if c == nil {
		return
	}
	counters := c.Counters()
	s.byMethod("mount_calls", "Calls to servers. Each attempt is one.", counters.Calls)
	s.counter("mount_commits", "Commits sent to shards.", counters.Commits)
	s.counter("mount_written_bytes", "File data sent to stores, one copy counted.", counters.StagedBytes)
	s.counter("mount_fetched_bytes", "File data read from stores.", counters.FetchedBytes)
	s.counter("mount_site_cache_read_bytes", "File data read from site caches.", counters.SiteBytes)
	s.counter("mount_site_cache_bypassed_reads", "Reads that went to the stores because no site cache worked.", counters.SiteBypassed)
	s.counter("mount_cache_hits", "Reads that the mount's own cache answered.", counters.CacheHits)
	s.counter("mount_cache_misses", "Reads that it did not.", counters.CacheMisses)
	s.counter("mount_disk_cache_read_bytes", "File data read from the cache on the local disk.", counters.DiskCache.ReadBytes)
	s.counter("mount_disk_cache_written_bytes", "File data put in that cache.", counters.DiskCache.WrittenBytes)
	s.counter("mount_disk_cache_skipped_bytes", "File data left out of that cache, because its disk was slow, full or failing.", counters.DiskCache.SkippedBytes)
	s.counter("mount_disk_cache_damaged", "Files in that cache that could not be read, or failed their checksums.", counters.DiskCache.Damaged)
	s.counter("mount_sessions_lost", "Sessions that were fenced, or had writes refused.", counters.SessionsLost)
	s.gauge("mount_dirty_bytes", "Writes that are not committed yet.", uint64(counters.DirtyBytes))
	s.gauge("mount_cached_bytes", "File data in the mount's own cache.", uint64(counters.CachedBytes))
}
