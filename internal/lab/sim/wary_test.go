package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
)

// brimful is three stores that a client fills. Space that does not come back then shows as ENOSPC.
type brimful struct {
	*Cluster
	t     *testing.T
	ctx   context.Context
	fs    *client.FS
	files int
}

func inBrimful(t *testing.T, test func(*brimful)) {
	synctest.Test(t, func(t *testing.T) {
		c := Start(t, Options{Stores: 3, Place: func(k int) (string, int64) { return fmt.Sprint(k), 16 << 20 }})
		test(&brimful{Cluster: c, t: t, ctx: t.Context(), fs: c.Connect("render").FS()})
	})
}

func (b *brimful) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *brimful) save(name any) error {
	return b.fs.WriteFile(b.ctx, fmt.Sprint("/", name), bytes.Repeat([]byte{1}, 300<<10))
}

// loseAFile takes the first segment from every store.
func (b *brimful) loseAFile() {
	b.must(cmp.Or(b.save("lost"), Await(b.ctx, b.Tidy)))
	for _, store := range b.Stores {
		store.Stop()
		names, err := store.Disk().List("/data/segments")
		b.must(err)
		b.must(store.Disk().Remove("/data/segments/" + slices.Min(names)))
	}
	for _, store := range b.Stores {
		store.Start()
	}
}

func (b *brimful) fill() {
	for ; ; b.files++ {
		err := b.save(b.files)
		if errors.Is(err, syscall.ENOSPC) {
			time.Sleep(5 * time.Second) // For the map to say so too.
			return
		}
		b.must(err)
		time.Sleep(time.Second)
	}
}

func (b *brimful) crashStores() {
	for _, store := range b.Stores {
		store.Kill()
		store.Start()
	}
}

// deleteAll removes what fill wrote, and gives the stores time to free it.
func (b *brimful) deleteAll() {
	for i := range b.files {
		b.must(b.fs.Unlink(b.ctx, fmt.Sprint("/", i)))
	}
	time.Sleep(2 * time.Minute)
}

func TestAStoreThatDiedFullDoesNotKeepTheClusterFull(t *testing.T) {
	t.Parallel()
	inBrimful(t, func(b *brimful) {
		b.fill()
		b.Stores[2].Kill()
		b.deleteAll()
		b.must(b.save("new"))
		b.Stores[2].Start()
		b.must(Await(b.ctx, b.Tidy))
	})
}

// It counts as having room until its first report, so writes are sent to a disk that has none.
func TestAStoreThatDiedFullComesBackBesideWriters(t *testing.T) {
	t.Parallel()
	inBrimful(t, func(b *brimful) {
		b.fill()
		b.Stores[2].Kill()
		b.deleteAll()
		var saved []string
		for i := range 20 {
			if i == 10 {
				b.Stores[2].Start()
			}
			name := fmt.Sprint("new", i)
			if err := b.save(name); err == nil {
				saved = append(saved, name)
			} else if !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("saving %s gives %v", name, err)
			}
		}
		b.must(Await(b.ctx, b.Tidy))
		b.Stores[0].Kill()
		b.Stores[1].Kill()
		reader := b.Connect("reader").FS()
		for _, name := range saved {
			if data, err := reader.ReadFile(b.ctx, "/"+name); err != nil || bytes.Count(data, []byte{1}) != 300<<10 {
				t.Errorf("the store that came back gives %d bytes of %s (%v)", len(data), name, err)
			}
		}
	})
}

func TestCrashedStoresFreeSpaceWhileOneOfThreeStaysDead(t *testing.T) {
	t.Parallel()
	inBrimful(t, func(b *brimful) {
		b.fill()
		b.crashStores()
		b.Stores[2].Kill()
		b.deleteAll()
		b.must(b.save("new"))
	})
}

func TestCrashedStoresFreeSpaceOnceWhatIsLostIsGivenUp(t *testing.T) {
	t.Parallel()
	inBrimful(t, func(b *brimful) {
		b.loseAFile()
		b.fill()
		b.crashStores()
		b.deleteAll()
		operator := b.Net.Node("operator")
		report, err := admin.Fsck(b.ctx, operator, Names(b.Metas), admin.FsckOptions{Patience: 2 * time.Second})
		b.must(err)
		b.must(admin.GiveUp(b.ctx, operator, Names(b.Metas), report))
		time.Sleep(time.Minute)
		b.must(b.save("new"))
	})
}

func TestCrashedStoresFreeSpaceThoughAFileWasLostBefore(t *testing.T) {
	t.Parallel()
	inBrimful(t, func(b *brimful) {
		b.loseAFile()
		b.fill()
		b.crashStores()
		b.deleteAll()
		if err := b.save("new"); err != nil {
			t.Errorf("with all sound files deleted, a write gives %v", err)
		}
	})
}
