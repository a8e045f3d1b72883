package engine

import (
	"errors"
	"maps"
	"slices"
)

// GroupSizes returns what each replica group takes of the disk, without garbage.
// Versions share bytes only within a group, so a blob counts for its origin's.
// Of the trash only the headers count, which shows that a last copy may be found here.
func (e *Engine) GroupSizes() map[uint32]int64 {
	e.mu.RLock()
	defer e.mu.RUnlock()
	sizes := maps.Clone(e.groupSizes)
	for group, bytes := range e.trash.groups {
		sizes[group] -= bytes
	}
	return sizes
}

func (c *change) growGroup(group uint32, by int64) {
	c.e.groupSizes[group] += by
	if !slices.Contains(c.groups, group) {
		c.groups = append(c.groups, group)
	}
}

func (c *change) saveGroupSizes() {
	for _, group := range c.groups {
		if size := c.e.groupSizes[group]; size > 0 {
			c.set(groupKey(group), appendVarints(nil, uint64(size)))
		} else {
			delete(c.e.groupSizes, group)
			c.delete(groupKey(group))
		}
	}
}

func (e *Engine) loadGroupSizes() error {
	err := e.scan([]byte{'g'}, []byte{'g' + 1}, func(key, value []byte) (bool, error) {
		id, size := decoder{rest: key[1:]}, decoder{rest: value}
		e.groupSizes[bigEndian.Uint32(id.bytes(4))] = int64(size.uint64())
		return true, errors.Join(id.finish(), size.finish())
	})
	if err != nil || e.groupSizesAddUp() {
		return err
	}
	// An earlier release has written to the index, and kept no sizes.
	return e.update(func(c *change) {
		for group, size := range e.groupSizes {
			c.growGroup(group, -size)
		}
		c.err = e.scan([]byte{'b'}, []byte{'b' + 1}, func(_, value []byte) (bool, error) {
			b, err := decodeBlob(value)
			if err == nil {
				c.growGroup(b.origin.Group, b.footprint())
			}
			return true, err
		})
	})
}

// groupSizesAddUp reports whether the groups together take what the segments hold.
func (e *Engine) groupSizesAddUp() bool {
	var difference int64
	for _, size := range e.groupSizes {
		difference += size
	}
	for _, segment := range e.segments {
		difference -= segment.footprint()
	}
	return difference == 0
}
