//go:build heavy

package attacks

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each session of a read-only credential says once that it has all the files of its subtree open.
func TestPinsHoldNoMoreThanABudget(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
	const files, sessions, mostMiB = 15360, 1400, 512 // The most that docs/resource-limits.md gives the calls of one credential.
	open := func(v *vendor) (*pb.Header, error) {
		s, err := wire.OpenSession.Ask(v.ctx, v.router, 0, &pb.OpenSessionRequest{Nonce: rand.Uint64() | 1, Program: wire.ThisProgram()})
		return &pb.Header{Shard: uint32(v.shard), Session: s.GetSession(), Pass: s.GetPass()}, err
	}
	writer := newVendor(t, cluster, false) // It only furnishes the subtree.
	header, err := open(writer)
	writer.setUp(err)
	var inos []uint64
	for number := uint64(1); len(inos) < files; number++ {
		request := &pb.CommitRequest{Header: header, Number: number}
		for i := range wire.MaxSteps {
			place := &pb.Place{Dir: writer.top, Name: fmt.Append(nil, len(inos)+i)}
			request.Steps = append(request.Steps, &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: place, Mode: syscall.S_IFREG | 0o644}}})
		}
		reply, err := wire.Commit.Ask(writer.ctx, writer.router, writer.shard, request)
		writer.setUp(err)
		for _, outcome := range reply.Outcomes {
			inos = append(inos, outcome.Inodes[0].Ino)
		}
	}
	time.Sleep(11 * time.Second) // While somebody has lately saved here, the attack is paced and takes longer.

	v := newVendor(t, cluster, true)
	leader := v.nodeAt(v.router.Leader(v.shard))
	before, began := v.liveMiB(leader), time.Now()
	var workers, keepers sync.WaitGroup
	t.Cleanup(keepers.Wait)
	var made atomic.Int64
	for range 8 {
		workers.Go(func() {
			for made.Load() < sessions && time.Since(began) < 3*time.Minute {
				header, err := open(v)
				if err == nil {
					_, err = wire.Attend.Ask(v.ctx, v.router, v.shard, &pb.AttendRequest{Header: header, Open: inos, Leaving: true})
				}
				if err != nil {
					t.Log("turned away: ", err)
					return
				}
				made.Add(1)
				keepers.Go(func() {
					for wire.Sleep(v.ctx, 10*time.Second) == nil {
						wire.Heartbeat.Ask(v.ctx, v.router, 0, &pb.HeartbeatRequest{Session: header.Session, Pass: header.Pass, MapPosition: 1 << 60, RosterVersion: 1 << 60})
						wire.Attend.Ask(v.ctx, v.router, v.shard, &pb.AttendRequest{Header: header, Leaving: true})
					}
				})
			}
		})
	}
	workers.Wait()
	held := v.liveMiB(leader) - before
	t.Logf("after %v, %d sessions of the 32,768 that are allowed hold %d MiB at %v, after a collection; its peak was %d MiB",
		time.Since(began).Round(time.Second), made.Load(), held, leader, v.peakMiB(leader))
	if held > mostMiB {
		t.Error("a read-only credential at one address has taken more memory than any credential may")
	}
}
