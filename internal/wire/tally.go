package wire

import (
	"cmp"
	"sync/atomic"
)

// methodNames has the methods that clients call. The rest are counted together, as "other".
var methodNames = map[uint16]string{
	Hello.ID: "hello", Leader.ID: "leader", ConfirmSnapshot.ID: "confirm_snapshot", OpenSession.ID: "open_session",
	EndSession.ID: "end_session", Heartbeat.ID: "heartbeat", CreateSnapshot.ID: "create_snapshot", DeleteSnapshot.ID: "delete_snapshot",
	TimelineStatus.ID: "timeline_status", Keep.ID: "keep", Schedules.ID: "schedules", Spread.ID: "spread",
	Restore.ID: "restore", Roster.ID: "roster", Lookup.ID: "lookup", Stat.ID: "stat",
	List.ID: "list", Renew.ID: "renew", RenewAtOnce.ID: "renew_at_once", Snapshots.ID: "snapshots", Acquire.ID: "acquire",
	Attend.ID: "attend", Commit.ID: "commit", ShardStatus.ID: "shard_status", Finished.ID: "finished",
	FindPin.ID: "find_pin", HoldPins.ID: "hold_pins", DeleteMarker.ID: "delete_marker",
	Take.ID: "take", Input.ID: "input", NoteTask.ID: "note_task", Tasks.ID: "tasks",
	Quotas.ID: "quotas", ChangedInodes.ID: "changed_inodes", ChangedEntries.ID: "changed_entries", Exclusive.ID: "exclusive",
	Recall.ID: "recall", Glance.ID: "glance", Subtree.ID: "subtree", DirSizes.ID: "dir_sizes",
	ReadCached.ID: "read_cached", Edition.ID: "edition", ReadBlob.ID: "read_blob", AwaitLead.ID: "await_lead",
	Write.ID: "write", Read.ID: "read", Ping.ID: "ping", StoreStatus.ID: "store_status", Ping.ID: "ping",
}

// Tally counts calls by method. It is safe for concurrent use.
type Tally struct {
	counts [4096]atomic.Uint64
}

// Add counts one call. Any peer can choose the number, and no method has 0.
func (t *Tally) Add(method uint16) {
	if int(method) >= len(t.counts) {
		method = 0
	}
	t.counts[method].Add(1)
}

// ByName returns the counts that are not zero.
func (t *Tally) ByName() map[string]uint64 {
	counts := map[string]uint64{}
	for method := range t.counts {
		if count := t.counts[method].Load(); count > 0 {
			counts[cmp.Or(methodNames[uint16(method)], "other")] += count
		}
	}
	return counts
}
