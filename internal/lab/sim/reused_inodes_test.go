package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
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
		wire.Snapshots.ID: &pb.SnapshotsRequest{},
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
		if theirs, err := other.Stat(ctx, "/theirs"); theirs.Node.Ino != lost.Node.Ino {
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

// afterUnnoticedLoss has a client make things, which the shard then loses, and another client make things in their place.
func afterUnnoticedLoss(t *testing.T, play func(ctx context.Context, t *testing.T, must func(error), render, earlier, other *client.Client, lose func())) {
	for _, leases := range []bool{false, true} {
		t.Run(fmt.Sprint("leases=", leases), func(t *testing.T) {
			configure := func(config *client.Config) { config.Network, config.ReadLeases = unwitnessing{config.Network}, leases }
			directed(t, Options{Shards: 1, Stores: 3, Configure: configure}, func(ctx context.Context, c *Cluster, must func(error)) {
				render, earlier, other := c.Connect("render"), c.Connect("earlier"), c.Connect("other")
				time.Sleep(5 * time.Second)
				old := c.backUp(0)
				c.dropCalls(wire.Report.ID, wire.Notify.ID, wire.Judge.ID, wire.Named.ID, wire.Witness.ID)
				play(ctx, t, must, render, earlier, other, old.startAll)
			})
		})
	}
}

func second[T any](_ T, err error) error { return err }

func wantStale(t *testing.T, calls map[string]error) {
	t.Helper()
	for call, err := range calls {
		if !errors.Is(err, syscall.ESTALE) {
			t.Errorf("%s: want ESTALE, but got %v", call, err)
		}
	}
}

func TestTheNumberOfALostDirectoryReachesNoOtherThoughNobodyNoticesTheLoss(t *testing.T) {
	t.Parallel()
	for name, find := range map[string]func(ctx context.Context, render, earlier *client.Client) (client.Node, error){
		"the client has its record": func(ctx context.Context, render, _ *client.Client) (client.Node, error) {
			return render.FS().Resolve(ctx, "/mine")
		},
		"the client has none": func(ctx context.Context, _, earlier *client.Client) (client.Node, error) {
			return earlier.FS().Resolve(ctx, "/mine")
		},
		"it is from a listing": func(ctx context.Context, render, _ *client.Client) (client.Node, error) {
			page, err := render.List(ctx, client.Root, "", 0, false)
			return page.Entries[0].Node, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			afterUnnoticedLoss(t, func(ctx context.Context, t *testing.T, must func(error), render, earlier, other *client.Client, lose func()) {
				must(earlier.FS().Mkdir(ctx, "/mine", 0o755))
				lost, err := find(ctx, render, earlier)
				must(err)
				lose()
				must(errors.Join(other.FS().Mkdir(ctx, "/theirs", 0o755), other.FS().WriteFile(ctx, "/theirs/cache", []byte("kept"))))
				theirs, err := other.FS().Resolve(ctx, "/theirs")
				if theirs.Ino != lost.Ino {
					t.Fatalf("the number has not been used again (%v)", err)
				}
				time.Sleep(2 * time.Second)

				wantStale(t, useDirectory(ctx, render, lost))
				must(errors.Join(second(render.List(ctx, theirs, "", 0, true)), holds(ctx, render.FS(), "/theirs/cache", "kept"))) // Now it is cached.
				wantStale(t, useDirectory(ctx, render, lost))
				must(render.FS().WriteFile(ctx, "/theirs/frame", []byte("kept")))
				must(errors.Join(holds(ctx, other.FS(), "/theirs/frame", "kept"), holds(ctx, other.FS(), "/theirs/cache", "kept")))
			})
		})
	}
}

func useDirectory(ctx context.Context, c *client.Client, dir client.Node) map[string]error {
	cache, frame, snapDir := client.Place{Dir: dir, Name: "cache"}, client.Place{Dir: dir, Name: "frame"}, dir
	snapDir.SnapDir = true
	errs := map[string]error{
		"lookup":        second(c.Lookup(ctx, cache)),
		"absent name":   second(c.Lookup(ctx, frame)),
		"truncate":      second(c.Open(ctx, cache, client.OpenOptions{Flags: os.O_WRONLY | os.O_TRUNC})),
		"stat":          second(c.Stat(ctx, dir, client.Recent)),
		"list":          second(c.List(ctx, dir, "", 0, false)),
		"name in .snap": second(c.Lookup(ctx, client.Place{Dir: snapDir, Name: "v1"})),
		"snapshot":      second(c.CreateSnapshot(ctx, dir, "v1", client.SnapshotOptions{})),
		"rollback":      second(c.Rollback(ctx, client.Place{Dir: dir}, client.Snapshot{Sequence: 1}, client.RestoreOptions{})),
		"quota":         c.SetQuota(ctx, dir, 1, 1),
		"size":          second(c.SizeOf(ctx, dir)),
		"make":          second(c.Make(ctx, frame, client.Spec{Mode: 0o644})),
		"create":        second(c.Open(ctx, frame, client.OpenOptions{Flags: os.O_WRONLY | os.O_CREATE})),
		"remove":        c.Remove(ctx, cache, false),
		"rename":        c.Rename(ctx, cache, client.Place{Dir: client.Root, Name: "taken"}, 0),
		"chmod":         second(c.SetAttr(ctx, dir, client.AttrChange{Mode: new(uint32(0))})),
	}
	_, _, errs["place"] = c.StatDir(ctx, dir, client.Latest)
	_, _, errs["pin"] = c.Pin(ctx, dir)
	return errs
}

