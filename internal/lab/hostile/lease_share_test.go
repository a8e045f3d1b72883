//go:build heavy

package hostile

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// takeAllLeases makes files in session after session, until one gets only a few. It returns
// the sessions, which live until the test ends.
func (a *attacker) takeAllLeases(s *studio) (sessions []*pb.Header) {
	dir, made := s.ino(shot), 0
	for before := -1 << 20; made-before > wire.MaxSteps; {
		before = made
		a.open()
		header := a.header(dir)
		sessions = append(sessions, header)
		go func() {
			for wire.Sleep(s.ctx, 10*time.Second) == nil {
				_, _ = askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: header.Session, Pass: header.Pass})
			}
		}()
		for refused := false; !refused; {
			request := &pb.CommitRequest{Header: a.header(dir), Number: a.next()}
			for i := range wire.MaxSteps {
				file := &pb.Make{Place: &pb.Place{Dir: dir, Name: fmt.Append(nil, made+i)}, Mode: syscall.S_IFREG, Lease: true}
				request.Steps = append(request.Steps, &pb.Step{Op: &pb.Step_Make{Make: file}})
			}
			reply, err := askShard(a, wire.Commit, request)
			s.ok(err)
			for _, outcome := range reply.Outcomes {
				if refused = outcome.Errno != 0; !refused {
					made++
				}
			}
		}
	}
	return sessions
}

func TestStoresToAMappingOutlastAFellowThatHasTakenAllLeases(t *testing.T) {
	inStudio(t, func(s *studio) {
		const own = 32
		farm := s.holder(credential.Render, shot)
		a, honest := s.attacker("mallory", farm), s.honest("node", farm)
		s.ok(s.fs.WriteFile(s.ctx, shot+"/mapped", []byte("old")))
		mapped, err := honest.FS().Open(s.ctx, shot+"/mapped", os.O_RDWR, 0)
		s.ok(err)
		s.ok(s.fs.WriteFile(s.ctx, shot+"/later", []byte("old")))
		later, err := honest.FS().Open(s.ctx, shot+"/later", os.O_RDWR, 0)
		s.ok(err)
		for i := range own {
			s.ok(second(honest.FS().Open(s.ctx, fmt.Sprint(shot, "/log", i), os.O_CREATE|os.O_WRONLY, 0o644)))
		}
		greedy := a.takeAllLeases(s)
		if _, err := mapped.WriteAt(s.ctx, []byte("not"), 0); client.Errno(err) != syscall.ENFILE {
			s.t.Fatalf("a write that has yet to be accepted gives %v", err)
		}

		written, begun := make(chan error, 1), make(chan error, 1)
		go func() { begun <- later.BeginMapping(s.ctx) }() // Its error would be SIGBUS.
		go func() {
			written <- second(mapped.Write(s.ctx, client.Write{Data: []byte("new"), WriteBack: true, Within: true}))
		}()
		time.Sleep(time.Minute)
		s.ok(second(askTimeline(a, wire.EndSession, &pb.EndSessionRequest{Session: greedy[0].Session, Pass: greedy[0].Pass})))
		s.ok(<-written, <-begun, mapped.Close(s.ctx))
		if data, err := s.fs.ReadFile(s.ctx, shot+"/mapped"); string(data) != "new" {
			s.t.Errorf("the file has %q (%v)", data, err)
		}
	})
}

// A program that ends has its mappings written back before any of its files is closed.
func TestAWriteBackDoesNotWaitForTheClosesOfItsOwnMount(t *testing.T) {
	inStudio(t, func(s *studio) {
		node := s.honest("node", s.holder(credential.Render, shot))
		s.ok(s.fs.WriteFile(s.ctx, shot+"/mapped", []byte("old")))
		mapped, err := node.FS().Open(s.ctx, shot+"/mapped", os.O_RDWR, 0)
		s.ok(err)
		dir := client.Node{Ino: s.ino(shot)}
		var threads sync.WaitGroup
		for thread := range wire.MaxSteps {
			threads.Go(func() {
				for i, err := 0, error(nil); err == nil; i++ {
					at := client.Place{Dir: dir, Name: fmt.Sprint(thread, "-", i)}
					_, err = node.Open(s.ctx, at, client.OpenOptions{Flags: os.O_CREATE | os.O_WRONLY, Mode: 0o644})
				}
			})
		}
		threads.Wait()
		if _, err := mapped.WriteAt(s.ctx, []byte("not"), 0); client.Errno(err) != syscall.ENFILE {
			s.t.Fatalf("a write that has yet to be accepted gives %v", err)
		}

		ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
		defer cancel()
		s.ok(second(mapped.Write(ctx, client.Write{Data: []byte("new"), WriteBack: true, Within: true})), mapped.Close(s.ctx))
		if data, err := s.fs.ReadFile(s.ctx, shot+"/mapped"); string(data) != "new" {
			s.t.Errorf("the file has %q (%v)", data, err)
		}
	})
}
