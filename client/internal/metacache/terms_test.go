package metacache

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var (
	root  = ID{Ino: uint64(realm.Root)}
	shard = realm.Root.Shard()
	lease = wire.ContentsLease(root.Ino)
)

// miss takes in an answer that grants the root's lease and says that a name is absent there.
func miss(c *Cache, tick uint64, news *pb.Leases) {
	news.Granted = []uint64{uint64(lease)}
	c.Hear(shard, news)
	c.Accept(shard, Request{Tick: tick, At: time.Now()}, news).Name(root.Ino, "name", nil)
}

func TestWhatTheCacheMayUse(t *testing.T) {
	recall := &pb.Leases{Term: 1, Serial: 1, Latest: 1, Recalled: []uint64{uint64(lease)}}
	first := func() *pb.Leases { return &pb.Leases{Term: 1, Serial: 1} }
	for name, test := range map[string]struct {
		usable bool
		events func(*Cache)
	}{
		"a grant": {true, func(c *Cache) { miss(c, 1, first()) }},
		"a grant and its recall": {false, func(c *Cache) {
			miss(c, 1, first())
			c.Hear(shard, recall)
		}},
		"a grant that its recall has overtaken": {false, func(c *Cache) {
			c.Hear(shard, recall)
			miss(c, 1, first())
		}},
		"a newer grant and a repeat of the recall": {true, func(c *Cache) {
			c.Hear(shard, recall)
			miss(c, 1, &pb.Leases{Term: 1, Serial: 1, Latest: 1})
			c.Hear(shard, recall)
		}},
		"a grant and a renewal under a new record": {false, func(c *Cache) {
			miss(c, 1, first())
			renewal := &pb.Leases{Term: 1, Serial: 2}
			c.Hear(shard, renewal)
			c.Accept(shard, Request{Tick: 2, At: time.Now()}, renewal)
		}},
		"a late grant of an earlier leader": {false, func(c *Cache) {
			c.Hear(shard, &pb.Leases{Term: 2})
			miss(c, 1, first())
		}},
		"an answer that starts no term": {false, func(c *Cache) { miss(c, 1, &pb.Leases{Term: 1, Serial: 1, NoTerm: true}) }},
		"a grant during its own change": {false, func(c *Cache) {
			c.Surrender([]wire.ReadLease{lease}, nil)
			miss(c, 2, first())
		}},
		"a late grant from before the end of its own change": {false, func(c *Cache) {
			c.Surrender([]wire.ReadLease{lease}, nil)
			c.Resume([]wire.ReadLease{lease}, Request{Tick: 3})
			miss(c, 2, first())
		}},
	} {
		c := New(1<<20, time.Hour)
		test.events(c)
		_, _, source, known := c.Name(root, "name")
		if usable := known && c.RanSince(source.Source, time.Now()); usable != test.usable {
			t.Errorf("after %s, usable is %v", name, usable)
		}
	}
}
