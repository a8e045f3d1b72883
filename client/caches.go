package client

// maxGrownMetadata holds half a million files. More would cost the collector too much time, since records are full of pointers.
const maxGrownMetadata = 384 << 20

// CachedBytes returns how much file data and metadata is in memory.
func (c *Client) CachedBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reader.Counters().MemoryBytes + c.tree.Cache().Bytes()
}

// SetCacheBytes changes how much of those may be in memory. Neither gets less than Config.CacheBytes gives it.
func (c *Client) SetCacheBytes(limit int64) {
	metadata := max(min(limit/4, maxGrownMetadata), c.config.CacheBytes/2)
	c.reader.SetMemoryBytes(max(limit-metadata, c.config.CacheBytes))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.SetCacheBytes(metadata)
}
