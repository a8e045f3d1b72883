package records

import (
	"math/rand/v2"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// BenchmarkStripeRecords gives the sizing guide its bytes for each version, before compression. The names are those of a cluster with TLS.
func BenchmarkStripeRecords(b *testing.B) {
	records, state := newRecords(b)
	size := func() (bytes float64) {
		for key, value := range kv.Under(state, records.prefix) {
			bytes += float64(len(key) + len(value))
		}
		return bytes / float64(10*b.N)
	}
	w, stripes := records.Write(state, 1<<24), make([]*pb.Stripe, b.N)
	for n := range uint64(b.N) {
		file := &pb.Inode{Ino: uint64(realm.FileIno(1, 1<<24+n))}
		stripes[n] = &pb.Stripe{Id: 1<<40 + n, Shard: 1, Set: 1000, DataColumns: 10, ParityColumns: 3, ParityChecksums: make([]uint64, 3)}
		for index := range uint64(10) {
			version := &pb.Version{Group: 5000, Shard: 1, Session: 1 << 22, Number: 1<<16 + 10*n + index, DigestHigh: rand.Uint64(), DigestLow: rand.Uint64()}
			w.SetObject(file, &pb.Object{Index: index, Length: realm.ObjectSize, Version: version, Sequence: 1 << 22})
			stripes[n].Entries = append(stripes[n].Entries, &pb.Stripe_Entry{
				Version: version, Length: realm.ObjectSize, Checksum: rand.Uint64(),
				Context: &pb.Context{Realm: 1 << 30, Sequence: 1 << 22}, Record: &pb.ObjectKey{Ino: file.Ino, Index: index},
			})
		}
	}
	copied := size()
	b.ResetTimer()
	for _, stripe := range stripes {
		w.Seal(stripe)
	}
	b.StopTimer()
	b.ReportMetric(copied, "bytes/copied")
	b.ReportMetric(size(), "bytes/coded")
}
