// Package site is a client's side of its site's caches (see package sitecache). All clients rank the caches alike
// for each version, and ask the first that works, so the link carries the version once. What it believes about their
// health steers only that choice, and nothing here survives a crash.
package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

const (
	// silenceLimit is how long a cache may take to answer, or to say that the answer is pending. Time in line does not count.
	silenceLimit = 4 * wire.CachePoll
	// probeEvery is how often a cache that has failed is asked whether it works again.
	probeEvery = time.Second
	// maxRest bounds how long a cache is left alone after a failure that was slow to show.
	maxRest = 30 * time.Second
)

var errDamaged = errors.New("the bytes do not match their length or their checksums")

var errUnattested = errors.New("no store has attested to the bytes that it sent: it must be upgraded, or is not to be trusted")

var errFalseBlob = errors.New("it has sent metadata that no shard has made, and is not to be trusted")

// Caches is safe for concurrent use. It may be empty.
type Caches struct {
	ReadBytes atomic.Uint64
	Bypassed  atomic.Uint64 // Reads that were left to the stores because no cache worked.

	node *wire.Node
	log  *slog.Logger
	all  []*cache
	key  atomic.Pointer[warrant.AttestKey] // Nil while the cluster attests to nothing.
}

type cache struct {
	address string
	seed    uint64
	// down is set by the first call that fails. That call then sends its time to failed, and the watcher clears it.
	down   atomic.Bool
	failed chan time.Duration
}

// New returns the caches at some addresses, whose order does not matter.
func New(node *wire.Node, addresses []string, log *slog.Logger) *Caches {
	s := &Caches{node: node, log: log}
	for _, address := range addresses {
		hash := fnv.New64a()
		hash.Write([]byte(strings.ToLower(address)))
		s.all = append(s.all, &cache{address: address, seed: hash.Sum64(), failed: make(chan time.Duration, 1)})
	}
	return s
}

// CheckBy takes the key in the answer to a heartbeat, of which one must come before the first read. A late answer without one ends no checks.
func (s *Caches) CheckBy(key warrant.AttestKey) {
	if len(key) > 0 {
		s.key.Store(&key)
	}
}

// Watch connects to the caches ahead of the first read, and brings back those that have failed. It returns once the context has ended.
func (s *Caches) Watch(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, c := range s.all {
		watchers.Go(func() { s.watch(ctx, c) })
	}
	watchers.Wait()
}

