// Package editions reads the metadata of tasks' snapshots through the stores and the site caches, so that
// a launch costs the metas the same whether it has one mount or ten thousand.
//
// A shard gives a client only the key of an edition, which is all its answers about one snapshot for one set
// of subtrees. A read is then a sealed question, which leads to a signed pointer, and that to a blob that is
// named by its digest. Clients that ask the same share the pointer. Snapshots that have the same answer share the blob.
//
// Invariants:
//   - An answer is what the shard would have told this client, and no cache can read or forge it (see package warrant).
//   - There are no errors. After any failure the caller asks the shard, and meets the error there.
//   - Each read asks a store or a site cache for its pointer, and those give none of a snapshot that has been deleted (wire.EditionTerms).
//     Only in a pin may it have asked ahead of the read (ahead.go).
//
// Nothing here survives a crash. journal/listing-blobs.md has the reasons.
package editions

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

const (
	// editionLife only saves time: clients that have begun far apart would otherwise share no pointers.
	editionLife = 10 * time.Minute
	// maxSnapshots is more than a mount can have pinned.
	maxSnapshots = 512
	// After a failure the shards are asked for ten times as long as that has taken, within these bounds.
	minRest, maxRest = time.Second, 30 * time.Second
)

var errFalse = errors.New("the bytes are not what the shard has made")

// Host makes a Reader's calls.
type Host interface {
	// Edition asks a shard until there is a final answer.
	Edition(ctx context.Context, shard realm.Shard, snapshot uint64) (*pb.EditionReply, error)
	// Fetch returns a pointer or a blob from a site cache, if isTrue accepts that, or else from a store.
	Fetch(ctx context.Context, request *pb.BlobRequest, isTrue func([]byte) bool) ([]byte, error)
	// Blob returns a blob from the client's own caches, or else has it fetched.
	Blob(ctx context.Context, name warrant.BlobName, fetch func() ([]byte, error)) ([]byte, error)
	// Go starts a task, whose context ends when the client stops. If it has stopped, the task runs in the caller's goroutine.
	Go(task func(context.Context))
	// RoundTrip returns that of the link to the servers.
	RoundTrip() time.Duration
}

// Reader is safe for concurrent use.
type Reader struct {
	host Host

	mu        sync.Mutex
	snapshots map[uint64]*snapshot // Those that tasks read.
	restUntil time.Time
	histories []*history // The most recently pinned last.
	ahead     int        // How many calls that ask ahead are under way.
}

type snapshot struct {
	used       time.Time
	isDeclined bool // A shard has no edition of it. That holds until the next task.
	editions   map[realm.Shard]*edition
}

