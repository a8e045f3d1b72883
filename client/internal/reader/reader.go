// Package reader fetches file data for a client, reads ahead, and caches what it has fetched in
// memory and on a local disk.
//
// Everything is keyed by version. A version's bytes never change, so nothing here can go stale,
// and the package knows nothing of sessions or leases. A read has two steps: Plan decides from the
// file's metadata which versions it needs, and Read fetches and copies them. Only the cache on disk
// survives a crash.
package reader

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// Config says where a Reader finds data, and where it keeps it.
type Config struct {
	// Fetch returns up to length bytes of a version from the stores, and no fewer than least.
	Fetch       func(ctx context.Context, version *pb.Version, offset, length, least int) ([]byte, error)
	MemoryBytes int64
	Disk        *diskcache.Cache // Nil for none. The Reader closes it.
	// Count, if set, is told the size of each such fetch, with the Plan.Dir of the read that began it.
	Count func(dir uint64, bytes int)
	// Cluster and Era are part of each key on the disk, which other clusters' clients may have used.
	Cluster, Era func() uint64
}

// Reader is safe for concurrent use.
type Reader struct {
	config       Config
	memory       *cache.Cache[rangeKey, []byte]
	hits, misses atomic.Uint64
	guesses      guesses
	link         link

	ctx     context.Context // Ends the fetches, which outlive the reads that start them.
	cancel  context.CancelFunc
	mu      sync.Mutex // Keeps a fetch from starting once Close waits for the fetches.
	fetches sync.WaitGroup
}

// New returns a Reader that fetches until the context ends or Close is called.
func New(ctx context.Context, config Config) *Reader {
	r := &Reader{config: config, memory: cache.New[rangeKey, []byte](config.MemoryBytes)}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// Close ends the fetches, waits for them, and closes the cache on disk.
func (r *Reader) Close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.fetches.Wait()
	if r.config.Disk != nil {
		r.config.Disk.Close()
	}
}

// Counters say how the caches have fared.
type Counters struct {
	Hits, Misses uint64 // Of the cache in memory. A range that is on its way is a hit.
	MemoryBytes  int64
	Disk         diskcache.Counters
}

// Counters returns the present counts.
func (r *Reader) Counters() Counters {
	counters := Counters{Hits: r.hits.Load(), Misses: r.misses.Load(), MemoryBytes: r.memory.Bytes()}
	if r.config.Disk != nil {
		counters.Disk = r.config.Disk.Counters()
	}
	return counters
}

// SetMemoryBytes changes how much the cache in memory may hold.
func (r *Reader) SetMemoryBytes(limit int64) { r.memory.SetLimit(limit) }

// Read fills the first plan.Length bytes of p. If the context ends first, it returns that one's error.
func (r *Reader) Read(ctx context.Context, plan *Plan, p []byte) error {
	// The pieces are kept here as well, in case the cache is too small for them.
	pieces := make([]*cachedRange, len(plan.ahead))
	asked := 0
	for _, object := range plan.neighbours {
		r.fetch(plan, object, 0, realm.ObjectSize)
	}
	for i, part := range plan.parts {
		for ; plan.stream && asked < min(len(plan.ahead), i+1+int(plan.window)); asked++ {
			if object := plan.ahead[asked]; object != nil {
				pieces[asked] = r.fetch(plan, object, 0, realm.ObjectSize)
			}
		}
		buffer := p[:part.To-part.From]
		if err := r.readPart(ctx, plan, part, pieces[i], buffer); err != nil {
			return err
		}
		p, pieces[i] = p[len(buffer):], nil
	}
	return nil
}

// readPart takes the committed bytes from whole, or from blocks if that is nil.
func (r *Reader) readPart(ctx context.Context, plan *Plan, part part, whole *cachedRange, buffer []byte) error {
	filled, committed := 0, min(part.To, part.Keep)-part.From
	var pieces []*cachedRange
	if whole != nil {
		pieces = []*cachedRange{whole}
	} else if part.base != nil {
		pieces = r.fetchBlocks(plan, part.base, part.From, part.From+committed)
	}
	for _, piece := range pieces {
		if err := await(ctx, piece); err != nil {
			return err
		}
		if len(piece.Data) < min(piece.Key.length, part.From+committed-piece.Key.offset) {
			return fmt.Errorf("a version is shorter than its object: %w", stores.ErrGone)
		}
		filled += copy(buffer[filled:committed], piece.Data[part.From+filled-piece.Key.offset:])
	}
	clear(buffer[filled:])
	part.Dirty.CopyTo(buffer, part.From)
	return nil
}

