package diskcache

import (
	"encoding/binary"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// blobSession is in the key of each blob. No session has so high a number.
const blobSession = 1<<63 - 1

// BlobKey returns the key for a blob of metadata, which has 192 bits of its name. That is a digest, so the cluster and the era do not matter.
func BlobKey(name warrant.BlobName) Key {
	digest := realm.Digest{High: binary.BigEndian.Uint64(name[8:]), Low: binary.BigEndian.Uint64(name[16:])}
	return Key{Session: blobSession, Number: name.Number(), Digest: digest}.Whole()
}

// PutBlob is Put for a blob. One that is longer than an object is not kept.
func (c *Cache) PutBlob(key Key, blob []byte) {
	if len(blob) <= realm.ObjectSize {
		c.Put(key, blob, nil)
	}
}
