package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// replaceByStranger kills a server, and has a node of some cluster that serves no method take its address.
func (d *depot) replaceByStranger(server *Server, address string, cluster uint64) (leave func()) {
	server.Kill()
	stranger := wire.NewNode(d.Net.Node(server.Name))
	stranger.SetCluster(cluster)
	leave, err := stranger.Listen(address)
	d.setUp(err)
	return leave
}

func (d *depot) openForSaving(path string) *client.File {
	file, err := d.Connect("renderer").FS().Open(d.ctx, path, os.O_WRONLY|os.O_CREATE, 0o644)
	d.setUp(err)
	return file
}

func TestAStrangerAtADeadMetasAddressLosesNoWrite(t *testing.T) {
	t.Parallel()
	for name, otherBits := range map[string]uint64{"another cluster": 2, "another kind of node": 0} {
		for victim := range 3 {
			t.Run(fmt.Sprintf("%s for meta%d", name, victim), func(t *testing.T) {
				inDepot(t, Options{Stores: 3}, func(d *depot) {
					frame, file := randomBytes(1, 5000), d.openForSaving("/frame")
					_, err := file.WriteAt(d.ctx, frame, 0)
					d.setUp(err)
					meta := d.Metas[victim]
					defer d.replaceByStranger(meta, meta.Name, d.Router.Cluster().Id^otherBits)()
					ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
					defer cancel()
					if err := file.Close(ctx); err != nil {
						d.t.Fatal("two metas of three run, but the save failed:", err)
					}
					time.Sleep(10 * time.Second) // Stores that could not report would be down by now.
					for _, store := range d.clusterMap().Stores {
						if store.Down {
							d.t.Errorf("store %d counts as down", store.Id)
						}
					}
					if err := d.read("/frame", frame, time.Minute); err != nil {
						d.t.Error(err)
					}
				})
			})
		}
	}
}

func TestAWriteWaitsWhileStrangersHaveItsStoresAddresses(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := randomBytes(1, 5000)
		d.setUp(d.Connect("first").FS().WriteFile(d.ctx, "/frame", frame))
		var leaves []func()
		for _, store := range d.Stores {
			leaves = append(leaves, d.replaceByStranger(store, store.Name+":7200", 0))
		}
		// A patch also reads its base, once it tries another group.
		file := d.openForSaving("/frame")
		_, err := file.WriteAt(d.ctx, frame[:copy(frame, "patch")], 0)
		d.setUp(err)
		time.Sleep(15 * time.Second)
		for i, store := range d.Stores {
			leaves[i]()
			store.Start()
		}
		ctx, cancel := context.WithTimeout(d.ctx, 5*time.Minute)
		defer cancel()
		if err := file.Close(ctx); err != nil {
			d.t.Fatal("the stores are back, but the save failed:", err)
		}
		if err := d.read("/frame", frame, time.Minute); err != nil {
			d.t.Error(err)
		}
	})
}

func TestACallFailsIfStrangersHaveMostOfACrewsAddresses(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		for _, meta := range d.Metas {
			defer d.replaceByStranger(meta, meta.Name, d.Router.Cluster().Id^2)()
		}
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		if _, err := d.Router.Refresh(ctx); !wire.Is(err, pb.Failure_WRONG_CLUSTER) || ctx.Err() != nil {
			d.t.Errorf("want to hear at once of the other cluster, but got %v, and the time limit gives %v", err, ctx.Err())
		}
	})
}

// So it is when a proxy answers for the metas while they restart, or they start without their volumes.
func TestASaveWaitsWhileStrangersHaveAllMetasAddresses(t *testing.T) {
	t.Parallel()
	for _, otherBits := range []uint64{0, 2} {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			frame, file := randomBytes(1, 5000), d.openForSaving("/frame")
			time.Sleep(2 * time.Second) // The stores have the map by which the client writes.
			var leaves []func()
			for _, meta := range d.Metas {
				leaves = append(leaves, d.replaceByStranger(meta, meta.Name, d.Router.Cluster().Id^otherBits))
			}
			_, err := file.WriteAt(d.ctx, frame, 0)
			d.setUp(err)
			ctx, cancel := context.WithTimeout(d.ctx, 5*time.Minute)
			defer cancel()
			saved := make(chan error, 1)
			go func() { saved <- file.Close(ctx) }()
			time.Sleep(15 * time.Second)
			for i, meta := range d.Metas {
				leaves[i]()
				meta.Start()
			}
			if err := <-saved; err != nil {
				d.t.Fatal("the metas are back, but the save failed:", err)
			}
			if err := d.read("/frame", frame, time.Minute); err != nil {
				d.t.Error(err)
			}
		})
	}
}

