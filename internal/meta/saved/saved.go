// Package saved keeps a cluster map in a state machine's keys, one for each
// record, so that a change writes only what changed. It survives a crash as the
// rest of that state does.
//
//	prefix c       a pb.MapChange with the pb.Coding
//	prefix g id    a pb.MapChange with that group
//	prefix s id    a pb.MapChange with that store
package saved

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Change writes a change to the map under a prefix.
func Change(state *kv.State, prefix kv.Key, change *pb.MapChange) {
	if change.Coding != nil {
		kv.Put(state, prefix.Byte('c'), &pb.MapChange{Position: change.Position, Coding: change.Coding})
	}
	for i, store := range change.Stores {
		kv.Put(state, prefix.Byte('s').Uint(uint64(store.Id)), &pb.MapChange{Position: change.Position, Stores: change.Stores[i : i+1]})
	}
	for i, group := range change.Groups {
		kv.Put(state, prefix.Byte('g').Uint(uint64(group.Id)), &pb.MapChange{Position: change.Position, Groups: change.Groups[i : i+1]})
	}
}

// Map reads the map under a prefix.
func Map(state pebble.Reader, prefix kv.Key) *placement.Map {
	whole := &pb.MapChange{}
	for _, value := range kv.Under(state, prefix) {
		record := kv.Decode[pb.MapChange](value)
		whole.Position = max(whole.Position, record.Position)
		whole.Coding = cmp.Or(record.Coding, whole.Coding)
		whole.Stores = append(whole.Stores, record.Stores...)
		whole.Groups = append(whole.Groups, record.Groups...)
	}
	return new(placement.Map).With(whole)
}
