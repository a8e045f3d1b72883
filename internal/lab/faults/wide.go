package faults

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/history/load"
	"github.com/realmfs/realmfs/internal/local"
)

// wideRounds are played only when Config.Rounds names them.
func wideRounds() []round {
	return []round{
		{"hung-reads", 1, 50 * time.Second, (*play).hungReads},
		{"bad-sector", 1, 25 * time.Second, (*play).badSector},
		{"flood", 1, 20 * time.Second, (*play).flood},
		{"slow-links", 1, 36 * time.Second, (*play).slowLinks},
		{"one-crew", 1, 45 * time.Second, (*play).oneCrew},
	}
}

// restartWatched starts a meta again with a watch on its disk, and with nothing in its cache.
func (p *play) restartWatched(meta local.Node, mask uint64, offline func() error, decide func(access) unix.Errno) (stop func()) {
	p.must(errors.Join(p.Stop(meta), offline()))
	unwatch, err := watchDisk(p.DataDir(meta), mask, decide)
	p.must(err)
	p.revive(p.ctx, meta)
	return func() {
		if err == nil {
			p.must(unwatch())
		}
	}
}

// archive gives every shard records that the load never reads, and so keeps out of its caches.
func (p *play) archive() (remove func()) {
	const dirs, links = 10, 8
	top := filepath.Join(p.MountPath(0), history.StagesDir, "archive")
	p.must(os.Mkdir(top, 0o755))
	for i := range dirs {
		p.lane(func(random *rand.Rand) {
			dir, target := filepath.Join(top, strconv.Itoa(i)), make([]byte, 2000)
			p.must(os.Mkdir(dir, 0o755))
			for name := range links {
				for k := range target {
					target[k] = byte(random.Uint32())
				}
				p.must(os.Symlink(hex.EncodeToString(target), filepath.Join(dir, strconv.Itoa(name))))
			}
		})
	}
	p.lanes.Wait()
	return func() { p.await(p.ctx, recovery, healLimit, func(context.Context) error { return os.RemoveAll(top) }) }
}

// hungReads has one meta's disk answer no read for longer than any call may wait, and half
// the time no write either. The load reads little that is not cached, so fsck does that.
func (p *play) hungReads() {
	const length = 32 * time.Second
	meta, writesToo := pick(p.random, p.Nodes(local.Meta)), p.random.IntN(2) == 0
	defer p.archive()()
	defer p.begin("hung reads of meta", fmt.Sprint("writes too: ", writesToo), meta)()
	var gate sync.RWMutex
	var met atomic.Bool
	defer p.restartWatched(meta, unix.FAN_ACCESS_PERM, func() error { return nil }, func(access) unix.Errno {
		if !gate.TryRLock() {
			met.Store(true)
			gate.RLock()
		}
		gate.RUnlock()
		return 0
	})()
	p.heal(p.ctx)
	sleep(p.ctx, 8*time.Second) // It gets its share of the groups back.
	gate.Lock()
	hang := func() {
		ctx, cancel := context.WithTimeout(p.ctx, length)
		defer cancel()
		for ; ctx.Err() == nil; sleep(ctx, 5*time.Second) {
			_ = p.fsck(ctx) // Only its reads matter.
		}
	}
	if writesToo {
		p.must(p.disks.hang(meta, hang))
	} else {
		hang()
	}
	gate.Unlock()
	p.say("a read of %s met the hung disk: %v", meta, met.Load())
}

