package timeline

import (
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Schema lists the keys that hold messages.
var Schema = kv.Schema{
	"c": {Message: &pb.TimelineTotals{}},
	"e": {Message: &pb.Event{}},
	"d": {Message: &pb.TimelineDir{}},
	"n": {Message: &pb.Snapshot{}},
	"V": {Message: &pb.Snapshot{}},
	"p": {Message: &pb.Snapshot{}},
	"k": {Message: &pb.PinHolds{}},
	"T": {Message: &pb.TakeInputs{}},
	"s": {Message: &pb.TimelineSession{}},
	"t": {Message: &pb.SnapshotOutcome{}},
	"m": {Message: &pb.MapChange{}},
	"J": {Message: &pb.Restore{}},
	"o": {Message: &pb.Receipt{}},
	"I": {Message: &pb.RestoreRecord{}},
	"H": {Message: &pb.RestoreTrace{}},
	"P": {Message: &pb.Restore{}},
	"S": {Message: &pb.Schedule{}},
	"A": {Message: &pb.Deed{}},
	"Q": {Message: &pb.Quota{}},
	"v": {Message: &pb.ShardSighting{}},
	"R": {Message: &pb.Cluster{}},
}

// Schema implements replica.Machine.
func (*Machine) Schema() kv.Schema { return Schema }
