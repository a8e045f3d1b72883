package records

import (
	"hash/maphash"
	"iter"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each data version's count must equal the number of object records that name it. The two
// lie in different orders, and there are too many for memory. So the audit hashes each version
// into one of many sums, adding once for each name and subtracting the count. A sum that is not
// zero has a wrong count in it, and only such sums' versions are then compared one by one.
// One wrong count always shows, since what is added is odd. Several in one sum cancel out with
// a chance of about 2^-47, and the next audit has another seed.

// versionSums is how many sums there are. Of a billion versions, maxProblems sums hold 1.5 million.
const versionSums = 1 << 16

// checkVersions returns how many versions have been given up.
func (a audit) checkVersions() (lost uint64) {
	seed, sums := maphash.MakeSeed(), make([]uint64, versionSums)
	add := func(key kv.Key, times uint64) {
		hash := maphash.Bytes(seed, key)
		sums[hash%versionSums] += times * (hash/versionSums | 1)
	}
	for key := range a.namedVersions() {
		add(key, 1)
	}
	for key, stored := range kv.Under(a.state, a.prefix.Byte(versionKeys)) {
		a.AuditReply.Records++
		count := kv.Key(stored).UintAt(0)
		if count&givenUp != 0 {
			lost++
		}
		add(key, -(count & recordNames))
	}
	wrong := map[uint64]bool{}
	for number, sum := range sums {
		if sum != 0 && len(wrong) < maxProblems { // Each gives a problem, so these fill the report.
			wrong[uint64(number)] = true
		}
	}
	if len(wrong) > 0 {
		a.compareVersions(func(key kv.Key) bool { return wrong[maphash.Bytes(seed, key)%versionSums] })
	}
	return lost
}

// namedVersions yields the key of a version's count, once for each record that names the version.
func (a audit) namedVersions() iter.Seq[kv.Key] {
	return func(yield func(kv.Key) bool) {
		for _, keys := range []kv.Key{a.liveKey(objectKind, nil), a.oldKeys(objectKind, nil)} {
			for _, v := range kv.Under(a.state, keys) {
				if !yield(a.versionKey(decode[pb.Object](v).Version)) {
					return
				}
			}
		}
		for _, stripe := range a.Stripes(nil) {
			for _, piece := range placement.Contents(stripe) {
				if !yield(a.versionKey(piece)) {
					return
				}
			}
		}
	}
}

// compareVersions holds the suspected versions in memory, and reports those whose counts are wrong.
func (a audit) compareVersions(suspected func(kv.Key) bool) {
	names := map[string]uint64{}
	for key := range a.namedVersions() {
		if suspected(key) {
			names[string(key)]++
		}
	}
	for key, count := range kv.Under(a.state, a.prefix.Byte(versionKeys)) {
		if counted := kv.Key(count).UintAt(0) & recordNames; suspected(key) && counted != names[string(key)] {
			a.problem("version %x is counted %d times, but named %d times", key, counted, names[string(key)])
		}
		delete(names, string(key))
	}
	for key := range names {
		a.problem("version %x is named, but not counted", key)
	}
}
