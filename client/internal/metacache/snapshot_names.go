package metacache

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxSnapshotNames bounds the names that are remembered. A client reads few snapshots at a time.
	maxSnapshotNames = 256
	// busyAfter is how many lookups in a row make a promise worth asking for. It delays the
	// snapshot's deletion, so a program that only looks at one file does not ask.
	busyAfter = 4
	// confirmEvery renews a promise before it runs out, for as long as the name is in use.
	confirmEvery = 300 * time.Millisecond
)

// SnapshotName is what a name in a directory's .snap last stood for.
type SnapshotName struct {
	Sequence uint64
	Dir      uint64 // On which it was taken,
	Own      string // and its name there.
	DirTag   uint64 // Of the directory whose .snap has the name, or 0.
	Position uint64 // The client's, when it last asked for the name.
	Token    uint64 // Names this reader's promises. The cache draws it.

	promised time.Time // When the latest request that the timeline granted was sent.
	asked    time.Time // When the latest request was sent.
	used     time.Time
	streak   int // Lookups, each soon after the one before.
}

// SnapshotName returns nil for a name that has not been seen.
func (c *Cache) SnapshotName(dir uint64, name string) *SnapshotName {
	return c.snapshotNames[place{dir, name}]
}

// NoteSnapshotName remembers a shard's answer.
func (c *Cache) NoteSnapshotName(dir uint64, name string, found SnapshotName) {
	known := c.SnapshotName(dir, name)
	if known != nil && known.Sequence == found.Sequence {
		known.Position, known.DirTag = found.Position, cmp.Or(found.DirTag, known.DirTag)
		return
	}
	if len(c.snapshotNames) >= maxSnapshotNames {
		clear(c.snapshotNames)
	}
	found.Token = rand.Uint64()
	c.snapshotNames[place{dir, name}] = &found
}

// SurrenderSnapshotName forgets a name, and returns the token of its promises or 0. No promise
// under that token is used afterwards, even if it is still on its way.
func (c *Cache) SurrenderSnapshotName(dir uint64, name string) (token uint64) {
	known := c.SnapshotName(dir, name)
	if known == nil {
		return 0
	}
	delete(c.snapshotNames, place{dir, name})
	return known.Token
}

// UseSnapshotName notes a lookup that begins now. It reports whether the timeline's promise covers that
// moment, and whether the caller should ask for a new one.
func (c *Cache) UseSnapshotName(s *SnapshotName, now time.Time) (promised, ask bool) {
	if now.Sub(s.used) > confirmEvery {
		s.streak = 0
	}
	s.used, s.streak = now, s.streak+1
	ask = s.streak >= busyAfter && now.Sub(s.asked) >= confirmEvery
	if ask {
		s.asked = now
	}
	return wire.IsWithin(c.termLength, s.promised, now), ask
}

// Promised notes that the timeline has granted a request that was sent at the given time.
func (s *SnapshotName) Promised(sent time.Time) {
	if sent.After(s.promised) {
		s.promised = sent
	}
}