func await(ctx context.Context, piece *cachedRange) error {
	select {
	case <-piece.Done: // A mount takes a call of ctx.Done as the sign that its request has to wait.
		return piece.Err
	default:
	}
	select {
	case <-piece.Done:
		return piece.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// VersionKey names a version in a map. The stores end a version where its permit does, and a snapshot may show more
// of it than the live file. So each permitted length counts as a version of its own.
type VersionKey struct {
	session, number uint64
	digest          realm.Digest
	permitted       uint32
}

// KeyOf returns the key of a version.
func KeyOf(v *pb.Version) VersionKey {
	return VersionKey{v.GetSession(), v.GetNumber(), wire.DigestOf(v), warrant.PermittedLength(v)}
}

// rangeKey names a range of a version.
type rangeKey struct {
	version        VersionKey
	offset, length int
}

type cachedRange = cache.Piece[rangeKey, []byte]

func wholeKey(object *pb.Object) rangeKey {
	return rangeKey{KeyOf(object.Version), 0, realm.ObjectSize}
}

// hasWhole reports whether all of an object is in memory, or on its way.
func (r *Reader) hasWhole(object *pb.Object) bool { return r.memory.Find(wholeKey(object)) != nil }

// fetchBlocks returns the pieces that hold a range of an object, in order. They are fetched side by side.
// Once the blocks of an object have cost as much time as all of it would, it is fetched too, for later reads.
func (r *Reader) fetchBlocks(plan *Plan, object *pb.Object, from, to int) (pieces []*cachedRange) {
	first := from - from%blockSize
	cached := object.Length > smallFile && r.countBlocks(object, first, to) == (to-first+blockSize-1)/blockSize
	if !cached && (object.Length <= smallFile || r.hasWhole(object)) {
		return []*cachedRange{r.fetch(plan, object, 0, realm.ObjectSize)}
	}
	if !cached && r.countBlocks(object, 0, int(object.Length)) >= r.link.blocksPerObject() {
		r.fetch(plan, object, 0, realm.ObjectSize)
	}
	for at := first; at < to; at += blockSize {
		pieces = append(pieces, r.fetch(plan, object, at, blockSize))
	}
	return pieces
}

// countBlocks returns how many blocks of a range are in memory, or on their way.
func (r *Reader) countBlocks(object *pb.Object, first, to int) (count int) {
	for at := first; at < to; at += blockSize {
		if r.memory.Find(rangeKey{KeyOf(object.Version), at, blockSize}) != nil {
			count++
		}
	}
	return count
}

// fetch returns a range of a version, which may still be on its way. Others may
// come to wait for it too, so the fetch outlives its caller.
func (r *Reader) fetch(plan *Plan, object *pb.Object, offset, length int) *cachedRange {
	piece, isNew := r.memory.Claim(rangeKey{KeyOf(object.Version), offset, length})
	if plan.Source != nil {
		plan.Source.isUsed.Store(true)
		piece.Note.Store(plan.Source)
	}
	if !isNew {
		r.hits.Add(1)
		return piece
	}
	r.misses.Add(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.ctx.Err(); err != nil {
		r.memory.Fill(piece, nil, 0, err)
		return piece
	}
	r.fetches.Go(func() {
		end := r.link.begin(min(length, int(object.Length)-offset))
		data, err := r.load(plan.Dir, object, offset, length)
		end(err == nil)
		r.memory.Fill(piece, data, cap(data), err)
	})
	return piece
}

// load gets a range of a version from the cache on disk, or else from the stores.
func (r *Reader) load(dir uint64, object *pb.Object, offset, length int) ([]byte, error) {
	v, least, disk := object.Version, min(length, int(object.Length)-offset), r.config.Disk
	fromStores := func() ([]byte, error) {
		if r.config.Count != nil {
			r.config.Count(dir, max(least, 0))
		}
		return r.config.Fetch(r.ctx, v, offset, length, least)
	}
	if disk == nil {
		return fromStores()
	}
	key := diskcache.Key{
		Cluster: r.config.Cluster(), Era: r.config.Era(), Session: v.GetSession(), Number: v.GetNumber(), Digest: wire.DigestOf(v),
		Offset: uint32(offset), Length: uint32(length),
	}
	key.Digest.Low ^= uint64(realm.ObjectSize - warrant.PermittedLength(v)) // As in VersionKey. It changes nothing for a whole version.
	data, found := disk.Get(r.ctx, key)
	if found && len(data) >= least {
		return data, nil
	}
	data, err := fromStores()
	if err == nil {
		disk.Put(key, data, fromStores)
	}
	return data, err
}
