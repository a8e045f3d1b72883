package kernelcache

import "github.com/realmfs/realmfs/client"

// TakeBack precedes a hand-over, since the next program knows of no loan. It reports whether the kernel keeps nothing any more.
func (c *Cache) TakeBack() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, nodes := range c.attrs {
		for node := range nodes {
			c.kernel.ForgetAttr(node)
		}
	}
	clear(c.attrs)
	return len(c.names) == 0
}

// OverdueName returns one to which rule 6 applied in an earlier program, where the kernel had it at the given place.
func OverdueName(at client.Place) *Name { return &Name{answer: Answer{At: at}, isOverdue: true} }
