package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestMetaThatReadsRotRecoversByItself(t *testing.T) {
	t.Parallel()
	haveAMetaReadRot(t, false)
}

func TestMetaThatReadsRotBesideADeadOneStopsNobody(t *testing.T) {
	t.Parallel()
	haveAMetaReadRot(t, true)
}

func haveAMetaReadRot(t *testing.T, besideADeadOne bool) {
	cluster := labtest.Start(t, local.Options{Stores: 3, Shards: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	names := make([]string, 1000)
	for i := range names {
		names[i] = "/" + rand.Text()
	}
	eachName := func(do func(tree *client.FS, name string) error) {
		c, err := client.Connect(ctx, client.Config{Metas: cluster.MetaAddresses()})
		check(t, err)
		var calls errgroup.Group
		calls.SetLimit(32)
		for _, name := range names {
			calls.Go(func() error { return do(c.FS(), name) })
		}
		check(t, calls.Wait())
		check(t, c.Close(ctx))
	}
	eachName(func(tree *client.FS, name string) error { return tree.Mkdir(ctx, name, 0o755) })

	// A restart leaves its state in tables, and few of their blocks in memory.
	victim := local.Node{Kind: local.Meta, Index: 1} // The shard's preferred leader.
	var tables []string
	for len(tables) == 0 { // One that is slow to stop is killed before it has written any.
		check(t, ctx.Err())
		check(t, cluster.Stop(victim))
		check(t, cluster.Start(victim))
		awaitHealth(t, "--dir", cluster.Dir)
		tables, _ = filepath.Glob(cluster.DataDir(victim) + "/raft/state/*.sst")
	}
	pid, _ := cluster.Process(victim)
	for _, table := range tables {
		spoil(t, table, names)
	}

	if besideADeadOne {
		dead := local.Node{Kind: local.Meta, Index: 2}
		check(t, cluster.Kill(dead))
		labtest.Eventually(t, patience, func() error {
			eachName(func(tree *client.FS, name string) error { _, err := tree.Stat(ctx, name); return err })
			status, err := cluster.Status(ctx)
			if err == nil && !strings.Contains(fmt.Sprint(status.Problems), "damaged disk") {
				err = fmt.Errorf("no rot is reported: %q", status.Problems)
			}
			return err
		})
		eachName(func(tree *client.FS, name string) error { return tree.Mkdir(ctx, name+".later", 0o755) })
		check(t, cluster.Start(dead))
	}
	labtest.Eventually(t, patience, func() error { // It reads the names once it leads again.
		eachName(func(tree *client.FS, name string) error { _, err := tree.Stat(ctx, name); return err })
		_, err := os.Stat(cluster.DataDir(victim) + "/damaged-1")
		return err
	})
	awaitHealth(t, "--dir", cluster.Dir)
	if now, _ := cluster.Process(victim); now != pid {
		t.Errorf("it was process %d, and is %d", pid, now)
	}
	// The others cannot do without it now.
	check(t, cluster.Kill(meta0))
	eachName(func(tree *client.FS, name string) error { return tree.Rmdir(ctx, name) })
}

// spoil overwrites the first half of a table, and on to the last of the names, since only those will be read.
func spoil(t *testing.T, path string, names []string) {
	t.Helper()
	table, err := os.ReadFile(path)
	check(t, err)
	end := len(table) / 2
	for _, name := range names {
		end = max(end, bytes.LastIndex(table, []byte(name[len(name)/2:]))) // Keys share their beginnings.
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	_, err = file.WriteAt(bytes.Repeat([]byte{'?'}, end), 0)
	check(t, err)
}
