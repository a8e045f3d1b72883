//go:build knownbugs

package hostile

import (
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestWhatWasCutOffBeforeAFileWasMovedInCannotBeRead(t *testing.T) {
	known.Bug(t, "permit-shows-what-was-cut-off", func(t *testing.T) {
		inStudio(t, func(s *studio) {
			s.ok(s.fs.WriteFile(s.ctx, secret, []byte("notes, and the ending")))
			file, err := s.fs.Open(s.ctx, secret, os.O_WRONLY, 0)
			s.ok(err)
			s.ok(file.Truncate(s.ctx, uint64(len("notes"))), file.Close(s.ctx), s.fs.Rename(s.ctx, secret, frame, 0))
			reader := s.render()
			for store := uint32(1); store <= 3; store++ {
				if text, _ := reader.read(store, reader.permitted()); strings.Contains(text, "ending") {
					s.t.Errorf("store %d gives %q", store, text)
				}
			}
		})
	})
}
