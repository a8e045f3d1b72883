package engine

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

// inSplitRig runs a test on an engine with its segments in "data", and its index under "ssd".
func inSplitRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.NewCrashableMem(), "data", 16<<20)
		must(t, r.config.FS.MkdirAll("ssd", 0o700))
		must(t, r.config.FS.MkdirAll("other", 0o700))
		must(t, durable.SyncDir(r.config.FS, ""))
		r.turnOver()
		r.restartWithIndexIn("ssd")
		r.turnOver()
		test(r)
	})
}

// turnOver leaves some new versions, and has older ones moved by compaction.
func (r *rig) turnOver() {
	for range 3 {
		r.create(20 << 10)
		r.drop(r.create(200 << 10))
	}
	r.idle(10 * time.Second)
}

func (r *rig) restartWithIndexIn(home string) {
	r.t.Helper()
	r.close()
	r.config.IndexHome = home
	r.open()
}

// backUp copies a directory, and returns what stops the engine and puts that copy back.
func (r *rig) backUp(dir string) (restore func()) {
	synctest.Wait()
	backup := vfs.NewMem()
	_, err := vfs.Clone(r.config.FS, backup, dir, dir)
	must(r.t, err)
	return func() {
		r.close()
		must(r.t, r.config.FS.RemoveAll(dir))
		_, err := vfs.Clone(backup, r.config.FS, dir, dir)
		must(r.t, err)
	}
}

func (r *rig) wantRebuilds(want uint32) {
	r.t.Helper()
	if got := r.newest.Load() / skippedSegments; got != want {
		r.t.Fatalf("the index has been rebuilt %d times; want %d", got, want)
	}
}

func TestAnIndexMovesWithoutARebuild(t *testing.T) {
	inSplitRig(t, func(r *rig) {
		for _, home := range []string{"other", "", "ssd"} {
			before := r.indexPath()
			r.restartWithIndexIn(home)
			if left, err := r.indexFiles(before); left != nil || err != nil {
				t.Errorf("%s still holds %v: %v", before, left, err)
			}
			r.turnOver()
			r.create(100)
			r.crash()
			r.wantRebuilds(0)
			r.check()
		}
	})
}

func TestAnIndexThatDoesNotMatchItsSegmentsIsRebuilt(t *testing.T) {
	for name, mishap := range map[string]func(*rig){
		"it is lost": func(r *rig) {
			r.close()
			must(r.t, r.config.FS.RemoveAll("ssd"))
		},
		"its disk is gone for good": func(r *rig) {
			r.close()
			must(r.t, r.config.FS.RemoveAll("ssd"))
			r.config.IndexHome = ""
		},
		"it is from earlier in the run": func(r *rig) {
			restore := r.backUp("ssd")
			r.create(100)
			restore()
		},
		"it is that of a copy of the store": func(r *rig) {
			data, index, model := r.backUp("data"), r.backUp("ssd"), maps.Clone(r.model)
			r.turnOver()
			twins := r.backUp("ssd")
			data()
			index()
			r.model = model
			r.open()
			r.turnOver()
			twins()
		},
		"the file that vouches for it is damaged": func(r *rig) {
			r.close()
			r.flip("data/"+pairedFile, 9)
		},
		"an earlier release has run without it": func(r *rig) {
			r.close()
			must(r.t, r.config.FS.Rename("data/"+pairedFile, "unseen"))
			r.restartWithIndexIn("")
			r.close()
			must(r.t, r.config.FS.Rename("unseen", "data/"+pairedFile))
			r.config.IndexHome = "ssd"
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSplitRig(t, func(r *rig) {
				mishap(r)
				r.open()
				r.wantRebuilds(1)
				r.dropStrays()
				r.Reassure()
				r.turnOver()
				r.restartWithIndexIn(r.config.IndexHome)
				r.wantRebuilds(1)
				r.check()
			})
		})
	}
}

func TestSegmentsThatArePutBackClaimNothingNewer(t *testing.T) {
	for checkpoints := range 3 {
		inSplitRig(t, func(r *rig) {
			r.create(100)
			restore := r.backUp("data")
			later := r.create(100)
			for range checkpoints {
				must(r.t, r.checkpoint(r.t.Context()))
			}
			// A segment that is reused is long enough, whatever it holds.
			active := r.segmentPath(r.log.id)
			restore()
			r.rewrite(active, func(data []byte) []byte { return append(data, make([]byte, 4*pageSize)...) })
			r.open()
			r.wantSound(later, false)
			delete(r.model, later)
			r.check()
		})
	}
}

func TestPowerCutAtEverySyncWithTheIndexElsewhere(t *testing.T) {
	inSplitRig(t, func(r *rig) {
		disk, model := r.config.FS.(*vfs.MemFS), maps.Clone(r.model)
		var mu sync.Mutex
		var cuts []*rig
		config := r.config
		r.config.FS = injecting(disk, func(kind, _ string) error {
			if kind == "sync" {
				mu.Lock()
				defer mu.Unlock()
				config.FS = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: r.random})
				cuts = append(cuts, &rig{t: r.t, config: config, model: maps.Clone(model), count: 1000})
			}
			return nil
		})
		for _, home := range []string{"other", "", "ssd"} {
			r.close()
			config.IndexHome, model = home, maps.Clone(r.model)
			r.restartWithIndexIn(home)
			r.turnOver()
		}
		r.close()
		for _, after := range cuts {
			after.open()
			after.dropStrays()
			after.Reassure()
			after.idle(2 * settleFor)
			after.check()
			after.close()
		}
		if len(cuts) < 50 {
			t.Errorf("there were only %d cuts", len(cuts))
		}
	})
}

func TestACopyOfTheDiskLeavesTheIndexOfARunningStoreAlone(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *Config){
		"without a home":   func(_ *testing.T, c *Config) { c.IndexHome = "" },
		"with another":     func(_ *testing.T, c *Config) { c.IndexHome = "other" },
		"with the same":    func(*testing.T, *Config) {},
		"from before that": func(t *testing.T, c *Config) { must(t, c.FS.Remove("copy/"+pairedFile)) },
	} {
		t.Run(name, func(t *testing.T) {
			inSplitRig(t, func(r *rig) {
				synctest.Wait()
				config := r.config
				config.Dir = "copy"
				_, err := vfs.Clone(config.FS, config.FS, "data", "copy")
				must(r.t, err)
				prepare(t, &config)
				twin, err := Open(r.t.Context(), config)
				if err == nil {
					must(r.t, twin.Close())
				}
				if (err != nil) != (config.IndexHome == "ssd") {
					r.t.Errorf("the copy's start gives %v", err)
				}
				if files, _ := r.indexFiles(r.indexPath()); files == nil {
					r.t.Fatal("the index is gone")
				}
				r.turnOver()
				r.restartWithIndexIn("ssd")
				r.wantRebuilds(0)
				r.check()
			})
		})
	}
}
