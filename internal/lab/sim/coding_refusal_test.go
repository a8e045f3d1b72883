//go:build heavy

package sim

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

func TestOneRefusedWriteDoesNotLetCodingFillAClusterBesideABackup(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "upkeep-deleting-fills-a-coded-cluster", codeAfterARefusedWrite)
}

func codeAfterARefusedWrite(t *testing.T) {
	small := func(k int) (string, int64) { return fmt.Sprint("rack", k), 32 << 20 }
	withColdStore(t, Options{Stores: 6, Shards: 1, Place: small}, func(s *coldStore) {
		s.fill("/a", 140, 250_000, 250_000)
		_, err := s.createBackup(s.ctx, simdisk.New(DiskCapacity), "/vault", 1)
		s.must(err)
		if err := s.writer.FS().WriteFile(s.ctx, "/large", s.noise(40<<20)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal("a file that cannot fit got", err)
		}
		s.must(s.writer.FS().RemoveAll(s.ctx, "/large"))
		time.Sleep(2 * time.Minute)
		s.fill("/b", 2, 250_000, 250_000)
		s.must(s.EnableCoding(s.ctx, time.Second))
		time.Sleep(3 * time.Minute)
		s.fill("/c", 6, 250_000, 250_000)
	})
}

func TestAFullClusterGetsRoomBackThoughThereIsAlwaysABackup(t *testing.T) {
	t.Parallel()
	small := func(k int) (string, int64) { return fmt.Sprint("rack", k), 16 << 20 }
	withColdStore(t, Options{Stores: 6, Shards: 1, Place: small}, func(s *coldStore) {
		frame, saved, vault := s.noise(100_000), 0, simdisk.New(DiskCapacity)
		fillUp := func() {
			for s.writer.FS().WriteFile(s.ctx, fmt.Sprint("/", saved), frame) == nil {
				saved++
			}
		}
		fillUp()
		copied := saved
		for range 4 {
			_, err := s.createBackup(s.ctx, vault, "/vault", 1)
			s.must(errors.Join(err, s.EnableCoding(s.ctx, time.Second)))
			time.Sleep(time.Minute)
		}
		if fillUp(); saved < copied+copied/10 {
			s.t.Errorf("%d files had filled the cluster, and now %d do", copied, saved)
		}
	})
}
