package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Quota limits what is below a directory: the sizes of regular files, and the number
// of inodes of every type. A limit of 0 is none. Snapshots don't count.
type Quota struct {
	Dir                  uint64
	Path                 string // From the root.
	Bytes, Files         uint64
	UsedBytes, UsedFiles uint64
}

func decodeQuotas(encoded []*pb.Quota) (quotas []Quota) {
	for _, q := range encoded {
		quotas = append(quotas, Quota{q.Dir, string(q.Path), q.Bytes, q.Files, q.UsedBytes, q.UsedFiles})
	}
	return quotas
}

// SetQuota replaces a directory's limits, and returns once what is there has been
// counted. Two zeros remove the quota, or give ENODATA if there is none.
func (c *Client) SetQuota(ctx context.Context, dir Node, bytes, files uint64) error {
	_, err := c.withTicket(ctx, dir, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		_, err := ask(ctx, c, wire.SetQuota, realm.Timeline,
			&pb.SetQuotaRequest{Ticket: ticket, Quota: &pb.Quota{Dir: dir.Ino, Bytes: bytes, Files: files}})
		return nil, err
	})
	if err != nil {
		return err
	}
	c.committer.NoteLimited()
	var shards errgroup.Group
	for shard := range c.router.Cluster().Open { // So that each knows what the others hold.
		shards.Go(func() error {
			_, err := c.exactQuotas(ctx, realm.Shard(shard+1), &pb.QuotasRequest{Ino: dir.Ino})
			return err
		})
	}
	return shards.Wait()
}

// Quotas returns a directory's own quota and those above it, innermost first, with all
// that has been committed. It waits for shards that are away or counting.
func (c *Client) Quotas(ctx context.Context, dir Node) (quotas []Quota, _ error) {
	for after := uint64(0); ; after = quotas[len(quotas)-1].Dir {
		page, more, err := c.QuotasAbove(ctx, dir, after)
		if quotas = append(quotas, page...); !more {
			return quotas, err
		}
	}
}

// QuotasAbove is Quotas, a page at a time. A page goes on from the quota with the given Dir,
// unless that is 0, and gives ESTALE if that quota is no longer among them.
func (c *Client) QuotasAbove(ctx context.Context, dir Node, after uint64) ([]Quota, bool, error) {
	return c.pageOfQuotas(ctx, dir, &pb.QuotasRequest{After: after})
}

// QuotasBelow is Quotas for those at or below a directory, a page at a time. They
// come in the order of Dir, after the given one.
func (c *Client) QuotasBelow(ctx context.Context, dir Node, after uint64) (_ []Quota, more bool, _ error) {
	return c.pageOfQuotas(ctx, dir, &pb.QuotasRequest{Below: true, After: after})
}

func (c *Client) pageOfQuotas(ctx context.Context, dir Node, request *pb.QuotasRequest) (_ []Quota, more bool, _ error) {
	if err := c.checkLive(dir); err != nil {
		return nil, false, err
	} else if err := c.checkTag(ctx, dir); err != nil {
		return nil, false, err
	}
	request.Ino, request.Paths = dir.Ino, true
	reply, err := c.exactQuotas(ctx, dir.shard(), request)
	return decodeQuotas(reply.GetQuotas()), reply.GetMore(), err
}

func (c *Client) exactQuotas(ctx context.Context, shard realm.Shard, request *pb.QuotasRequest) (*pb.QuotasReply, error) {
	request.Header, request.Fresh = c.conn.Header(shard), true
	for backoff := (wire.Backoff{}); ; _ = backoff.Wait(ctx) {
		if reply, err := ask(ctx, c, wire.Quotas, shard, request); !reply.GetUnsure() {
			return reply, err
		}
	}
}

// spacePatience keeps df from hanging while servers are down.
const spacePatience = time.Second

// SpaceAt is StatFS as the quotas on a node narrow it, if its shard answers in time.
func (c *Client) SpaceAt(ctx context.Context, node Node) (Space, error) {
	space, err := c.StatFS(ctx)
	if err != nil || !c.committer.IsLimited() || node.ReadOnly() {
		return space, err
	}
	ctx, cancel := context.WithTimeout(ctx, spacePatience)
	defer cancel()
	reply, _ := ask(ctx, c, wire.Quotas, node.shard(), &pb.QuotasRequest{Header: c.conn.Header(node.shard()), Ino: node.Ino})
	for _, q := range reply.GetQuotas() {
		if q.Bytes > 0 {
			space.CapacityBytes = min(space.CapacityBytes, q.Bytes)
			space.FreeBytes = min(space.FreeBytes, q.Bytes-min(q.Bytes, q.UsedBytes))
		}
		if free := q.Files - min(q.Files, q.UsedFiles); q.Files > 0 && space.CapacityFiles == 0 {
			space.CapacityFiles, space.FreeFiles = q.Files, free
		} else if q.Files > 0 {
			space.CapacityFiles, space.FreeFiles = min(space.CapacityFiles, q.Files), min(space.FreeFiles, free)
		}
	}
	return space, nil
}
