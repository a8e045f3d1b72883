package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// ExpectTasks says that tasks will read a node's snapshot, here and probably on many other clients. The client then
// reads its metadata through the stores and the site caches. It fetches nothing yet. Pin does this itself.
func (c *Client) ExpectTasks(node Node) {
	if node.Snapshot == 0 {
		return
	}
	c.editions.Expect(node.Snapshot)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.ExpectTasks(node.Snapshot)
}

// expectReads also lists a pinned directory while its task starts. It takes Client.mu.
func (c *Client) expectReads(dir Node) {
	c.ExpectTasks(dir)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tree.ExpectReads(dir.id())
}

// readLocked is inquireLocked, but first tries the edition of a snapshot that tasks read.
func readLocked[Q, R any](
	ctx context.Context, c *Client, method wire.Method[Q, R], id tree.ID, pin bool, build func(*pb.Header) *Q,
) (*R, tree.Query, error) {
	if id.Snapshot != 0 && c.hasEdition(id) {
		q, request, reply := c.tree.NewQuery(id), build(&pb.Header{}), new(R)
		c.mu.Unlock()
		ok := c.editions.Read(ctx, q.Era, id.Snapshot, id.Shard(), any(request).(proto.Message), any(reply).(proto.Message))
		if c.mu.Lock(); ok && q.Era == c.conn.Era() {
			return reply, q, nil
		}
	}
	return inquireLocked(ctx, c, method, numbered(id), pin, build)
}

// hasEdition leaves a shard that is news, or that cannot exist, to the ordinary read.
func (c *Client) hasEdition(id tree.ID) bool {
	cluster, shard := c.router.Cluster(), id.Shard()
	return c.editions.Serves(id.Snapshot) && shard != realm.Timeline && uint32(shard) <= cluster.Shards
}

// LooksUpCheaply is false at a distant site, where each name that no cache has yet would hold up all its tasks for a round trip.
func (h treeHost) LooksUpCheaply(dir tree.ID) bool {
	return h.client.hasEdition(dir) && !h.client.router.Node.IsDistant()
}

// editionsHost gives package editions the client's connections and caches. It is called without Client.mu.
type editionsHost struct{ client *Client }

func (h editionsHost) Edition(ctx context.Context, shard realm.Shard, snapshot uint64) (*pb.EditionReply, error) {
	return ask(ctx, h.client, wire.Edition, shard, &pb.EditionRequest{Header: h.client.conn.Header(shard), Snapshot: snapshot})
}

func (h editionsHost) Fetch(ctx context.Context, request *pb.BlobRequest, isTrue func([]byte) bool) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.client.ctx, cancel)()
	if sealed, ok := h.client.site.ReadBlob(ctx, request, isTrue); ok {
		return sealed, nil
	}
	return h.client.stores.ReadBlob(ctx, request)
}

func (h editionsHost) Blob(ctx context.Context, name warrant.BlobName, fetch func() ([]byte, error)) ([]byte, error) {
	return h.client.reader.Blob(ctx, name, fetch)
}

func (h editionsHost) Go(task func(context.Context)) {
	c := h.client
	c.mu.Lock()
	started := c.conn.Go(func() { task(c.ctx) })
	if c.mu.Unlock(); !started {
		task(c.ctx)
	}
}

func (h editionsHost) RoundTrip() time.Duration { return h.client.router.Node.RoundTrip() }
