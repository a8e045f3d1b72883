//go:build heavy

package hostile

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// One machine of a farm takes all of its credential's pins, and does so again at each new leader before the honest one can report.
func TestRemovedFilesStayOpenWhenAFellowHasTakenAllPins(t *testing.T) {
	inStudio(t, func(s *studio) {
		const files, sessions, kept = 4096, 270, 200
		farm := s.holder(credential.Render, shot)
		a, honest := s.attacker("mallory", farm), s.honest("node", farm)
		var inos []uint64
		for len(inos) < files {
			request := &pb.CommitRequest{Header: a.header(s.ino(shot)), Number: a.next()}
			for i := range wire.MaxSteps {
				made := &pb.Make{Place: s.place(shot, fmt.Sprint("f", len(inos)+i)), Mode: syscall.S_IFREG}
				request.Steps = append(request.Steps, &pb.Step{Op: &pb.Step_Make{Make: made}})
			}
			reply, err := askShard(a, wire.Commit, request)
			s.ok(err)
			for _, outcome := range reply.Outcomes {
				inos = append(inos, outcome.Inodes[0].Ino)
			}
		}
		var open []*client.File
		for i := range kept {
			path := fmt.Sprint(shot, "/open", i)
			s.ok(s.fs.WriteFile(s.ctx, path, []byte("data")))
			f, err := honest.FS().Open(s.ctx, path, os.O_RDONLY, 0)
			s.ok(err, s.fs.Unlink(s.ctx, path))
			open = append(open, f)
		}

		s.Net.Isolate("node")
		for _, meta := range s.Metas {
			meta.Kill()
			meta.Start()
			time.Sleep(3 * time.Second)
		}
		for range sessions {
			a.open()
			s.ok(second(askShard(a, wire.Attend, &pb.AttendRequest{Header: a.header(inos[0]), Open: inos, Leaving: true})))
		}
		s.Net.Heal()

		inspector := s.attacker("inspector", credential.Anyone())
		left := func() (count int) {
			for _, f := range open {
				inspector.open()
				if _, err := inspector.stat(0, f.Node().Ino); !errors.Is(err, syscall.ESTALE) {
					s.ok(err)
					count++
				}
			}
			return count
		}
		time.Sleep(2 * time.Minute)
		if count := left(); count != kept {
			s.t.Errorf("%d of %d removed files that are open are left", count, kept)
		}
		for _, f := range open {
			s.ok(f.Close(s.ctx))
		}
		time.Sleep(2 * time.Minute)
		if count := left(); count != 0 {
			s.t.Errorf("%d removed files are left after they were closed", count)
		}
	})
}
