package hostile

import (
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
)

// The search for other meanings of the name climbs out of the subtree, and must stop there quietly.
func TestALimitedOwnerRollsBackToAnAncestorsSnapshotByItsName(t *testing.T) {
	inStudio(t, func(s *studio) {
		const owner = 1001
		s.ok(s.fs.SetAttr(s.ctx, shot, client.AttrChange{UID: new(uint32(owner))}), s.fs.Mkdir(s.ctx, shot+"/v2", 0o700),
			s.fs.WriteFile(s.ctx, shot+"/v2/frame", nil), s.fs.WriteFile(s.ctx, frame, []byte("new")))
		boss := s.honest("desk", s.holder(credential.Supervisor, shot))
		found, err := boss.FindSnapshot(s.ctx, s.ref(shot), "all")
		s.ok(err)
		s.ok(second(boss.Rollback(s.ctx, at(s.ref(shot), ""), found, client.RestoreOptions{UID: owner, Limited: true})))
		s.holds(frame, frame)
	})
}
