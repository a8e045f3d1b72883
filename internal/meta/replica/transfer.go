package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica/archive"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A follower that neither the log nor the archive (replay.go) reaches gets the group's whole span of the
// state, a chunk at a time. It writes them to tables, which replace its own span
// in one durable step, and only then tells Raft. The state holds nothing but
// committed commands, so that step is right whoever leads by then.

const (
	maxTransfers  = 2 // Outgoing, at a time.
	chunkBytes    = 1 << 20
	maxTableBytes = 64 << 20
	chunkAttempts = 4
	// chunkTimeout is for a first attempt, and doubles with each. Time in line does not count.
	chunkTimeout = 2 * time.Second
)

func (g *Group) startTransfer(to member) {
	h, r := g.host, g.reign
	if r == nil || r.transfers&to.bit() != 0 {
		return
	}
	r.transfers |= to.bit()
	r.replays |= to.bit()
	h.workers.Go(func() {
		outcome := raft.SnapshotFinish
		if err := g.bringUpToDate(r, to); err != nil {
			outcome = raft.SnapshotFailure
			h.log.Warn("a state transfer failed", "group", g.id, "to", h.address(to), "error", err)
		}
		h.report(func() {
			r.transfers &^= to.bit()
			r.replays &^= to.bit()
			if g.reign == r {
				g.raft.ReportSnapshot(to.raftID(), outcome)
				g.touch()
			}
		})
	})
}

func (g *Group) bringUpToDate(r *reign, to member) error {
	h := g.host
	ctx := r.ctx
	if g.barred() { // That has ended its work as a leader. But its log is sound, and its heir may need it.
		ctx = h.life
	}
	err := g.replay(ctx, r, to)
	if !errors.Is(err, archive.ErrMissing) || g.barred() {
		return err
	}
	h.log.Info("sending the whole state", "group", g.id, "to", h.address(to), "reason", err)
	h.report(func() { r.replays &^= to.bit() })
	return g.sendState(r.ctx, h.address(to), r.term)
}

