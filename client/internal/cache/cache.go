// Package cache keeps file data in memory, by version. A version's bytes never
// change, so nothing here can go stale: entries leave only to make room, least
// recently used first. However many readers want a piece, it is fetched once.
package cache

import (
	"container/list"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
)

// entryCost stands for the bookkeeping, so that tiny files are bounded too.
const entryCost = 512

// Key names a range of a version.
type Key struct {
	Session, Number uint64
	Digest          realm.Digest
	Offset, Length  int
}

// Piece is data that is cached, or on its way.
type Piece struct {
	Key  Key
	Done chan struct{} // Closed once Data or Err is set.
	Data []byte
	Err  error

	place *list.Element // Nil while it is on its way.
}

// Cache is safe for concurrent use.
type Cache struct {
	limit int64

	mu     sync.Mutex
	pieces map[Key]*Piece
	recent list.List // Newest first.
	bytes  int64
}

// New returns a cache that holds at most limit bytes.
func New(limit int64) *Cache { return &Cache{limit: limit, pieces: map[Key]*Piece{}} }

// Find returns a piece if it is here or on its way, or else nil.
func (c *Cache) Find(key Key) *Piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(key)
}

func (c *Cache) find(key Key) *Piece {
	piece := c.pieces[key]
	if piece != nil && piece.place != nil {
		c.recent.MoveToFront(piece.place)
	}
	return piece
}

// Claim returns a piece. If it is new, the caller must fetch it and call Fill.
func (c *Cache) Claim(key Key) (piece *Piece, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if piece = c.find(key); piece != nil {
		return piece, false
	}
	piece = &Piece{Key: key, Done: make(chan struct{})}
	c.pieces[key] = piece
	return piece, true
}

// Fill hands the result of a fetch to those who wait. A failure is not kept.
func (c *Cache) Fill(piece *Piece, data []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	piece.Data, piece.Err = data, err
	close(piece.Done)
	if err != nil {
		delete(c.pieces, piece.Key)
		return
	}
	piece.place = c.recent.PushFront(piece)
	c.bytes += piece.cost()
	for c.bytes > c.limit {
		oldest := c.recent.Remove(c.recent.Back()).(*Piece)
		delete(c.pieces, oldest.Key)
		c.bytes -= oldest.cost()
	}
}

func (p *Piece) cost() int64 { return int64(cap(p.Data)) + entryCost }

// Bytes returns how much is cached.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
