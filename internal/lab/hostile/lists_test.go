package hostile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each session is listed with its credential, and this one has many subtrees.
func TestAnOperatorCanListAndFenceHoweverManySessionsThereAre(t *testing.T) {
	inStudio(t, func(s *studio) {
		const openers, each = 500, 20
		holder := s.holder(credential.Render, shot)
		for count := range uint64(63) {
			holder.Subtrees = append(holder.Subtrees, realm.CopyIno(realm.Root, 1, count))
		}
		a := s.attacker("mallory", holder)
		var opening sync.WaitGroup
		for range openers {
			opening.Go(func() {
				for range each {
					if _, err := askTimeline(a, wire.OpenSession, &pb.OpenSessionRequest{Client: strings.Repeat("n", 256), Nonce: rand.Uint64() | 1, Program: wire.ThisProgram()}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		opening.Wait()
		clients, err := admin.Clients(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas))
		s.ok(err)
		clients = slices.DeleteFunc(clients, func(c admin.Client) bool { return c.Credential != holder.Name })
		if len(clients) != openers*each+1 {
			t.Fatalf("%d sessions of %d are listed", len(clients), openers*each+1)
		}
		s.ok(second(admin.Fence(s.ctx, s.Net.Node("operator"), sim.Names(s.Metas), clients[len(clients)-1].Session)))
	})
}

// The shard looks at a few snapshots at a time, and here the first hundreds are hidden.
func TestALimitedClientsListOfSnapshotsIsWhole(t *testing.T) {
	inStudio(t, func(s *studio) {
		const many = 150
		s.ok(s.fs.Mkdir(s.ctx, hidden+"/take", 0o777))
		for i := range many {
			s.snapshot(hidden, fmt.Sprint("before", i))
		}
		s.ok(s.fs.Rename(s.ctx, hidden+"/take", shot+"/take", 0))
		for i := range many {
			s.snapshot(shot, fmt.Sprint("after", i))
		}
		a, dir := s.render(), s.ino(shot+"/take")
		for _, limit := range []uint32{0, 1, 64, 100} {
			var names [][]byte
			for request, more := (&pb.SnapshotsRequest{Header: a.header(dir), Dir: dir, Limit: limit}), true; more; {
				request.Header = a.header(dir)
				page, err := askShard(a, wire.Snapshots, request)
				s.ok(err)
				for _, snapshot := range page.Snapshots {
					names, request.After = append(names, snapshot.Name), snapshot.Sequence
				}
				more = page.More
			}
			if len(names) != many || bytes.Contains(bytes.Join(names, nil), []byte("before")) {
				t.Errorf("pages of %d list %q", limit, names)
			}
		}
	})
}
