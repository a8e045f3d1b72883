package sim

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// One store builds patches on the wrong bases. That leaves what a repeated blob id did: another version's bytes, with sound checksums.
func TestACopyWithAnotherVersionsBytesIsReplacedAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 3, Shards: 1}, func(s *coldStore) {
		const files, size = 40, 20000
		s.options.Clients.Role = 0 // With TLS, the name of a version depends on its base.
		s.writer = s.Connect("trusted")
		s.fill("/a", files, size, size)
		time.Sleep(10 * time.Second)
		var bases, spoiled sync.Map
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			request := &pb.WriteRequest{}
			if call.To != "store0" || call.Request.Method != wire.Write.ID || proto.Unmarshal(call.Request.Message, request) != nil || request.Base == nil {
				return simnet.Fate{}
			}
			base, _ := bases.LoadOrStore(request.Base.Group, request.Base)
			request.Base = base.(*pb.Version)
			spoiled.Store(request.Base.Group, true)
			message, _ := proto.Marshal(request)
			return simnet.Fate{Message: message}
		})
		for i := range files {
			s.patch(fmt.Sprintf("/a/%03d", i), 10, 100)
		}
		time.Sleep(10 * time.Second)
		s.Net.SetHook(nil)

		node := wire.NewNode(s.Net.Node("inspector"))
		differing := func() (count int) {
			for group := range spoiled.Range {
				held, err := wire.Inventory.Call(s.ctx, node, "store1:7200", &pb.InventoryRequest{Group: group.(uint32)})
				s.must(err)
				for _, version := range held.Versions {
					var copies [2][]byte
					for k := range copies {
						_, copies[k], err = wire.Read.CallBulk(s.ctx, node, fmt.Sprintf("store%d:7200", k), &pb.ReadRequest{Version: version, Length: size}, nil)
						s.must(err)
					}
					if !bytes.Equal(copies[0], copies[1]) {
						count++
					}
				}
			}
			return count
		}
		if differing() == 0 {
			s.t.Fatal("no copy was spoiled")
		}
		s.Stores[0].Kill()
		s.must(s.Stores[0].Disk().RemoveAll("/data/STORE.compared")) // An earlier release leaves none.
		s.Stores[0].Start()
		time.Sleep(time.Minute)
		if count := differing(); count > 0 {
			s.t.Errorf("%d copies still have another version's bytes", count)
		}
		s.checkWhole()
	})
}