func TestALibrarysNodeOfALostDirectoryReachesNoOther(t *testing.T) {
	t.Parallel()
	configure := func(config *client.Config) { config.Network = unwitnessing{config.Network} }
	directed(t, Options{Shards: 1, Stores: 3, Configure: configure}, func(ctx context.Context, c *Cluster, must func(error)) {
		render, other := c.Connect("render"), c.Connect("other").FS()
		time.Sleep(5 * time.Second)
		old := c.backUp(0)
		c.dropCalls(wire.Report.ID, wire.Notify.ID, wire.Judge.ID, wire.Named.ID, wire.Witness.ID)
		must(render.FS().Mkdir(ctx, "/mine", 0o755))
		lost, err := render.FS().Resolve(ctx, "/mine")
		old.startAll()
		must(errors.Join(err, other.Mkdir(ctx, "/theirs", 0o755), other.WriteFile(ctx, "/theirs/cache", []byte("kept"))))
		time.Sleep(2 * time.Second)
		_, _ = render.FS().Stat(ctx, "/theirs") // It may be refused.
		if _, err := render.Make(ctx, client.Place{Dir: lost, Name: "frame"}, client.Spec{Mode: 0o644}); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("want ESTALE, but got %v", err)
		}
		if file, err := render.Open(ctx, client.Place{Dir: lost, Name: "cache"}, client.OpenOptions{Flags: os.O_WRONLY | os.O_TRUNC}); err == nil {
			t.Errorf("a file of the other directory was opened, and its close gave %v", file.Close(ctx))
		}
		must(holds(ctx, other, "/theirs/cache", "kept"))
	})
}

func TestTheNodeOfALostFileThatIsNotOpenReachesNoOther(t *testing.T) {
	t.Parallel()
	afterUnnoticedLoss(t, func(ctx context.Context, t *testing.T, must func(error), render, _, other *client.Client, lose func()) {
		must(render.FS().WriteFile(ctx, "/mine", []byte("lost")))
		lost, err := render.FS().Resolve(ctx, "/mine")
		lose()
		must(errors.Join(err, other.FS().WriteFile(ctx, "/theirs", []byte("kept"))))
		time.Sleep(2 * time.Second)
		if theirs, err := render.FS().Resolve(ctx, "/theirs"); theirs.Ino != lost.Ino {
			t.Fatalf("the number has not been used again (%v)", err)
		}
		wantStale(t, map[string]error{
			"stat":     second(render.Stat(ctx, lost, client.Recent)),
			"open":     second(render.OpenNode(ctx, lost, client.OpenOptions{})),
			"truncate": second(render.OpenNode(ctx, lost, client.OpenOptions{Flags: os.O_WRONLY | os.O_TRUNC})),
			"resize":   second(render.SetAttr(ctx, lost, client.AttrChange{Size: new(uint64(0))})),
			"chmod":    second(render.SetAttr(ctx, lost, client.AttrChange{Mode: new(uint32(0))})),
			"xattr":    render.SetXattr(ctx, lost, "user.shot", nil, 0),
			"link":     second(render.Link(ctx, lost, client.Place{Dir: client.Root, Name: "link"})),
		})
		must(errors.Join(holds(ctx, other.FS(), "/theirs", "kept"), holds(ctx, render.FS(), "/theirs", "kept")))
	})
}

func TestAllNodesOfOneInodeAreEqual(t *testing.T) {
	t.Parallel()
	directed(t, Options{Shards: 3, Stores: 3}, func(ctx context.Context, c *Cluster, must func(error)) {
		maker, lister, climber := c.Connect("maker"), c.Connect("lister"), c.Connect("climber")
		dir, err := maker.Make(ctx, client.Place{Dir: client.Root, Name: "shot"}, client.Spec{Mode: syscall.S_IFDIR | 0o755})
		must(err)
		file, err := maker.Open(ctx, client.Place{Dir: dir.Node, Name: "frame"}, client.OpenOptions{Flags: os.O_WRONLY | os.O_CREATE})
		must(errors.Join(err, file.Close(ctx)))
		made := map[string]client.Node{"frame": file.Node()}
		for _, name := range []string{"a", "b", "c"} {
			sub, err := maker.Make(ctx, client.Place{Dir: dir.Node, Name: name}, client.Spec{Mode: syscall.S_IFDIR | 0o755})
			must(err)
			made[name] = sub.Node
		}
		same := func(what string, got, want client.Node) {
			if got != want {
				t.Errorf("%s: got %+v, want %+v", what, got, want)
			}
		}
		page, err := lister.List(ctx, dir.Node, "", 0, false)
		if must(err); len(page.Entries) != len(made) {
			t.Fatalf("listed %v", page.Entries)
		}
		same("the listing's parent", page.Parent, client.Root)
		for _, entry := range page.Entries {
			same("the entry "+entry.Name, entry.Node, made[entry.Name])
		}
		_, at, err := climber.StatDir(ctx, made["a"], client.Latest)
		must(err)
		same("the place", at.Dir, dir.Node)
		page, err = c.Connect("another").List(ctx, made["b"], "", 0, false)
		must(err)
		same("the parent", page.Parent, dir.Node)
		attr, err := climber.Stat(ctx, client.Node{Ino: file.Node().Ino}, client.Latest)
		must(err)
		same("by its number", attr.Node, file.Node())
	})
}