func TestACallFindsAnotherWayWhenAStrangerTakesItsRelaysAddress(t *testing.T) {
	t.Parallel()
	for _, otherBits := range []uint64{0, 2} {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
			defer cancel()
			_, err := d.Router.Refresh(ctx)
			d.setUp(err)
			hidden := d.Router.Leader(realm.Timeline)
			var relay atomic.Value
			d.Net.SetHook(func(call simnet.Call) simnet.Fate {
				if call.From == "operator" && call.To != hidden && wire.Forwards(call.Request.Method) {
					relay.Store(call.To)
				}
				return simnet.Fate{DropRequest: call.From == "operator" && call.To == hidden}
			})
			_, err = d.Router.Refresh(ctx)
			d.setUp(err)
			meta := d.Metas[slices.Index(Names(d.Metas), relay.Load().(string))]
			defer d.replaceByStranger(meta, meta.Name, d.Router.Cluster().Id^otherBits)()
			if _, err := d.Router.Refresh(ctx); err != nil {
				d.t.Error("the third meta can pass calls on, but:", err)
			}
		})
	}
}

// The transport makes these of a program that is no node, and of a credential that it does not trust.
var (
	errNoNode  = wire.Malformed("no node")
	errNoTrust = &wire.Error{Errno: syscall.EKEYREJECTED, Message: "no trust"}
)

// refuseAll kills a meta, and has something else answer every call to its address.
func (d *depot) refuseAll(meta *Server, refusal error) (leave func()) {
	meta.Kill()
	leave, err := d.Net.Node(meta.Name).Listen(meta.Name, func(context.Context, wire.Request) wire.Reply { return wire.Failed(refusal) })
	d.setUp(err)
	return leave
}

// whileAway runs a call while a crew is down, and the first few of its addresses are taken. With twoCrews,
// the first member of the second leads the root's shard, and the first crew has the timeline and /far.
func (d *depot) whileAway(crew []*Server, taken int, refusal error, call func(context.Context) error) error {
	var leaves []func()
	for i, meta := range crew {
		if meta.Kill(); i < taken {
			leaves = append(leaves, d.refuseAll(meta, refusal))
		}
	}
	ctx, cancel := context.WithTimeout(d.ctx, 5*time.Minute)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- call(ctx) }()
	time.Sleep(15 * time.Second)
	for _, leave := range leaves {
		leave()
	}
	for _, meta := range crew {
		meta.Start()
	}
	return <-done
}

func TestWritesAcrossShardsWaitWhileStrangersHaveAShardsAddresses(t *testing.T) {
	t.Parallel()
	inDepot(t, twoCrews, func(d *depot) {
		fs, frame, paths := d.Connect("renderer").FS(), randomBytes(1, 5000), []string{"/far/frame", "/frame"}
		d.setUp(fs.Mkdir(d.ctx, "/far", 0o755))
		var files []*client.File
		for _, path := range paths {
			file, err := fs.Open(d.ctx, path, os.O_WRONLY|os.O_CREATE, 0o644)
			d.setUp(err)
			files = append(files, file)
		}
		err := d.whileAway(d.Metas[3:], 3, errNoNode, func(ctx context.Context) (err error) {
			for i := range 3 { // Writes that alternate make one step.
				_, failure := files[i%2].WriteAt(ctx, frame, 0)
				err = errors.Join(err, failure)
			}
			return errors.Join(err, files[0].Close(ctx), files[1].Close(ctx))
		})
		if err != nil {
			d.t.Fatal("the metas are back, but the save failed:", err)
		}
		if err := errors.Join(d.read(paths[0], frame, time.Minute), d.read(paths[1], frame, time.Minute)); err != nil {
			d.t.Error(err)
		}
	})
}

func TestARenameAcrossShardsWaitsWhileAStrangerHasAShardsAddress(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{errNoNode, errNoTrust} {
		t.Run(refusal.Error(), func(t *testing.T) {
			inDepot(t, twoCrews, func(d *depot) {
				renderer, frame := d.Connect("renderer"), randomBytes(1, 5000)
				fs := renderer.FS()
				d.setUp(errors.Join(fs.Mkdir(d.ctx, "/far", 0o755), fs.WriteFile(d.ctx, "/far/frame", frame)))
				far, err := fs.Resolve(d.ctx, "/far")
				d.setUp(err)
				err = d.whileAway(d.Metas[3:], 1, refusal, func(ctx context.Context) error {
					return renderer.Rename(ctx, client.Place{Dir: far, Name: "frame"}, client.Place{Dir: client.Root, Name: "frame"}, 0)
				})
				if err != nil {
					d.t.Fatal("the metas are back, but the rename failed:", err)
				}
				if err := d.read("/frame", frame, time.Minute); err != nil {
					d.t.Error(err)
				}
			})
		})
	}
}

