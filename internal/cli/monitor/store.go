package monitor

import (
	"context"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Store watches a store through the calls that it serves at an address.
func Store(network wire.Network, served *wire.Tally, address string) Source {
	return store{wire.NewNode(network), served, address}
}

type store struct {
	node    *wire.Node
	served  *wire.Tally
	address string
}

// ready does not ask for every copy: a store serves while it is being repaired.
func (st store) ready(ctx context.Context) error {
	_, err := wire.StoreStatus.Call(ctx, st.node, st.address, &pb.Empty{})
	return err
}

func (st store) measure(ctx context.Context, s sheet) {
	s.served(st.served)
	status, err := wire.StoreStatus.Call(ctx, st.node, st.address, &pb.Empty{})
	if err != nil {
		return
	}
	s.gauge("store_stored_bytes", "File data.", status.StoredBytes)
	s.gauge("store_trash_bytes", "File data that no shard knows, kept for a week or until room is short.", status.TrashBytes)
	s.gauge("store_disk_bytes", "What is taken on the disk, garbage included.", status.DiskBytes)
	s.gauge("store_free_bytes", "Room for more.", status.FreeBytes)
	s.gauge("store_capacity_bytes", "What the store may use in all.", status.CapacityBytes)
	s.flag("store_full", "Whether the store takes no new objects.", status.Full)
	s.gauge("store_versions", "Versions of objects.", status.Versions)
	s.gauge("store_staged_versions", "Versions on which no shard has spoken yet, or being dropped.", status.Staged)
	s.gauge("store_missing_copies", "Versions that the store should hold and does not.", status.Missing)
	var sourceless uint64
	for _, group := range status.Groups {
		sourceless += group.Sourceless
	}
	s.gauge("store_sourceless_copies", "Missing versions that no other store which is up has either.", sourceless)
	s.flag("store_out_of_room", "Whether the copies that the store lacks do not fit.", status.OutOfRoom)
	s.flag("store_disk_hung", "Whether a write has waited for the disk for too long.", status.HungSeconds > 0)
	s.counter("store_listed_names", "Names of versions that the store has had from the shards.", status.Listed)
	s.counter("store_reads", "Reads served from the store's own copies, to clients and to other stores.", status.Reads)
	s.counter("store_proxy_reads", "Reads of hot data served from memory, as a client's proxy.", status.ProxyReads)
	s.counter("store_written_bytes", "Bytes written to the disk.", status.WrittenBytes)
	s.counter("store_repaired_copies", "Versions fetched from other stores.", status.Repaired)
	s.counter("store_damaged_copies", "Checksum failures.", status.Damaged)
}
