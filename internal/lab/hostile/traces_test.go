package hostile

import (
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestNothingHidesADeletionFromTheSupervisorOfItsPlace(t *testing.T) {
	const take = shot + "/take"
	for name, hide := range map[string]func(s *studio){
		"out and back": func(s *studio) {
			s.ok(s.fs.Rename(s.ctx, take, hidden+"/take", 0), s.fs.Rename(s.ctx, hidden+"/take", take, 0))
		},
		"far down and back": func(s *studio) { // That takes no right outside.
			deep := shot
			for range 34 {
				deep += "/d"
				s.ok(s.fs.Mkdir(s.ctx, deep, 0o777))
			}
			s.ok(s.fs.Mkdir(s.ctx, deep+"/d", 0o777), s.fs.Rename(s.ctx, take, deep+"/take", 0))
			s.ok(s.fs.Rename(s.ctx, deep+"/take", deep+"/d/take", 0), s.fs.Rename(s.ctx, deep+"/d/take", take, 0))
		},
		"removed": func(s *studio) { s.ok(s.fs.Rmdir(s.ctx, take)) },
	} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				s.ok(s.fs.Mkdir(s.ctx, take, 0o777))
				s.snapshot(take, "final")
				s.ok(s.owner.DeleteSnapshot(s.ctx, s.ref(take), "final"))
				hide(s)
				s.Net.SetHolder("vendor", s.holder(credential.Supervisor, shot))
				deeds, err := admin.Audit(s.ctx, s.Net.Node("vendor"), sim.Names(s.Metas))
				if s.ok(err); !slices.ContainsFunc(deeds, func(d admin.Deed) bool { return d.Action == "delete" && d.Path == "/"+take }) {
					t.Errorf("the supervisor of %s sees only %v", shot, deeds)
				}
			})
		})
	}
}