// badSector makes one sector of a meta's state give EIO. The meta may stop a few times, but
// then it has to get over that by itself.
func (p *play) badSector() {
	const sector, mostStarts = 4096, 5
	meta := pick(p.random, p.Nodes(local.Meta))
	defer p.archive()()
	defer p.begin("bad sector of meta", "", meta)()
	var table *os.File // It stays open, so that no other file gets its inode.
	var stat unix.Stat_t
	var met atomic.Int64
	choose := func() (err error) {
		if table, err = largestTable(p.DataDir(meta)); table == nil {
			return err
		}
		return unix.Fstat(int(table.Fd()), &stat)
	}
	p.must(p.Stop(meta)) // The next start turns its log into a table.
	p.revive(p.ctx, meta)
	p.heal(p.ctx)
	stop := p.restartWatched(meta, unix.FAN_PRE_ACCESS, choose, func(a access) unix.Errno {
		if at := uint64(stat.Size) / 2 / sector * sector; a.inode != stat.Ino || a.offset >= at+sector || a.offset+a.count <= at {
			return 0
		}
		met.Add(1)
		return unix.EIO
	})
	starts, quiet, last := 0, time.Now(), int64(0)
	p.await(p.ctx, recovery, healLimit, func(ctx context.Context) error {
		if !p.running(meta) {
			if starts == mostStarts {
				return fmt.Errorf("%s has stopped again after %d starts, for one bad sector. Its log ends:\n%s", meta, starts, p.LogTail(meta, 3))
			}
			starts++
			p.revive(ctx, meta)
		}
		limited, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_ = p.fsck(limited) // Only its reads matter.
		if now := met.Load(); now != last || !p.running(meta) {
			quiet, last = time.Now(), now
		}
		if time.Since(quiet) < 15*time.Second {
			return fmt.Errorf("%s has met its bad sector %d times, and goes on reading it", meta, last)
		}
		return nil
	})
	if stop(); table != nil {
		p.must(table.Close())
	}
	p.revive(p.ctx, meta)
	p.say("%s met its bad sector %d times, and was started again %d times", meta, met.Load(), starts)
}

// largestTable opens the largest of the files that hold a meta's state. There may be none.
func largestTable(dir string) (*os.File, error) {
	names, _ := filepath.Glob(filepath.Join(dir, "raft", "state", "*.sst")) // The pattern is sound.
	var largest fs.FileInfo
	for _, name := range names {
		if info, err := os.Stat(name); err == nil && (largest == nil || info.Size() > largest.Size()) {
			largest = info
		}
	}
	if largest == nil {
		return nil, nil
	}
	return os.Open(filepath.Join(filepath.Dir(names[0]), largest.Name()))
}

// flood leaves the stores a little room, and has many writers race for it. Unlike in the round
// "full", nobody takes what a store has set aside, so every write that was accepted must be kept.
func (p *play) flood() {
	const writersPerMount, mebibytesEach = 16, 12
	stores := p.Nodes(local.Store)
	defer p.begin(history.FullPrefix+" of every store, by many writers", "", stores...)()
	for _, store := range stores {
		remove, err := p.disks.nearlyFill(store)
		if p.must(err); err != nil {
			return
		}
		defer func() { p.must(remove()) }()
	}
	sleep(p.ctx, 3*time.Second) // The stores notice.
	config := load.Config{Recorder: p.recorder, Seed: p.random.Uint64()}
	for _, node := range p.Nodes(local.Mount)[:mounts] {
		config.Mounts = append(config.Mounts, load.Mount{Name: node.String(), Dir: p.MountPath(node.Index)})
	}
	load.Flood(p.ctx, config, writersPerMount, mebibytesEach)
}

// slowLinks gives one node a link that carries far less than is asked of it, and loses nothing.
// That lasts longer than others may wait for it, but excuses no fence.
func (p *play) slowLinks() {
	sleep(p.ctx, calm)
	kind := pick(p.random, []local.Kind{local.Mount, local.Mount, local.Store, local.Meta})
	p.lane(func(random *rand.Rand) {
		p.strike(random, p.Nodes(kind), func(b blow) {
			defer b.begin("link of 10 Mbit/s for %s")()
			b.length = 25 * time.Second
			b.must(b.network.slowDown(b.node, "10mbit", b.wait))
		})
	})
}

// oneCrew cuts a mount off from one crew only, for a little less or a little more than it may be silent.
func (p *play) oneCrew() {
	crew := p.pickCrew()
	p.once(0, p.Nodes(local.Mount), []fault{func(b blow) {
		b.length = pick(b.random, []time.Duration{26 * time.Second, 40 * time.Second})
		defer b.begin("cut %s from one crew")()
		b.cut(bothWays(b.alone(), crew))
	}})
}
