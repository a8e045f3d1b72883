// Package cache keeps file data and object maps in memory, by version. A version's bytes never
// change, so nothing here can go stale: entries leave only to make room, least
// recently used first. However many readers want a piece, it is fetched once.
package cache

import (
	"container/list"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// entryCost stands for the bookkeeping, so that tiny files are bounded too.
const entryCost = 512

// Piece is data that is cached, or on its way.
type Piece[K comparable, V any] struct {
	Key  K
	Done chan struct{} // Closed once Data or Err is set.
	Data V
	Err  error
	Note atomic.Value // For the cache's user.

	cost  int64
	place *list.Element // Nil while it is on its way, and once it has been dropped.
}

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mu     sync.Mutex
	limit  int64
	pieces map[K]*Piece[K, V]
	recent list.List // Newest first.
	bytes  int64
}

// New returns a cache that holds at most limit bytes.
func New[K comparable, V any](limit int64) *Cache[K, V] {
	return &Cache[K, V]{limit: limit, pieces: map[K]*Piece[K, V]{}}
}

// Find returns a piece if it is here or on its way, or else nil.
func (c *Cache[K, V]) Find(key K) *Piece[K, V] {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(key)
}

func (c *Cache[K, V]) find(key K) *Piece[K, V] {
	piece := c.pieces[key]
	if piece != nil && piece.place != nil {
		c.recent.MoveToFront(piece.place)
	}
	return piece
}

// Claim returns a piece. If it is new, the caller must fetch it and call Fill.
func (c *Cache[K, V]) Claim(key K) (piece *Piece[K, V], isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if piece = c.find(key); piece != nil {
		return piece, false
	}
	piece = &Piece[K, V]{Key: key, Done: make(chan struct{})}
	c.pieces[key] = piece
	return piece, true
}

// Fill hands the result of a fetch to those who wait. The size is how many bytes of
// memory the data takes. A failure is not kept.
func (c *Cache[K, V]) Fill(piece *Piece[K, V], data V, size int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	piece.Data, piece.Err = data, err
	close(piece.Done)
	if err != nil {
		delete(c.pieces, piece.Key)
		return
	}
	piece.cost, piece.place = int64(size)+entryCost, c.recent.PushFront(piece)
	c.bytes += piece.cost
	c.shrinkTo(c.limit)
}

// Demote makes a piece the next to be dropped, if it is here.
func (c *Cache[K, V]) Demote(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if piece := c.pieces[key]; piece != nil && piece.place != nil {
		c.recent.MoveToBack(piece.place)
	}
}

// Limit returns how much the cache may hold.
func (c *Cache[K, V]) Limit() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limit
}

// SetLimit changes that, and drops what no longer fits.
func (c *Cache[K, V]) SetLimit(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	c.shrinkTo(limit)
}

// Clear drops all pieces but those that are on their way.
func (c *Cache[K, V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shrinkTo(0)
}

func (c *Cache[K, V]) shrinkTo(limit int64) {
	for c.bytes > limit {
		c.drop(c.recent.Back().Value.(*Piece[K, V]))
	}
}

func (c *Cache[K, V]) drop(piece *Piece[K, V]) {
	c.recent.Remove(piece.place)
	delete(c.pieces, piece.Key)
	c.bytes, piece.place = c.bytes-piece.cost, nil
}

// Drop takes a piece out, if it is here.
func (c *Cache[K, V]) Drop(piece *Piece[K, V]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if piece.place != nil {
		c.drop(piece)
	}
}

// Pieces returns all that are here or on their way.
func (c *Cache[K, V]) Pieces() []*Piece[K, V] {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.AppendSeq(make([]*Piece[K, V], 0, len(c.pieces)), maps.Values(c.pieces))
}

// Bytes returns how much is cached.
func (c *Cache[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