func (g *Group) sendState(ctx context.Context, address string, term uint64) (err error) {
	h := g.host
	select {
	case h.sending <- struct{}{}:
		defer func() { <-h.sending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := g.writeBack(ctx); err != nil {
		return err
	}
	keys := span(g.id)
	it, err := h.disk.state.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	id, transfer := h.identity(), nonce()
	more := it.First()
	for number := uint64(0); more; number++ {
		chunk := &pb.StateChunk{
			Cluster: id.Cluster, Era: id.Era, Tenure: id.Tenure, Group: uint32(g.id), Term: term, Transfer: transfer, Number: number,
		}
		for size := 0; more && size < chunkBytes; more = it.Next() {
			value, err := it.ValueAndErr()
			if err != nil {
				return err
			}
			chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(it.Key())), append(chunk.Values, bytes.Clone(value))
			size += len(it.Key()) + len(value) + entryOverhead
		}
		if err := it.Error(); err != nil {
			return err // Or a part of the state would pass for all of it.
		}
		chunk.Last = !more
		if _, err := deliver(ctx, h, sendChunk, address, chunk); err != nil {
			return err
		}
	}
	return nil
}

// deliver makes a call that is safe to repeat, a few times if need be.
func deliver[Q, R any](ctx context.Context, h *Host, method wire.Method[Q, R], address string, request *Q) (reply *R, err error) {
	var backoff wire.Backoff
	for n := range chunkAttempts {
		attempt, cancel := wire.WithSilenceLimit(ctx, chunkTimeout<<n)
		reply, err = method.Call(attempt, h.config.Node, address, request)
		cancel()
		if !wire.Is(err, pb.Failure_UNAVAILABLE) || backoff.Wait(ctx) != nil {
			break
		}
	}
	return reply, err
}

// incoming is a transfer that is being received.
type incoming struct {
	transfer uint64
	next     uint64 // The number of the next chunk.
	applied  entryID
	lastKey  []byte
	paths    []string
	table    *sstable.Writer // The last of paths, while it is open.
}

// install asks the applier to replace the state.
type install struct {
	paths   []string
	applied entryID
	done    chan error
}

func (h *Host) receiveChunk(ctx context.Context, chunk *pb.StateChunk) (*pb.Empty, error) {
	if err := h.admit(chunk.Cluster, chunk.Era, chunk.Tenure); err != nil {
		return nil, err
	}
	g := h.Group(realm.Shard(chunk.Group))
	if g == nil || chunk.Term > maxCounter || len(chunk.Keys) != len(chunk.Values) {
		return nil, wire.Malformed("the chunk makes no sense")
	}
	select {
	case g.receiving <- struct{}{}:
		defer func() { <-g.receiving }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	wanted, err := inLoop(ctx, h, func() bool { return h.started && chunk.Term == g.log.term && g.reign == nil })
	if err != nil {
		return nil, err
	}
	if !wanted {
		return nil, refusal("this node does not follow the sender in term %d", chunk.Term)
	}
	if chunk.Number == 0 && (g.incoming == nil || g.incoming.transfer != chunk.Transfer) {
		g.dropIncoming()
		g.incoming = &incoming{transfer: chunk.Transfer}
	}
	switch in := g.incoming; {
	case in == nil || in.transfer != chunk.Transfer || chunk.Number > in.next:
		return nil, refusal("the transfer has been given up")
	case chunk.Number < in.next:
		return &pb.Empty{}, nil // A repeat.
	}
	if err = g.writeChunk(chunk); err == nil && chunk.Last {
		err = g.finishTransfer(chunk)
	}
	if err != nil {
		g.dropIncoming()
		return nil, err
	}
	return &pb.Empty{}, nil
}

func (g *Group) writeChunk(chunk *pb.StateChunk) (err error) {
	in, d := g.incoming, g.host.disk
	if in.next++; chunk.Number == 0 {
		if len(chunk.Keys) == 0 || !bytes.Equal(chunk.Keys[0], appliedKey(g.id)) {
			return wire.Malformed("the state does not say how much it has applied")
		}
		in.applied.term, in.applied.index, err = decodePair(chunk.Values[0])
		if err != nil || in.applied.term == 0 || in.applied.term > chunk.Term || in.applied.index > maxCounter {
			return wire.Malformed("the state's last entry makes no sense")
		}
	}
	prefix := Prefix(g.id)
	for i, key := range chunk.Keys {
		ours := bytes.HasPrefix(key, prefix) || bytes.Equal(key, disagreementKey(g.id))
		if in.lastKey != nil && (bytes.Compare(key, in.lastKey) <= 0 || !ours) {
			return wire.Malformed("a key is out of order, or of another group")
		}
		in.lastKey = key
		if in.table == nil {
			path := d.path(incomingDir, fmt.Sprintf("%d-%d.sst", g.id, len(in.paths)))
			file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			// Syncing as it goes keeps a large table from holding up the log's syncs.
			file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunkBytes})
			in.paths, in.table = append(in.paths, path), sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.tableOptions)
		}
		if err := in.table.Set(key, chunk.Values[i]); err != nil {
			return err
		}
	}
	if in.table != nil && (chunk.Last || in.table.Raw().EstimatedSize() > cmp.Or(g.host.config.tableBytes, maxTableBytes)) {
		err, in.table = in.table.Close(), nil
	}
	return err
}

func (g *Group) finishTransfer(last *pb.StateChunk) error {
	h, in := g.host, g.incoming
	job := install{in.paths, in.applied, make(chan error, 1)}
	select {
	case g.installs <- job:
	case <-h.life.Done():
		return errStopped
	}
	if err := <-job.done; err != nil {
		return err
	}
	g.dropIncoming()
	return h.post(h.life, func() {
		from, ok := h.fellow(last.Tenure)
		if !ok {
			return
		}
		g.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(from.raftID()), Term: &last.Term, Snapshot: g.log.snapshotAt(in.applied),
		})
		g.drain()
	})
}

// dropIncoming removes what it can. The next start removes the rest.
func (g *Group) dropIncoming() {
	if in := g.incoming; in != nil {
		if in.table != nil {
			_ = in.table.Close()
		}
		for _, path := range in.paths {
			_ = g.host.disk.fs.Remove(path)
		}
	}
	g.incoming = nil
}

// install runs in the applier. Afterwards the state is durable at least as far
// as the transfer goes, so the log may be cut off there.
func (g *Group) install(job install) error {
	h := g.host
	if job.applied.index <= g.applied {
		return h.flush(h.life, g)
	}
	if err := g.takeWriteTurn(h.life); err != nil {
		return err
	}
	defer func() { <-g.writeTurn }()
	g.mu.Lock()
	g.installing = true
	g.mu.Unlock()
	_, err := h.disk.state.IngestAndExcise(context.Background(), job.paths, nil, nil, span(g.id))
	g.mu.Lock()
	defer g.mu.Unlock()
	// Even after a failure the tables may be in, and nothing older may be written over them.
	g.installing, g.state = false, kv.NewState(h.disk.state)
	if err == nil {
		err = g.loadState()
	}
	if err != nil {
		g.advance(g.applied)
		return err
	}
	g.advance(job.applied.index)
	h.log.Info("took the leader's state", "group", g.id, "applied", g.applied)
	return nil
}
