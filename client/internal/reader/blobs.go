package reader

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/diskcache"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// Blob returns a blob of metadata from the caches that also hold file data, or else has it fetched. The caller must not change it.
func (r *Reader) Blob(ctx context.Context, name warrant.BlobName, fetch func() ([]byte, error)) ([]byte, error) {
	key := diskcache.BlobKey(name)
	piece, isNew := r.memory.Claim(rangeKey{version: VersionKey{session: key.Session, number: key.Number, digest: key.Digest}})
	if isNew {
		blob, err := r.loadBlob(ctx, key, fetch)
		r.memory.Fill(piece, blob, cap(blob), err)
	}
	if err := await(ctx, piece); err != nil {
		return nil, err
	}
	return piece.Data, nil
}

func (r *Reader) loadBlob(ctx context.Context, key diskcache.Key, fetch func() ([]byte, error)) ([]byte, error) {
	disk := r.config.Disk
	if disk == nil {
		return fetch()
	} else if blob, found := disk.Get(ctx, key); found {
		return blob, nil
	}
	blob, err := fetch()
	if err == nil {
		disk.PutBlob(key, blob)
	}
	return blob, err
}
