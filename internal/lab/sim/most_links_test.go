//go:build heavy

package sim

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// Each rollback brings back a directory of links that has been moved out, and so adds as many.
func TestARollbackGivesNoFileTooManyLinks(t *testing.T) {
	supervise(t, func(s supervised) {
		const links = 1000
		s.write("shot/black", "black", "shot/frames/other", "")
		s.each(links, func(ctx context.Context, i int) error {
			return s.a.Link(ctx, "shot/black", fmt.Sprint("shot/frames/", i))
		})
		approved := s.snapshot("shot", "approved")
		for round := 1; ; round++ {
			s.must(s.a.Rename(s.ctx, "shot/frames", fmt.Sprint("frames", round), 0))
			_, err := s.boss.Rollback(s.ctx, s.dir("shot"), approved, client.RestoreOptions{})
			if (round+1)*links+1 > realm.MaxLinks {
				s.wantErrno(err, syscall.EMLINK)
				break
			}
			s.must(err)
		}
		s.must(s.a.WriteFile(s.ctx, "shot/next", nil))
	})
}
