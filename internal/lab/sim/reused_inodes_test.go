package sim

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// unwitnessing makes a client's points prove nothing, like those that have left a shard's ring of digests.
type unwitnessing struct{ wire.Network }

func (u unwitnessing) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	message := map[uint16]interface {
		proto.Message
		GetHeader() *pb.Header
	}{
		wire.Lookup.ID: &pb.LookupRequest{}, wire.Stat.ID: &pb.StatRequest{}, wire.List.ID: &pb.ListRequest{}, wire.Renew.ID: &pb.RenewRequest{},
		wire.Acquire.ID: &pb.AcquireRequest{}, wire.Attend.ID: &pb.AttendRequest{}, wire.Commit.ID: &pb.CommitRequest{}, wire.Finished.ID: &pb.FinishedRequest{},
	}[request.Method]
	if message != nil && proto.Unmarshal(request.Message, message) == nil {
		message.GetHeader().Seen = nil
		request.Message, _ = proto.Marshal(message) // It has just been decoded.
	}
	return u.Network.Call(ctx, address, request)
}

func TestTheNumberOfALostFileReachesNoOtherThoughNobodyNoticesTheLoss(t *testing.T) {
	t.Parallel()
	write := func(ctx context.Context, _ *client.Client, file *client.File, _ client.Node) error {
		_, err := file.WriteAt(ctx, []byte("XX"), 0)
		return errors.Join(err, file.Sync(ctx))
	}
	for name, use := range map[string]func(context.Context, *client.Client, *client.File, client.Node) error{
		"write": write,
		"write after a lookup": func(ctx context.Context, c *client.Client, file *client.File, node client.Node) error {
			_, _ = c.FS().Stat(ctx, "/theirs")
			return write(ctx, c, file, node)
		},
		"read": func(ctx context.Context, _ *client.Client, file *client.File, _ client.Node) error {
			_, err := file.ReadAt(ctx, make([]byte, 4), 0)
			return err
		},
		"chmod": func(ctx context.Context, c *client.Client, _ *client.File, node client.Node) error {
			_, err := c.SetAttr(ctx, node, client.AttrChange{Mode: new(uint32(0))})
			return err
		},
		"link": func(ctx context.Context, c *client.Client, _ *client.File, node client.Node) error {
			_, err := c.Link(ctx, node, client.Place{Dir: client.Root, Name: "link"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) { useLostFile(t, use) })
	}
}

func useLostFile(t *testing.T, use func(context.Context, *client.Client, *client.File, client.Node) error) {
	configure := func(config *client.Config) { config.Network = unwitnessing{config.Network} }
	directed(t, Options{Shards: 1, Stores: 3, Configure: configure}, func(ctx context.Context, c *Cluster, must func(error)) {
		render, other := c.Connect("render"), c.Connect("other").FS()
		time.Sleep(5 * time.Second)
		old := c.backUp(0)
		c.dropCalls(wire.Report.ID, wire.Notify.ID, wire.Judge.ID, wire.Named.ID, wire.Witness.ID)
		must(render.FS().WriteFile(ctx, "/mine", []byte("lost")))
		lost, err := render.FS().Stat(ctx, "/mine")
		must(err)
		mine, err := render.FS().Open(ctx, "/mine", os.O_RDWR, 0)
		must(err)
		old.startAll()
		must(other.WriteFile(ctx, "/theirs", []byte("kept")))
		if theirs, err := other.Stat(ctx, "/theirs"); theirs.Node != lost.Node {
			t.Fatalf("the number has not been used again (%v)", err)
		}
		time.Sleep(2 * time.Second)

		if err := use(ctx, render, mine, lost.Node); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("want ESTALE, but got %v", err)
		}
		_ = mine.Close(ctx) // It may repeat the error.
		must(errors.Join(holds(ctx, other, "/theirs", "kept"), holds(ctx, render.FS(), "/theirs", "kept")))
	})
}

func TestTheNumberOfALostDirectoryReachesNoOtherThoughNobodyNoticesTheLoss(t *testing.T) {
	known.Bug(t, "raft-old-disks-write-lands-in-other-file", func(t *testing.T) {
		configure := func(config *client.Config) { config.Network = unwitnessing{config.Network} }
		directed(t, Options{Shards: 1, Stores: 3, Configure: configure}, func(ctx context.Context, c *Cluster, must func(error)) {
			render, other := c.Connect("render"), c.Connect("other").FS()
			time.Sleep(5 * time.Second)
			old := c.backUp(0)
			c.dropCalls(wire.Report.ID, wire.Notify.ID, wire.Judge.ID, wire.Named.ID, wire.Witness.ID)
			must(render.FS().Mkdir(ctx, "/mine", 0o755))
			lost, err := render.FS().Resolve(ctx, "/mine")
			old.startAll()
			must(errors.Join(err, other.Mkdir(ctx, "/theirs", 0o755)))
			time.Sleep(2 * time.Second)
			_, _ = render.FS().Stat(ctx, "/theirs") // It may be refused.
			if _, err := render.Make(ctx, client.Place{Dir: lost, Name: "frame"}, client.Spec{Mode: 0o644}); !errors.Is(err, syscall.ESTALE) {
				t.Errorf("want ESTALE, but got %v", err)
			}
		})
	})
}
