package records

import "github.com/realmfs/realmfs/internal/meta/kv"

const (
	// recentBytes bounds each of the two generations of recent records.
	recentBytes    = 512 << 10
	recentOverhead = 64
)

// recent remembers the live records that commands have lately read or written,
// and the absent ones too: a save touches the same few again and again, and each
// search of the state costs as much as the rest of its step. Only a Writer adds
// to it, so readers need no lock. Its values are never changed.
type recent struct {
	young, old map[string]value
	bytes      int // Of young.
}

func (c *recent) get(key kv.Key) (v value, known bool) {
	if v, known = c.young[string(key)]; !known {
		v, known = c.old[string(key)]
	}
	return v, known
}

func (c *recent) set(key kv.Key, v value) {
	if c.young == nil || c.bytes > recentBytes {
		c.old, c.young, c.bytes = c.young, map[string]value{}, 0
	}
	c.young[string(key)] = v
	c.bytes += recentOverhead + len(key) + len(v)
}
