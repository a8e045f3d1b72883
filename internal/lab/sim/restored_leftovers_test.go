package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
)

// A mirror waits for each draft in this list.
func TestARestoreDropsTheDraftOfACheckThatHasEnded(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 3}, func(s *pendingScene) {
		hasDraft := func(c *client.Client) bool {
			past, _, err := c.PastAfter(s.ctx, client.Root, 0, 0, 0, 100)
			s.must(err)
			return slices.ContainsFunc(past, func(snapshot client.Snapshot) bool { return snapshot.Draft })
		}
		s.fill("/shot", 5, 1000, 9000)
		checker := s.Connect("checker")
		_, release, err := checker.DraftSnapshot(s.ctx, client.Root, client.SnapshotOptions{})
		if s.must(err); !hasDraft(checker) {
			t.Fatal("the draft is not listed")
		}
		s.makeBackup("/vault")
		release()
		s.must(checker.Close(s.ctx))
		s.restore("/vault")
		if hasDraft(s.Connect("mirror")) {
			t.Error("the draft has outlived its session")
		}
	})
}

func TestTrashOfSetsThatABackupLacksLeavesItsRestoreHealthy(t *testing.T) {
	withPendingScene(t, Options{Shards: 1, Stores: 7}, func(s *pendingScene) {
		s.fill("/shot", 30, 1000, 9000)
		s.makeBackup("/vault")
		copied := s.atRest().StoredBytes
		s.code()
		s.restore("/vault")
		s.awaitHealth()
		_, err := admin.AcceptRecovery(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.AcceptOptions{})
		s.must(err)
		s.must(Await(s.ctx, func(ctx context.Context) error {
			status, err := s.status(ctx)
			if err == nil && (status.TrashBytes == 0 || status.StoredBytes != copied) {
				err = fmt.Errorf("the pieces are not all in the trash: %+v", status)
			}
			return err
		}))
		s.restore("/vault")
		s.awaitHealth()
		s.retire(s.Stores[0])
	})
}
