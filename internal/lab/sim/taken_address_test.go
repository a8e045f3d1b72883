package sim

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The store that is away has the only copy, and another store of the cluster has moved to its address.
func TestAStoreDoesNotSpeakForTheOneWhoseAddressItHasTaken(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		disk := simdisk.New(DiskCapacity)
		stop := d.startElsewhere("other", disk)
		time.Sleep(10 * time.Second)
		stop()
		stop = d.startElsewhere(d.Stores[2].Name, disk)
		if err := d.read("/frame", frame, 2*time.Minute); err == nil || errors.Is(err, syscall.EIO) {
			t.Errorf("a read should wait for the store that is away, but gave %v", err)
		}
		stop()
		d.Stores[2].Start()
		d.setUp(d.read("/frame", frame, time.Minute))
	})
}

func TestDamagedBytesFromAnotherStoreDoNotCountAsALack(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		other := wire.NewNode(d.Net.Node(d.Stores[2].Name))
		other.SetCluster(d.Router.Cluster().Id)
		wire.StoreStatus.Handle(other, func(context.Context, *pb.Empty) (*pb.StoreStatus, error) { return &pb.StoreStatus{Id: 9}, nil })
		wire.Read.HandleBulk(other, func(context.Context, *pb.ReadRequest, []byte) (*pb.ReadReply, []byte, error) {
			return &pb.ReadReply{Length: uint32(len(frame))}, []byte("damaged"), nil
		})
		stop, err := other.Listen(d.Stores[2].Name + ":7200")
		d.setUp(err)
		if err := d.read("/frame", frame, 2*time.Minute); err == nil || errors.Is(err, syscall.EIO) {
			t.Errorf("a read should wait for the store that is away, but gave %v", err)
		}
		stop()
		d.Stores[2].Start()
		d.setUp(d.read("/frame", frame, time.Minute))
	})
}
