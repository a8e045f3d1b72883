package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// rollBackLostMoves has the timeline lose the move of root's directory into the artist's. She then rolls hers back.
func rollBackLostMoves(t *testing.T, wasThereBefore bool) {
	directed(t, twoCrews, func(ctx context.Context, c *Cluster, must func(error)) {
		fs := c.Connect("root").FS()
		made := 0
		mkdirOnSecondCrew := func(path string) {
			for ; ; made++ {
				must(fs.Mkdir(ctx, fmt.Sprint("/", made), 0o700))
				node, err := fs.Resolve(ctx, fmt.Sprint("/", made))
				if must(err); realm.Ino(node.Ino).Shard()%2 == 1 {
					must(fs.Rename(ctx, fmt.Sprint("/", made), path, 0))
					return
				}
			}
		}
		if mkdirOnSecondCrew("/x"); wasThereBefore {
			mkdirOnSecondCrew("/x/published")
		}
		must(errors.Join(fs.SetAttr(ctx, "/x", client.AttrChange{UID: new(uint32(artist))}), fs.Mkdir(ctx, "/x/.snap/s", 0o755)))
		old := c.backUp(0)
		if wasThereBefore {
			must(fs.Rename(ctx, "/x/published", "/published", 0))
		} else {
			mkdirOnSecondCrew("/published")
		}
		must(errors.Join(fs.WriteFile(ctx, "/published/frame", []byte("approved")), fs.Rename(ctx, "/published", "/x/published", 0), old.restore(ctx)))
		_, err := c.awaitRecovery(ctx)
		must(err)

		her := c.Connect("artist")
		x, err := her.FS().Resolve(ctx, "/x")
		must(errors.Join(err, holds(ctx, her.FS(), "/x/published/frame", "approved")))
		to, err := her.FindSnapshot(ctx, x, "s")
		must(err)
		_, err = her.Rollback(ctx, client.Place{Dir: x}, to, client.RestoreOptions{UID: artist, Limited: true})
		if _, ok := errors.AsType[*client.Protected](err); !ok {
			t.Errorf("the rollback gave %v", err)
		}
	})
}

func TestAnOwnerCannotRollBackWhatWasMadeAndMovedInWhileTheTimelineIsLost(t *testing.T) {
	rollBackLostMoves(t, false)
}

func TestAnOwnerCannotRollBackWhatWasLentOutWhileTheTimelineIsLost(t *testing.T) {
	rollBackLostMoves(t, true)
}
