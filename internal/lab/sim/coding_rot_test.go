package sim

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

// rot changes the first of some bytes, wherever a store's segments have them.
func (s *coldStore) rot(some []byte) (places int) {
	for _, store := range s.Stores {
		names, err := store.Disk().List("/data/segments")
		s.must(err)
		for _, name := range names {
			file, err := store.Disk().OpenReadWrite("/data/segments/"+name, vfs.WriteCategoryUnspecified)
			s.must(err)
			data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
			s.must(err)
			if at := bytes.LastIndex(data, some); at >= 0 {
				_, err = file.WriteAt([]byte{^some[0]}, int64(at))
				places++
			}
			s.must(errors.Join(err, file.Close()))
		}
	}
	return places
}

func TestAStripeOutlivesMoreDamagedPiecesThanItHasParity(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 3, 3*wire.ChecksumBlock, 3*wire.ChecksumBlock)
		s.code()
		for _, store := range s.Stores {
			store.Stop()
		}
		for block, name := range s.liveNames() {
			if s.rot(s.files[name][block*wire.ChecksumBlock+100:][:32]) == 0 {
				s.t.Fatalf("no store has %s", name)
			}
		}
		for _, store := range s.Stores {
			store.Start()
		}
		s.checkFiles()
		s.checkWhole()
		if report := s.atRest(); report.Damaged < 3 {
			s.t.Errorf("only %d pieces were damaged", report.Damaged)
		}
	})
}
