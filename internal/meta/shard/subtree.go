package shard

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What lies in a snapshot needs no lease, so a client may be sent much more of it than it has asked
// for so far. journal/reading-snapshots-cold.md has the figures.

const (
	// maxUnaskedListing is the most entries of a directory that is listed before anybody has entered it.
	// Otherwise one directory of frames would take the room of all its neighbours.
	maxUnaskedListing = 256
	// entryWork is what it costs to read an entry with its inode and its map, or to begin a listing.
	entryWork = 5 * time.Microsecond
	// skipWork is for stepping over a page of names, none of which is sent.
	skipWork = 32 * entryWork
)

func (l *leader) subtree(ctx context.Context, request *pb.SubtreeRequest) (*pb.SubtreeReply, error) {
	if request.Snapshot == 0 || len(request.Inos) > wire.MaxSubtreeEntries {
		return nil, wire.Malformed("a subtree must lie in a snapshot, below at most %d inodes", wire.MaxSubtreeEntries)
	}
	if err := l.catchUp(ctx, request.Snapshot); err != nil {
		return nil, err
	}
	var key subtreeKey
	position, err := l.view(request.Snapshot, func(r records.Reader) error {
		key = l.machine.subtreeKey(scopeOf(ctx, r), request)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if kept := l.findSubtree(key); kept != nil {
		return kept.reply(position), nil
	}
	walk := &subtreeWalk{leader: l, at: realm.Position(request.Snapshot), request: request, reply: &pb.SubtreeReply{Asked: &pb.ListReply{}}}
	kept, err := walk.runInTurn(ctx, key)
	if err != nil {
		return nil, err
	}
	return kept.reply(position), wire.Charge(ctx, wire.Cost{Work: walk.work()}) // This may wait, so it follows the caller's turn.
}

// subtreeWalk fills one reply.
type subtreeWalk struct {
	leader  *leader
	at      realm.Position
	request *pb.SubtreeRequest
	reply   *pb.SubtreeReply

	scope scope
	queue []*pb.Inode // The directories to list, in order.
	// What the walk has cost so far.
	entries, skips, climbs, bytes int
}

// runInTurn walks only if nobody ahead in the line has left the same answer.
func (w *subtreeWalk) runInTurn(ctx context.Context, key subtreeKey) (*keptSubtree, error) {
	l := w.leader
	leave, err := l.listers.enter(ctx, w.request.Snapshot) // In a launch, all clients read the same snapshot.
	if err != nil {
		return nil, err
	}
	defer leave()
	if err := cmp.Or(ctx.Err(), l.checkReign()); err != nil { // Either may have ended during the wait.
		return nil, err
	}
	if kept := l.findSubtree(key); kept != nil {
		return kept, nil
	}
	if key, err = w.runFrozen(ctx); err != nil {
		return nil, err
	}
	l.permitPages(ctx, w.reply.Asked)
	l.permitPages(ctx, w.reply.Listings...)
	return l.keepSubtree(key, w.reply), nil
}

// runFrozen reads a frozen state, so that commits go on meanwhile. It returns the answer's key in that state.
func (w *subtreeWalk) runFrozen(ctx context.Context) (key subtreeKey, _ error) {
	l := w.leader
	var frozen *kv.State
	_, err := l.view(w.request.Snapshot, func(r records.Reader) error {
		key = l.machine.subtreeKey(scopeOf(ctx, r), w.request)
		r, frozen = r.FreezeSnapshot(w.at)
		w.scope = scopeOf(ctx, r.CountingClimbs(&w.climbs))
		return nil
	})
	if err != nil {
		return key, err
	}
	w.run()
	return key, l.thaw(frozen)
}

func (w *subtreeWalk) run() {
	for _, ino := range w.request.Inos {
		if w.room() > 0 {
			w.addInode(ino, w.reply.Asked)
		}
	}
	for i := 0; i < len(w.queue) && w.room() > 0; i++ {
		w.addListing(w.queue[i], i == 0 && w.request.Needed)
	}
}

func (w *subtreeWalk) work() time.Duration {
	return time.Duration(w.entries)*entryWork + time.Duration(w.skips)*skipWork + time.Duration(w.climbs)*climbWork
}

// room returns how many more entries the reply may have.
func (w *subtreeWalk) room() int {
	if w.bytes >= maxListBytes {
		return 0
	}
	return int(min(w.request.Entries, wire.MaxSubtreeEntries)) - int(w.work()/entryWork)
}

// addListing adds all of a directory or nothing. A part would reach programs as a short page of a small directory.
func (w *subtreeWalk) addListing(dir *pb.Inode, needed bool) {
	if isLostPart(w.scope.Reader, realm.Ino(dir.Ino), w.at) {
		return
	}
	limit := w.room()
	if !needed {
		limit = min(limit, maxUnaskedListing)
	}
	page := &pb.ListReply{Dir: dir}
	resume := w.scope.List(realm.Ino(dir.Ino), nil, w.at, limit, page)
	for resume != nil {
		if w.skips++; w.room() <= 0 {
			return
		}
		resume = w.scope.List(realm.Ino(dir.Ino), resume, w.at, limit, page)
	}
	if page.More {
		if w.skips++; limit >= maxUnaskedListing {
			w.reply.Large = append(w.reply.Large, dir.Ino)
		}
		return
	}
	w.bytes += proto.Size(page)
	for _, entry := range page.Entries {
		if w.room() <= 0 {
			return
		}
		w.addInode(entry.Ino, page)
	}
	w.reply.Listings, w.entries = append(w.reply.Listings, page), w.entries+1
}

// addInode adds only what lives here and the caller may see. In a snapshot, whoever may see a directory may list it.
func (w *subtreeWalk) addInode(ino uint64, page *pb.ListReply) {
	size := w.leader.addInode(w.scope, grants{}, realm.Ino(ino), w.at, page)
	w.entries, w.bytes = w.entries+1, w.bytes+size
	if size > 0 && realm.Ino(ino).IsDir() {
		w.queue = append(w.queue, page.Inodes[len(page.Inodes)-1])
	}
}
