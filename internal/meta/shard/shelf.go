package shard

import (
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// shelve keeps the trace of a restore that a recovery has set aside (see timeline/torn_shelf.go), or takes it off the shelf.
// The shard is about to forget how far it went back, so from now on the trace alone says whether it has its whole part.
func (u *update) shelve(news *pb.RestoreTrace) {
	key := u.keys.traces.Uint(news.Number)
	trace := kv.Get[pb.RestoreTrace](u.state, key)
	if trace == nil {
		return
	}
	sawEnd := trace.Ended != 0 && (u.totals.Intact == nil || trace.Ended <= *u.totals.Intact)
	if trace.Shelf, trace.Whole = news.Shelf, !news.CutShort && (trace.Whole || sawEnd); !trace.Whole {
		trace.Ended = 0
	}
	kv.Put(u.state, key, trace)
}

// giveUpShelved goes with forgetting the taken names, without which no disks make a restore whole.
func (u *update) giveUpShelved() {
	for key, value := range kv.Under(u.state, u.keys.traces) {
		if trace := kv.Decode[pb.RestoreTrace](value); trace.Shelf != nil {
			trace.Whole, trace.Ended, trace.Shelf.Name = false, 0, nil
			kv.Put(u.state, key, trace)
		}
	}
}
