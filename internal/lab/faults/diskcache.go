package faults

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/realmfs/realmfs/internal/local"
)

func (r *rig) cacheDir() string { return filepath.Join(r.disks.dir, "cache") }

// cacheFlags gives all mounts but the first one cache on disk, which they share. The
// final audit gets none, because it has to show what the stores hold.
func (r *rig) cacheFlags(mount local.Node) []string {
	if !r.config.DiskCache || mount.Index == 0 || r.auditing.Load() {
		return nil
	}
	return []string{"--cache-dir", r.cacheDir(), "--cache-dir-size", "64MiB"}
}

// spoilCache flips bits in the cache on disk until ctx ends. That excuses nothing, so it is not recorded.
func (r *rig) spoilCache(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.config.Seed, 0))
	flipped := 0
	for ; ctx.Err() == nil; sleep(ctx, 2*time.Second) {
		count, err := flipBelow(r.cacheDir(), random)
		if flipped += count; !errors.Is(err, fs.ErrNotExist) { // The mounts remove files meanwhile.
			r.must(err)
		}
	}
	if flipped == 0 {
		r.must(errors.New("the cache on disk never had a bit to flip"))
	}
}
