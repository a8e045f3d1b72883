package sim

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
)

func TestACodedFileThatIsPatchedAndDeletedLeavesNoTrash(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		first := s.Connect("first")
		s.must(errors.Join(first.FS().WriteFile(s.ctx, "/frame", fmt.Appendf(nil, "%060000d", 1)), first.Close(s.ctx)))
		s.code()
		file, err := s.writer.FS().Open(s.ctx, "/frame", os.O_RDWR, 0)
		s.must(err)
		_, err = file.WriteAt(s.ctx, []byte("x"), 5)
		s.must(errors.Join(err, file.Close(s.ctx), s.writer.FS().Unlink(s.ctx, "/frame")))
		time.Sleep(time.Minute)
		if report := s.atRest(); report.TrashBytes+report.StoredBytes > 0 {
			s.t.Errorf("%d bytes are in the trash, and %d stored", report.TrashBytes, report.StoredBytes)
		}
	})
}
