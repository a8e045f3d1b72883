package hostile

import (
	"os"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
)

func TestALimitedClientMayAskForWhatExists(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.ok(s.owner.FS().WriteFile(s.ctx, shot+"/lock", nil))
		holder := s.holder(credential.Render)
		holder.ReadOnly = true
		writer, reader := s.honest("writer", s.holder(credential.Render, shot)).FS(), s.honest("reader", holder).FS()
		s.ok(writer.MkdirAll(s.ctx, shot, 0o755))
		s.ok(reader.MkdirAll(s.ctx, shot, 0o755))
		s.ok(second(reader.Open(s.ctx, shot+"/lock", os.O_CREATE, 0o644)))
		s.refused("a new directory", reader.MkdirAll(s.ctx, shot+"/new", 0o755), syscall.EROFS)
		s.refused("a new file", second(reader.Open(s.ctx, shot+"/new", os.O_CREATE, 0o644)), syscall.EROFS)
	})
}
