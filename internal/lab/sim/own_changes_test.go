package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// TestOwnChanges is the seeded simulation of leases that a client keeps through its own changes (R17).
// In each round several of its threads change and read a few names at once, and now and then another
// client joins in. After the round the client must see just what a client that changes nothing sees.
func TestOwnChanges(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		ctx, random := t.t.Context(), t.stream()
		t.boot(Options{Shards: pick(random, 1, 3), Stores: 3, Configure: func(config *client.Config) {
			config.NoReadLeases, config.AlwaysKeepLeases = config.Name == "witness" || t.seed%3 == 2, true
		}})
		owner, other, witness := t.Connect("owner"), t.Connect("other"), t.Connect("witness")
		for _, dir := range ownDirs {
			if err := owner.FS().Mkdir(ctx, dir, 0o755); err != nil {
				return err
			}
		}
		t.Net.SetConditions(simnet.Conditions{
			Delay: 50 * time.Microsecond, Jitter: 2 * time.Millisecond, Duplicate: pick(random, 0, 0.05), Late: pick(random, 0, 0.01), LateBy: 50 * time.Millisecond,
		})
		const rounds = 120
		cached := 0
		for round := range rounds {
			changers := []*client.Client{owner, owner, owner, owner}[:pick(random, 1, 1, 2, 4)]
			if random.IntN(12) == 0 {
				changers = append(changers, other)
				time.Sleep(pick(random, 0, 3*time.Second)) // Then the owner's term has ended, and nobody waits for it.
			}
			changeAtOnce(ctx, t, owner, changers)
			if changers[len(changers)-1] == other {
				time.Sleep(1100 * time.Millisecond) // Leases are granted again.
			}
			before := owner.Counters().Calls["lookup"]
			seen := describeOwnDirs(ctx, owner)
			if owner.Counters().Calls["lookup"] == before {
				cached++
			}
			if truth := describeOwnDirs(ctx, witness); seen != truth {
				return fmt.Errorf("after round %d the owner sees\n%s\nand the witness\n%s", round, seen, truth)
			}
		}
		if t.count("rounds after which no name was asked for", cached); cached < rounds/4 {
			return fmt.Errorf("only %d rounds left the names in the cache", cached)
		}
		return nil
	})
}

var ownDirs = []string{"x", "y"}

// changeAtOnce has a thread of each client make one change, while the reader reads.
func changeAtOnce(ctx context.Context, t *trial, reader *client.Client, changers []*client.Client) {
	var threads sync.WaitGroup
	for _, c := range changers {
		random := t.stream()
		readAfter := upTo(random, 10*time.Millisecond)
		if random.IntN(2) == 0 {
			threads.Go(func() { time.Sleep(readAfter); describeOwnDirs(ctx, reader) })
		}
		threads.Go(func() {
			time.Sleep(upTo(random, 2*time.Millisecond))
			text, err := changeAName(ctx, c.FS(), random)
			t.note("%s: %v", text, err)
		})
	}
	threads.Wait()
}

func changeAName(ctx context.Context, fs *client.FS, random *rand.Rand) (text string, err error) {
	dir, mode := pick(random, ownDirs...), 0o700|random.Uint32N(0o100)
	name, second := dir+"/"+pick(random, shelfNames...), pick(random, dir, dir, pick(random, ownDirs...))+"/"+pick(random, shelfNames...)
	attr, err := fs.Stat(ctx, name) // Few changes should fail, since a failure ends the lease.
	switch kind := random.IntN(8); {
	case err != nil && kind < 2:
		return "mkdir " + name, fs.Mkdir(ctx, name, mode)
	case err != nil || kind == 0:
		f, err := fs.Open(ctx, name, os.O_CREATE|os.O_WRONLY|pick(random, 0, os.O_TRUNC), mode)
		if err == nil {
			_, err = f.WriteAt(ctx, make([]byte, 1+random.IntN(99)), 0)
			err = errors.Join(err, f.Flush(ctx)) // As from a mount, the close leaves a mark.
		}
		return "write " + name, closeAfter(ctx, f, err)
	case kind == 1:
		return "link " + name + " " + second, fs.Link(ctx, name, second)
	case kind < 4:
		flags := pick(random, 0, 0, 0, client.Exchange)
		return fmt.Sprint("rename ", name, " ", second, " ", flags), fs.Rename(ctx, name, second, flags)
	case kind < 6:
		name = pick(random, name, name, dir)
		return "chmod " + name, fs.SetAttr(ctx, name, client.AttrChange{Mode: &mode})
	case attr.IsDir():
		return "rmdir " + name, fs.Rmdir(ctx, name)
	}
	return "unlink " + name, fs.Unlink(ctx, name)
}

// describeOwnDirs looks up each name before it lists them, since a listing could mend the cache.
func describeOwnDirs(ctx context.Context, c *client.Client) string {
	var text strings.Builder
	describe := func(at client.Place) client.Node {
		attr, err := c.Lookup(ctx, at)
		if attr.IsDir() { // A directory's times and link count may be a second old.
			attr.Links, attr.Mtime, attr.Ctime = 0, 0, 0
		}
		fmt.Fprintf(&text, "%s: %x mode %o links %d size %d times %d %d errno %d\n",
			at.Name, attr.Node.Ino, attr.Mode, attr.Links, attr.Size, attr.Mtime, attr.Ctime, client.Errno(err))
		return attr.Node
	}
	for _, name := range ownDirs {
		dir := describe(client.Place{Dir: client.Root, Name: name})
		for _, name := range shelfNames {
			describe(client.Place{Dir: dir, Name: name})
		}
		page, err := c.List(ctx, dir, "", 0, false)
		for _, entry := range page.Entries {
			fmt.Fprintf(&text, "%s=%x,%o ", entry.Name, entry.Node.Ino, entry.Type&syscall.S_IFMT)
		}
		fmt.Fprintln(&text, "are listed, with", page.Dir.Links, page.Dir.Mtime, err)
	}
	return text.String()
}