func TestACallThatRunsOutOfTimeDoesNotPassOnAStrangersRefusal(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		_, err := d.Router.Refresh(d.ctx)
		d.setUp(err)
		for _, meta := range d.Metas {
			if meta.Kill(); meta.Name == d.Router.Leader(realm.Timeline) {
				defer d.refuseAll(meta, errNoNode)()
			}
		}
		ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
		defer cancel()
		if _, err := d.Router.Refresh(ctx); !wire.Passing(err) {
			d.t.Error("no meta has answered, but the call has failed for good:", err)
		}
	})
}

func TestAStoreThatCannotLookUpANewShardDoesNotRefuseItsWrites(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3, Shards: 1}, func(d *depot) {
		time.Sleep(2 * time.Second) // The stores have the map by which the client writes.
		d.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropReply: call.Request.Method == wire.Report.ID}
		})
		added, _, err := admin.AddShard(d.ctx, d.Net.Node("operator"), Names(d.Metas))
		d.setUp(err)
		fs, frame := d.Connect("renderer").FS(), randomBytes(1, 5000)
		var path string
		var file *client.File
		for i := 0; file == nil || realm.Ino(file.Node().Ino).Shard() != added; i++ {
			d.setUp(fs.Mkdir(d.ctx, fmt.Sprint("/", i), 0o755))
			path = fmt.Sprint("/", i, "/frame")
			file, err = fs.Open(d.ctx, path, os.O_WRONLY|os.O_CREATE, 0o644)
			d.setUp(err)
		}
		err = d.whileAway(d.Metas, 3, errNoNode, func(ctx context.Context) error {
			d.Net.SetHook(nil)
			_, err := file.WriteAt(ctx, frame, 0)
			return errors.Join(err, file.Close(ctx))
		})
		if err != nil {
			d.t.Fatal("the metas are back, but the save failed:", err)
		}
		if err := d.read(path, frame, time.Minute); err != nil {
			d.t.Error(err)
		}
	})
}

// The step hears of both failures, of which the first has no errno, and is not one that passes.
func TestWritesAcrossShardsWaitWhileTwoKindsOfStrangerHaveTheirAddresses(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Metas: 6, Shards: 3}, func(d *depot) {
		fs, frame := d.Connect("renderer").FS(), randomBytes(1, 5000)
		files := map[realm.Shard]*client.File{}
		for i := 0; len(files) < 3; i++ {
			d.setUp(fs.Mkdir(d.ctx, fmt.Sprint("/", i), 0o755))
			file, err := fs.Open(d.ctx, fmt.Sprint("/", i, "/frame"), os.O_WRONLY|os.O_CREATE, 0o644)
			d.setUp(err)
			files[realm.Ino(file.Node().Ino).Shard()] = file
		}
		time.Sleep(10 * time.Second) // The second crew's first two members lead shards 1 and 3.
		leaves := []func(){
			d.refuseAll(d.Metas[3], wire.Errorf(pb.Failure_WRONG_CLUSTER, "another cluster")), d.refuseAll(d.Metas[4], errNoTrust),
		}
		d.Net.SetHook(func(call simnet.Call) simnet.Fate { // As a rule, the abort of a stalled step comes first.
			var decision pb.Decision
			return simnet.Fate{DropRequest: call.Request.Method == wire.Decide.ID && proto.Unmarshal(call.Request.Message, &decision) == nil && decision.Errno == 0}
		})
		var err error
		for _, shard := range []realm.Shard{2, 1, 3, 2, 1, 3} { // Writes that alternate make one step.
			_, failure := files[shard].WriteAt(d.ctx, frame, 0)
			err = errors.Join(err, failure)
		}
		saved := make(chan error, 1)
		go func() { saved <- files[2].Close(d.ctx) }()
		time.Sleep(15 * time.Second)
		d.Net.SetHook(nil)
		for i, leave := range leaves {
			leave()
			d.Metas[3+i].Start()
		}
		if err = errors.Join(err, <-saved); err != nil {
			d.t.Error("the metas are back, but the save failed:", err)
		}
	})
}