func (s *Caches) watch(ctx context.Context, c *cache) {
	works := func() bool {
		_, err := s.callForRange(ctx, c, &pb.ReadCachedRequest{}, 0)
		return err == nil
	}
	for works(); ; {
		select {
		case cost := <-c.failed:
			// A cache that cannot reach the stores answers probes all the same, and each read would wait for it again.
			for rest := min(2*cost, maxRest); wire.Sleep(ctx, max(rest, probeEvery)) == nil; rest = 0 {
				if works() {
					s.log.Info("a site cache works again", "cache", c.address)
					c.down.Store(false)
					break
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// Read returns up to length bytes of a version, and no fewer than least. If it does not,
// the caller must ask the stores, since a cache's failure says nothing about the version.
func (s *Caches) Read(ctx context.Context, version *pb.Version, offset, length, least int) (data []byte, ok bool) {
	if len(s.all) == 0 || warrant.HasPass(version) {
		return nil, false
	}
	const block = warrant.AttestedBlock
	from, to := offset, offset+length
	attested := s.key.Load() != nil
	if attested {
		from, to = from/block*block, (to+block-1)/block*block
	}
	request := &pb.ReadCachedRequest{Version: version, Offset: uint32(from), Length: uint32(to - from), Size: realm.ObjectSize, Attested: attested}
	if least < length {
		request.Size = uint32(offset + least)
	}
	for _, c := range s.ranked(nameOf(version)) {
		if c.down.Load() {
			continue
		}
		if data, err := s.callForRange(ctx, c, request, offset-from+least); err == nil || !isCachesFault(ctx, err) {
			data = data[min(offset-from, len(data)):min(offset-from+length, len(data))]
			s.ReadBytes.Add(uint64(len(data)))
			return data, err == nil
		}
	}
	s.Bypassed.Add(1)
	return nil, false
}

var errShortened = errors.New("the file has been shortened, so no cache may give its end to a mount with subtrees: replace it with a copy")

// Warm returns once an object is on the disk of the cache that readers ask first. There must be a cache.
// It fails for an object that a cache cannot serve to this client, since the permit covers only part of the version.
func (s *Caches) Warm(ctx context.Context, object *pb.Object) error {
	c := s.ranked(nameOf(object.Version))[0]
	_, err := s.callForRange(ctx, c, &pb.ReadCachedRequest{Version: object.Version, Size: object.Length, Warm: true, Attested: s.key.Load() != nil}, 0)
	if wire.IsCutOff(err) {
		return errShortened
	} else if err != nil {
		return fmt.Errorf("%s: %w", c.address, err)
	}
	return nil
}

// ReadBlob returns a blob or a pointer that has passed a check. If it does not, the caller must ask the stores.
func (s *Caches) ReadBlob(ctx context.Context, request *pb.BlobRequest, isTrue func([]byte) bool) (data []byte, ok bool) {
	if len(s.all) == 0 {
		return nil, false
	}
	check := func(_ *pb.ReadCachedReply, data []byte) error {
		if !isTrue(data) {
			return errFalseBlob
		}
		return nil
	}
	for _, c := range s.ranked(warrant.NameOf(request).Number()) {
		if c.down.Load() {
			continue
		}
		if data, err := s.call(ctx, c, &pb.ReadCachedRequest{Blob: request}, check); err == nil || !isCachesFault(ctx, err) {
			return data, err == nil
		}
	}
	return nil, false
}

func nameOf(version *pb.Version) uint64 {
	return rand.NewPCG(version.GetSession(), version.GetNumber()).Uint64()
}

// ranked is rendezvous hashing: adding or losing a cache moves only its own share of the versions.
func (s *Caches) ranked(name uint64) []*cache {
	return slices.SortedFunc(slices.Values(s.all), func(a, b *cache) int {
		return cmp.Compare(rand.NewPCG(a.seed, name).Uint64(), rand.NewPCG(b.seed, name).Uint64())
	})
}

// isCachesFault is false for a version that is gone, a permit that is refused, and a disk that keeps nothing.
func isCachesFault(ctx context.Context, err error) bool {
	return ctx.Err() == nil && !wire.Is(err, pb.Failure_LACKS) && !wire.Is(err, pb.Failure_REFUSED)
}

func (s *Caches) callForRange(ctx context.Context, c *cache, request *pb.ReadCachedRequest, least int) ([]byte, error) {
	return s.call(ctx, c, request, func(reply *pb.ReadCachedReply, data []byte) error {
		if len(data) < least || len(data) > int(request.Length) || !slices.Equal(wire.Checksums(data), reply.Checksums) {
			return errDamaged
		}
		if request.Attested && !request.Warm && !s.key.Load().Attests(reply.Attestation, request.Version, int(request.Offset), int(request.Length), data) {
			return errUnattested
		}
		return nil
	})
}

// call asks a cache again and again, for as long as it is working on the answer or has no room for the call.
func (s *Caches) call(ctx context.Context, c *cache, request *pb.ReadCachedRequest, check func(*pb.ReadCachedReply, []byte) error) ([]byte, error) {
	began := time.Now()
	for backoff := (wire.Backoff{}); ; {
		asking, cancel := wire.WithSilenceLimit(ctx, silenceLimit)
		reply, data, err := wire.ReadCached.CallBulk(asking, s.node, c.address, request, nil)
		cancel()
		if reply.GetPending() || errors.Is(err, wire.ErrOverloaded) && backoff.Wait(ctx) == nil {
			continue
		}
		if err == nil {
			err = check(reply, data)
		}
		if err == nil {
			return data, nil
		}
		if isCachesFault(ctx, err) && c.down.CompareAndSwap(false, true) {
			s.log.Warn("a site cache has failed; reads go to the others meanwhile, or else to the stores", "cache", c.address, "error", err)
			c.failed <- time.Since(began)
		}
		return nil, err
	}
}
