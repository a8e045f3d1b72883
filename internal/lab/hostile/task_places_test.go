package hostile

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
)

func TestTheTimelineConfirmsOnlyPlacesThatAreTrueAndCanBeSeen(t *testing.T) {
	inStudio(t, func(s *studio) {
		const render = shot + "/render"
		s.ok(s.fs.Mkdir(s.ctx, render, 0o777))
		known := map[string]client.DirPlace{}
		for _, dir := range []string{"show", shot, render, hidden} {
			parent, name := filepath.Split(dir)
			known[dir] = client.DirPlace{At: client.Place{Dir: s.ref(strings.TrimSuffix(parent, "/")), Name: name}, Dir: s.ref(dir)}
		}
		limited := s.honest("limited", s.holder(credential.Render, shot))
		expect := func(when string, c *client.Client, want bool, dirs ...string) {
			t.Helper()
			var places []client.DirPlace
			for _, dir := range dirs {
				places = append(places, known[dir])
			}
			if news, err := c.NoteTask(s.ctx, client.RunningTask{ID: 1, Dirs: []uint64{known[render].Dir.Ino}}, 0, true, places...); err != nil || news.InPlace != want {
				t.Errorf("%s, the answer for %v is %+v: %v", when, dirs, news, err)
			}
		}
		expect("at first", limited, true, render, shot, "show")
		expect("at first", s.owner, true, hidden)
		expect("at first", limited, false, hidden)
		expect("at first", limited, false, render, shot, hidden)

		s.ok(s.fs.Rename(s.ctx, "show", "other", 0))
		expect("after a rename", limited, false, render, shot, "show")
		s.ok(s.fs.Rename(s.ctx, "other", "show", 0), s.fs.Rename(s.ctx, render, far+"/render", 0))
		expect("after a move", s.owner, false, render, shot, "show")
		s.ok(s.fs.Rename(s.ctx, far+"/render", render, 0))
		expect("when all is back", limited, true, render, shot, "show")
		s.ok(s.fs.Rmdir(s.ctx, render), s.fs.Mkdir(s.ctx, render, 0o777))
		expect("after a replacement", s.owner, false, render, shot, "show")
	})
}
