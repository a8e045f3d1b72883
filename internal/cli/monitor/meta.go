package monitor

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Meta watches a meta node through the calls that it serves at an address. What holds
// for a whole group is reported by the group's leader alone.
func Meta(network wire.Network, served *wire.Tally, address string) Source {
	return meta{wire.NewNode(network), served, address}
}

type meta struct {
	node    *wire.Node
	served  *wire.Tally
	address string
}

func (m meta) ready(ctx context.Context) error {
	status, err := replica.Status.Call(ctx, m.node, m.address, &pb.Empty{})
	switch {
	case err != nil:
		return err
	case status.Rot != "":
		return errors.New("its disk is damaged: " + status.Rot)
	}
	for _, group := range status.Groups {
		if group.Awaits != "" {
			return errors.New("it awaits " + group.Awaits)
		}
	}
	if status.Recovering {
		return errors.New("it is recovering")
	}
	return nil
}

func (m meta) measure(ctx context.Context, s sheet) {
	s.served(m.served)
	status, err := replica.Status.Call(ctx, m.node, m.address, &pb.Empty{})
	if err != nil {
		return
	}
	s.flag("meta_disk_damaged", "Whether the scrub has found damage that is yet to be refilled.", status.Rot != "")
	s.flag("meta_disk_nearly_full", "Whether this node's disk has so little room that it may soon stop.", status.NearlyFull)
	var leading sync.WaitGroup
	defer leading.Wait()
	for _, group := range status.Groups {
		g, leads := s.with("group", group.Group), group.Role == "leader"
		g.flag("group_leader", "Whether this node leads a Raft group. Group 0 is the timeline, and the rest are shards.", leads)
		g.flag("group_disagrees", "Whether this node's records of the group differ from those of other replicas.", group.Disagreement != nil)
		g.gauge("group_term", "The Raft term, which rises with each election.", group.Term)
		g.gauge("group_archived_log_bytes", "Older log that this node keeps on its disk for a member that lacks it.", group.ArchiveBytes)
		g.counter("group_applied_entries", "Entries of the group's log that this node has applied.", group.Applied)
		if leads && realm.Shard(group.Group) == realm.Timeline {
			leading.Go(func() { m.measureCluster(ctx, s) })
		} else if leads {
			leading.Go(func() { m.measureShard(ctx, g, group.Group) })
		}
	}
}

func (m meta) measureShard(ctx context.Context, s sheet, shard uint32) {
	status, err := wire.ShardStatus.Call(ctx, m.node, m.address, &pb.ShardStatusRequest{Header: &pb.Header{Shard: shard}})
	if err != nil {
		return
	}
	s.gauge("shard_inodes", "Files and directories.", status.Inodes)
	s.gauge("shard_old_records", "Records that are kept for snapshots.", status.OldRecords)
	s.gauge("shard_trim_backlog", "Records and versions that wait to be trimmed or freed.", status.TrimBacklog)
	s.gauge("shard_backup_bytes", "File data that only backups need, one copy counted.", status.BackupBytes)
	s.gauge("shard_coded_bytes", "File data in stripes, without parity.", uint64(status.Coding.GetTotals().GetLiveBytes()))
	s.gauge("shard_coding_backlog_bytes", "File data that is due to be coded, or coded again.", status.Coding.GetBacklog())
	s.gauge("shard_leases", "Files that some client is writing.", status.Leases)
	s.counter("shard_context_clones", "Clones that stores made because of a write's context.", status.ContextClones)
	s.counter("shard_expired_clones", "Clones that were released at once, because their snapshot had been deleted.", status.ExpiredClones)
	s.counter("shard_needless_clones", "Corrections that released a version which the stores would have cloned.", status.NeedlessClones)
	s.counter("shard_late_clones", "Corrections that kept a version which the stores would have dropped.", status.LateClones)
}

func (m meta) measureCluster(ctx context.Context, s sheet) {
	if status, err := wire.TimelineStatus.Call(ctx, m.node, m.address, &pb.Empty{}); err == nil {
		s.gauge("cluster_snapshots", "Live snapshots.", status.Snapshots)
		s.gauge("cluster_pins", "Hidden snapshots that tasks read.", status.Pins)
		s.gauge("cluster_clients", "Open sessions.", status.Sessions)
		s.flag("cluster_settled", "Whether every replica group is where it should be.", status.Settled)
		s.flag("cluster_recovery_pending", "Whether the stores delete nothing, because no operator has accepted a recovery.", status.Recovery.GetPending())
		s.seconds("cluster_last_backup_timestamp", "When the newest backup that can be restored was made, since 1970, or 0.",
			time.Duration(wire.LastBackup(status.Backups).GetTime()))
		untilExpiry := credential.ExpiryWarning
		if len(status.Expiring) > 0 {
			untilExpiry = time.Until(time.Unix(status.Expiring[0].Expires, 0))
		}
		s.seconds("cluster_credential_expiry", "The time until a credential that a node uses expires, but at most 14 days.", untilExpiry)
		for _, store := range new(placement.Map).With(status.Map).Present() {
			s.with("address", store.Address).flag("cluster_store_down", "Whether the timeline has stopped hearing from a store.", store.Down || store.Out)
		}
	}
	if stuck, err := m.countStuck(ctx); err == nil {
		s.gauge("cluster_stuck_clients", "Clients that have lost writes, and refuse changes until that is reported.", stuck)
	}
	if times, err := wire.SaveTimes.Call(ctx, m.node, m.address, &pb.Empty{}); err == nil {
		all := times.GetAll()
		s.gauge("cluster_recent_saves", "Saves by all clients in the last three minutes, or since this node took the lead.", all.GetSaves())
		s.seconds("cluster_save_median", "The median time of those saves.", time.Duration(all.GetP50Nanoseconds()))
		s.seconds("cluster_save_p99", "The time within which 99% of those saves were done.", time.Duration(all.GetP99Nanoseconds()))
	}
}

func (m meta) countStuck(ctx context.Context) (stuck uint64, _ error) {
	for request, more := (&pb.SessionsRequest{}), true; more; more = request.After != 0 {
		page, err := wire.Sessions.Call(ctx, m.node, m.address, request)
		if err != nil {
			return 0, err
		}
		for _, session := range page.Sessions {
			if session.Stuck {
				stuck++
			}
		}
		request.After = page.Resume
	}
	return stuck, nil
}
