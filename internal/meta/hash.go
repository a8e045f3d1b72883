package meta

import (
	"crypto/sha256"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/shard"
	"github.com/realmfs/realmfs/internal/meta/timeline"
	"github.com/realmfs/realmfs/internal/realm"
)

// StateHash returns the hash of a group's decoded records. It reads them all, so
// a caller in a running node passes a frozen state.
func StateHash(state pebble.Reader, group realm.Shard) [sha256.Size]byte {
	return schemaOf(group).Hash(state, replica.Prefix(group))
}

func schemaOf(group realm.Shard) kv.Schema {
	if group == realm.Timeline {
		return timeline.Schema
	}
	return shard.Schema
}
