package sim

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// See journal/the-crowd.md. With three stores there are no proxies, so the members answer from what they keep.
func TestACrowdThatSharesAnswersSeesEachPublish(t *testing.T) {
	const nodes, dirs, files = 64, 4, 24
	directed(t, Options{Stores: 3, Clients: credential.Holder{Role: credential.Render, Serial: 7}}, func(ctx context.Context, c *Cluster, must func(error)) {
		artist := c.Connect("artist").FS()
		name := func(file int) string { return fmt.Sprint(file%dirs, "/", file) }
		content := func(round, file int) []byte { return bytes.Repeat(fmt.Append(nil, round, file), 100) }
		var crowd []*client.Client
		for i := range nodes {
			crowd = append(crowd, c.Connect(fmt.Sprint("render", i)))
		}
		for dir := range dirs {
			must(artist.Mkdir(ctx, fmt.Sprint(dir), 0o755))
		}
		var questions atomic.Int32
		c.Net.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Unchanged.ID {
				questions.Add(1)
			}
			return simnet.Fate{}
		})
		task := func(node *client.Client, round int) error {
			pinned, release, err := node.Pin(ctx, client.Root)
			if err != nil {
				return err
			}
			defer release()
			for file := range files {
				if got, err := node.FSAt(pinned).ReadFile(ctx, name(file)); err != nil {
					return err
				} else if !bytes.Equal(got, content(round, file)) {
					return fmt.Errorf("in round %d, %s has %.20q", round, name(file), got)
				}
			}
			return nil
		}
		for round := range 2 {
			for file := range files {
				must(artist.WriteFile(ctx, name(file), content(round, file)))
			}
			var tasks errgroup.Group
			for _, node := range crowd {
				tasks.Go(func() error { return task(node, round) })
			}
			must(tasks.Wait())
		}
		if t.Log(questions.Load(), "questions to the shards"); questions.Load() > 2*nodes {
			t.Error("that is more than one for each task")
		}
	})
}
