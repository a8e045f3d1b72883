package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/store/engine"
)

func TestAVersionCountsAsStagedUntilItIsDropped(t *testing.T) {
	inRig(t, func(r *rig) {
		disk := vfs.NewMem()
		r.must(disk.MkdirAll("/store", 0o755))
		e, err := engine.Open(r.t.Context(), engine.Config{FS: disk, Dir: "/store", Salt: 1, Capacity: 16 << 20, Log: slog.New(slog.DiscardHandler)})
		r.must(err)
		defer func() { r.must(e.Close()) }()
		s := &store{engine: e, ledger: newLedger(), proxy: newProxy()}
		id := engine.ID{Group: 1}
		s.ledger.stage(id)

		var during uint64
		r.must(s.letGo([]engine.ID{id}, func([]engine.ID) error { during = s.status().Staged; return nil }))
		if after := s.status().Staged; during != 1 || after != 0 {
			r.t.Errorf("%d staged during the drop and %d after it, want 1 and 0", during, after)
		}
	})
}
