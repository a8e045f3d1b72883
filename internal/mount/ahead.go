package mount

import (
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
)

// A mount that is used seldom finds every name on a path expired, and the kernel asks
// for them one after another. So at the first, the mount reads the path of the call and
// has all of its directories confirmed at once. The later lookups are answered from that.
//
// Such an answer is no better than the kernel's own cache, and is treated alike: it
// expires a second after the shard was asked, and the call's last request checks it. It
// is never given for a call's last name, on which EEXIST rests, nor to a retry.

// passThrough answers the lookup of a directory that the caller only passes, if it can.
func (r *request) passThrough(held *edge) (client.Attr, bool) {
	if held == nil || r.retry != nil || !held.child.id.IsDir() || len(r.table.way(r.node, []string{held.name})) == 0 {
		return client.Attr{}, false
	}
	name := held.name
	passed, last := r.thread.Call().Passes()
	from := slices.Index(passed, name)
	if from < 0 || name == last {
		return client.Attr{}, false
	}
	way := r.table.way(r.node, passed[from:])
	if len(way) == 0 {
		return client.Attr{}, false
	}
	r.client.Renew(r.ctx, way)
	attr, ok := r.client.CachedLookup(client.Place{Dir: r.node.id, Name: name})
	return attr, ok && attr.Node == way[0].Dir
}

// enterRoot begins sooner, when the kernel asks for the root's permissions. A wrong
// guess at where the path enters the mount costs only time.
func (r *request) enterRoot() {
	passed, _ := r.thread.Call().Passes()
	var longest []client.Edge
	for from := range passed {
		if way := r.table.way(r.node, passed[from:]); len(way) > len(longest) {
			longest = way
		}
	}
	if len(longest) > 0 {
		r.client.Renew(r.ctx, append(longest, client.Edge{Dir: client.Root}))
	}
}

// way follows names for as long as the kernel holds them, and may cache them, as live directories.
func (t *table) way(dir *node, names []string) (way []client.Edge) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	for _, name := range names {
		e := dir.dentries[name]
		if e == nil || !e.child.id.IsDir() || e.child.id.ReadOnly() || !t.mayCache(e, now) {
			break
		}
		way, dir = append(way, client.Edge{Parent: dir.id, Name: name, Dir: e.child.id}), e.child
	}
	return way
}