// edition is a shard's answer, which may still be on its way.
type edition struct {
	era   uint64 // The client's, when it asked. A recovery may change the secret under which the permits are made.
	asked time.Time
	done  chan struct{}
	reply *pb.EditionReply // Nil if the call has failed.
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// awaitClosed reports false if the context has ended first.
func awaitClosed(ctx context.Context, done <-chan struct{}) bool {
	if isClosed(done) { // A mount takes a call of ctx.Done as the sign that its request has to wait.
		return true
	}
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// New returns a Reader that expects no snapshot yet.
func New(host Host) *Reader { return &Reader{host: host, snapshots: map[uint64]*snapshot{}} }

// Expect says that other clients are likely to read a snapshot too. For a lone reader, the shards are the shorter way.
func (r *Reader) Expect(sequence uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.snapshots[sequence] == nil {
		r.makeRoom()
		r.snapshots[sequence] = &snapshot{editions: map[realm.Shard]*edition{}}
	}
	s := r.snapshots[sequence]
	if s.used = time.Now(); s.isDeclined {
		s.isDeclined, s.editions = false, map[realm.Shard]*edition{}
	}
}

func (r *Reader) makeRoom() {
	if len(r.snapshots) < maxSnapshots {
		return
	}
	var oldest uint64
	for sequence, s := range r.snapshots {
		if oldest == 0 || s.used.Before(r.snapshots[oldest].used) {
			oldest = sequence
		}
	}
	delete(r.snapshots, oldest)
}

// Serves reports whether Read is worth a try.
func (r *Reader) Serves(sequence uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.snapshots[sequence]
	return s != nil && !s.isDeclined && !time.Now().Before(r.restUntil)
}

// Read fills in the reply to a Lookup, Stat, List or Subtree in a snapshot, and reports whether it has. It may change the request.
func (r *Reader) Read(ctx context.Context, era, sequence uint64, shard realm.Shard, request, reply proto.Message) bool {
	e := r.edition(ctx, era, sequence, shard)
	if e == nil || e.reply.GetEdition() == nil || len(e.reply.Key) != len(warrant.EditionKey{}) {
		return false
	}
	began := time.Now()
	answer, err := r.ask(ctx, sequence, shard, e, questionOf(request))
	if err != nil && ctx.Err() == nil {
		r.noteFailure(sequence, shard, e, err, time.Since(began))
	}
	return err == nil && proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(answer, reply) == nil
}

// questionOf leaves out what depends on the client's state, and means nothing in a snapshot.
func questionOf(request proto.Message) *pb.Question {
	switch request := request.(type) {
	case *pb.LookupRequest:
		request.Header, request.Snapshot, request.Listings = nil, 0, false
		return &pb.Question{What: &pb.Question_Lookup{Lookup: request}}
	case *pb.StatRequest:
		request.Header, request.Snapshot, request.Listings = nil, 0, false
		return &pb.Question{What: &pb.Question_Stat{Stat: request}}
	case *pb.ListRequest:
		request.Header, request.Snapshot = nil, 0
		return &pb.Question{What: &pb.Question_List{List: request}}
	case *pb.SubtreeRequest:
		request.Header, request.Snapshot = nil, 0
		return &pb.Question{What: &pb.Question_Subtree{Subtree: request}}
	}
	panic("an edition answers no such request")
}

// edition returns a shard's answer that may be used now, or nil.
func (r *Reader) edition(ctx context.Context, era, sequence uint64, shard realm.Shard) *edition {
	r.mu.Lock()
	s := r.snapshots[sequence]
	if s == nil {
		r.mu.Unlock()
		return nil
	}
	e, now := s.editions[shard], time.Now()
	isNew := e == nil || e.era != era || isClosed(e.done) && (e.reply == nil || now.Sub(e.asked) >= editionLife)
	if s.used = now; isNew {
		e = &edition{era: era, asked: now, done: make(chan struct{})}
		s.editions[shard] = e
	}
	r.mu.Unlock()
	if isNew {
		defer close(e.done)
		e.reply, _ = r.host.Edition(ctx, shard, sequence)
		if e.reply != nil && e.reply.Edition == nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			s.isDeclined = true
		}
		return e
	}
	if !awaitClosed(ctx, e.done) {
		return nil
	}
	return e
}

func (r *Reader) noteFailure(sequence uint64, shard realm.Shard, e *edition, err error, cost time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !wire.Is(err, pb.Failure_REFUSED) || errors.Is(err, syscall.EAGAIN) {
		r.restUntil = time.Now().Add(min(max(10*cost, minRest), maxRest))
	} else if s := r.snapshots[sequence]; s != nil && s.editions[shard] == e {
		delete(s.editions, shard) // It may have been replaced.
	}
}

// ask returns the encoded reply to a question.
func (r *Reader) ask(ctx context.Context, sequence uint64, shard realm.Shard, e *edition, question *pb.Question) ([]byte, error) {
	encoded, err := proto.Marshal(question)
	if err != nil {
		return nil, err
	}
	request := requestFor(e.reply, encoded)
	var pointer *pb.Pointer
	if call := r.noteQuestion(sequence, shard, e, string(encoded)); call != nil {
		pointer, err = call.await(ctx)
	} else {
		pointer, err = r.fetchPointer(ctx, e.reply, request)
	}
	if err != nil || len(pointer.BlobKey) != len(warrant.BlobKey{}) {
		return pointer.GetAnswer(), err
	}
	packed, err := r.follow(ctx, request, warrant.BlobKey(pointer.BlobKey))
	if err != nil {
		return nil, err
	}
	return wire.UnpackAnswer(packed)
}

// requestFor returns the request for an encoded question's pointer.
func requestFor(in *pb.EditionReply, question []byte) *pb.BlobRequest {
	return &pb.BlobRequest{Edition: in.Edition, Question: warrant.EditionKey(in.Key).SealQuestion(question)}
}

func (r *Reader) fetchPointer(ctx context.Context, in *pb.EditionReply, request *pb.BlobRequest) (*pb.Pointer, error) {
	key, pointer := warrant.EditionKey(in.Key), &pb.Pointer{}
	encoded, _, err := r.fetch(ctx, request, func(sealed []byte) ([]byte, bool) { return key.OpenPointer(in.AttestKey, request, sealed) })
	if err != nil {
		return nil, err
	}
	return pointer, proto.Unmarshal(encoded, pointer)
}

// follow returns the packed answer in the blob to which a request's pointer has led.
func (r *Reader) follow(ctx context.Context, request *pb.BlobRequest, key warrant.BlobKey) (answer []byte, _ error) {
	name := key.Name()
	blob, err := r.host.Blob(ctx, name, func() (blob []byte, err error) {
		answer, blob, err = r.fetch(ctx, &pb.BlobRequest{Edition: request.Edition, Question: request.Question, Name: name[:]}, key.Open)
		return blob, err
	})
	if err != nil || answer != nil {
		return answer, err
	}
	answer, ok := key.Open(blob)
	if !ok {
		return nil, errFalse
	}
	return answer, nil
}

// fetch returns a pointer or a blob both opened and sealed.
func (r *Reader) fetch(ctx context.Context, request *pb.BlobRequest, open func([]byte) ([]byte, bool)) (opened, sealed []byte, err error) {
	var ok bool
	isTrue := func(sealed []byte) bool {
		opened, ok = open(sealed)
		return ok
	}
	if sealed, err = r.host.Fetch(ctx, request, isTrue); err != nil {
		return nil, nil, err
	} else if !ok && !isTrue(sealed) {
		return nil, nil, errFalse
	}
	return opened, sealed, nil
}
