package sim

import (
	"errors"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestBackupBytesCountSharedBlocksOnce(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 3, Shards: 1}, func(s *coldStore) {
		const block = wire.ChecksumBlock
		s.fill("/a", 1, 4*block, 4*block)
		vault := simdisk.New(DiskCapacity)
		for i := range 2 {
			_, err := s.createBackup(s.ctx, vault, "/vault", 2)
			s.must(err)
			s.patch("/a/000", i*block, block)
		}
		s.must(s.awaitStored(s.ctx, 6*block, 2*block))
		s.must(errors.Join(s.writer.FS().Unlink(s.ctx, "/a/000"), s.awaitStored(s.ctx, 5*block, 5*block)))
		s.must(errors.Join(s.expireBackups(s.ctx), s.awaitStored(s.ctx, 0, 0)))
	})
}
