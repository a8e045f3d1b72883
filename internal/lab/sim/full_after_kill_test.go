package sim

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// stageAnOverwrite has the client "holder" stage a few bytes. Their commit, which would free room, is lost for so long.
func (b *brimful) stageAnOverwrite(delay time.Duration) *client.Client {
	holder := b.Connect("holder")
	b.must(holder.FS().WriteFile(b.ctx, "/held", []byte("old")))
	time.Sleep(5 * time.Second) // It then has an allowance, and reserves nothing.
	file, err := holder.Open(b.ctx, client.Place{Dir: client.Root, Name: "held"}, client.OpenOptions{Flags: os.O_WRONLY})
	b.must(err)
	until := time.Now().Add(delay)
	b.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: call.From == "holder" && call.Request.Method == wire.Commit.ID && time.Now().Before(until)}
	})
	_, err = file.WriteAt(b.ctx, []byte("new"), 0)
	b.must(err)
	go func() { _ = file.Sync(b.ctx) }() // It fails if the holder is killed.
	time.Sleep(100 * time.Millisecond)
	return holder
}

// saveUntilRefused returns how long the refused save took.
func (b *brimful) saveUntilRefused() time.Duration {
	for ; ; b.files++ {
		began := time.Now()
		err := b.save(b.files)
		if errors.Is(err, syscall.ENOSPC) {
			return time.Since(began)
		}
		b.must(err)
	}
}

func TestAFullClusterDoesNotWaitForTheCommitOfAKilledClient(t *testing.T) {
	t.Parallel()
	for _, metasToo := range []bool{false, true} {
		inBrimful(t, func(b *brimful) {
			b.Crash("holder", b.stageAnOverwrite(time.Hour))
			if metasToo {
				for _, server := range b.Metas {
					server.Kill()
					server.Start()
				}
				time.Sleep(6 * time.Second)
			}
			if took := b.saveUntilRefused(); took > 3*time.Second {
				t.Errorf("metas killed too %v: ENOSPC took %v of simulated time", metasToo, took)
			}
		})
	}
}

func TestAFullClusterWaitsForTheCommitOfASlowClient(t *testing.T) {
	t.Parallel()
	const delay = 9 * time.Second
	for _, paused := range []bool{false, true} {
		inBrimful(t, func(b *brimful) {
			b.stageAnOverwrite(delay)
			began := time.Now()
			if paused {
				b.Net.Pause("holder")
				time.AfterFunc(delay, func() { b.Net.Resume("holder") })
			}
			if b.saveUntilRefused(); time.Since(began) < delay {
				t.Errorf("paused %v: ENOSPC came after %v, before the commit", paused, time.Since(began))
			}
		})
	}
}
