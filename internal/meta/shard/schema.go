package shard

import (
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Schema lists the keys of this package, and of package records, that hold messages.
var Schema = kv.Schema{
	"c": {Message: &pb.ShardTotals{}},
	"s": {Message: &pb.ShardSession{}},
	"y": {Message: &pb.ShardAnswer{}},
	"Y": {Message: &pb.Claims{}},
	"p": {Message: &pb.Prepared{}},
	"k": {Message: &pb.Locks{}},
	"x": {Message: &pb.Remains{}},
	"q": {Message: &pb.Notices{}},
	"j": {Message: &pb.Restore{}},
	"J": {Message: &pb.RestoreTrace{}, Unpack: unpackJob},
	"Q": {Message: &pb.Quota{}},
	"U": {Message: &pb.Quota{}},
	"v": {Message: &pb.Vacancy{}},
	"m": {Message: &pb.MapChange{}},

	"rn": {Message: &pb.Snapshot{}},
	"rB": {Message: &pb.Retention{}},
	"rs": {Message: &pb.Stripe{}},
	"rS": {Message: &pb.StripeTotals{}},
	"ri": {Head: 8, Message: &pb.Inode{}},
	"rI": {Head: 8, Message: &pb.Inode{}},
	"re": {Head: 8, Message: &pb.Entry{}},
	"rE": {Head: 8, Message: &pb.Entry{}},
	"ro": {Head: 8, Message: &pb.Object{}},
	"rO": {Head: 8, Message: &pb.Object{}},
	"rt": {Head: 8, Message: &pb.TreeLink{}},
	"rT": {Head: 8, Message: &pb.TreeLink{}},
}

func unpackJob(message proto.Message) proto.Message {
	trace := message.(*pb.RestoreTrace)
	job := kv.Decode[pb.Restore](trace.Job)
	trace.Job = nil
	return job
}

// Schema implements replica.Machine.
func (*Machine) Schema() kv.Schema { return Schema }
