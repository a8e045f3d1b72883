package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// Sizes asks for what listing the directory would. The sums include what the caller could not walk, as those of a quota do.
func (r controlled) Sizes(after string, limit int) (client.SizesPage, error) {
	if _, err := r.dir(fuse.R_OK | fuse.X_OK); err != nil {
		return client.SizesPage{}, err
	}
	return r.client.Sizes(r.ctx, r.here(), after, limit)
}

func (r controlled) OnlyInSnapshots() (uint64, error) {
	if _, err := r.dir(fuse.R_OK | fuse.X_OK); err != nil {
		return 0, err
	}
	return r.client.OnlyInSnapshots(r.ctx, r.here())
}

// ExclusiveTogether leaves out the snapshots that the caller cannot list here.
func (r controlled) ExclusiveTogether(sequences []uint64) (uint64, error) {
	listed, err := r.listedAmong(sequences)
	if err != nil {
		return 0, err
	}
	return r.client.ExclusiveTogether(r.ctx, listed)
}
