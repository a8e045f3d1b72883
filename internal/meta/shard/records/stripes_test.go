package records

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// neededFor returns the keys of all that the stores must keep for some versions to be read and rebuilt.
func neededFor(r Reader, versions map[uint64]uint64) (keys []string) {
	for _, number := range versions {
		if version := r.Labelled(numbered(number)); version.Stripe == 0 {
			keys = append(keys, string(r.versionKey(version)))
		} else {
			for _, piece := range placement.Pieces(r.Stripe(version.Stripe)) {
				keys = append(keys, string(r.versionKey(piece)))
			}
		}
	}
	return keys
}

func listedKeys(r Reader) map[string]bool {
	listed := map[string]bool{}
	for key := range kv.Under(r.state, r.prefix.Byte(versionKeys)) {
		for version := range r.Named(r.versionAt(key).Group, nil) {
			listed[string(r.versionKey(version))] = true
		}
	}
	return listed
}

// Stripes are drawn blindly, so they also get versions that have no name, and the same one twice.
func TestStoresKeepWhatRecordsAndBackupsNeedOfCopiesAndStripes(t *testing.T) {
	const indexes, versions, steps = 6, 12, 600
	random := rand.New(rand.NewPCG(1, 1))
	records, state := newRecords(t)
	file := &pb.Inode{Ino: uint64(realm.FileIno(1, 1))}
	live, cuts, listed := map[uint64]uint64{}, map[realm.Position][]string{}, map[string]bool{}
	now := realm.Position(100)
	for step := range uint64(steps + indexes) {
		w := records.Write(state, now)
		switch kind := random.IntN(12); {
		case step >= steps:
			clear(cuts)
			delete(live, step-steps)
			w.SetObject(file, &pb.Object{Index: step - steps})
		case kind == 0 && len(cuts) < 4:
			now++
			w.Now, cuts[now] = now, neededFor(w.Reader, live)
			w.BeginBackup()
		case kind == 1:
			maps.DeleteFunc(cuts, func(cut realm.Position, _ []string) bool { return (uint64(cut)+step)%2 == 0 })
		case kind < 6:
			stripe := &pb.Stripe{Id: step + 1, Shard: 1, Set: 1, DataColumns: 3, ParityColumns: 2, ParityChecksums: []uint64{1, 2}}
			for range 1 + random.IntN(3) {
				record := &pb.ObjectKey{Ino: file.Ino, Index: random.Uint64N(indexes)}
				stripe.Entries = append(stripe.Entries, &pb.Stripe_Entry{Version: numbered(random.Uint64N(versions)), Length: 10, Record: record})
			}
			w.Seal(stripe)
		default:
			for range 1 + random.IntN(2) {
				index, version := random.Uint64N(indexes), random.Uint64N(versions)
				live[index] = version
				w.SetObject(file, &pb.Object{Index: index, Length: 10, Version: numbered(version)})
			}
		}
		w.ExpireBackups(func(cut realm.Position) bool { _, kept := cuts[cut]; return !kept })
		for w.NeedsTrim() {
			w.Trim(2)
		}
		for _, stripe := range w.Stripes(nil) {
			w.ReviewStripe(stripe.Id)
		}
		w.Put(file)
		w.Finish()

		before := listed
		listed = listedKeys(w.Reader)
		for _, key := range append(neededFor(w.Reader, live), slices.Concat(slices.Collect(maps.Values(cuts))...)...) {
			if !listed[key] {
				t.Fatalf("step %d: %v is needed, and is not listed", step, w.versionAt(kv.Key(key)))
			}
		}
		for key := range before {
			if !listed[key] && !slices.ContainsFunc(w.Released, func(v *pb.Version) bool { return string(w.versionKey(v)) == key }) {
				t.Fatalf("step %d: %v is no longer listed, and was not released", step, w.versionAt(kv.Key(key)))
			}
		}
		a := audit{Reader: w.Reader, AuditReply: &pb.AuditReply{}}
		a.checkVersions()
		a.checkBackups()
		if a.checkStripes(); len(a.Problems) > 0 {
			t.Fatalf("step %d: the audit finds %q", step, a.Problems)
		}
	}
	if r := records.Read(state); kv.Any(state, r.prefix.Byte(versionKeys)) || r.StripeTotals().Stripes != 0 || r.BackupBytes() != 0 {
		t.Errorf("without any record or backup, %d versions are listed, and the stripes are %v", len(listed), r.StripeTotals())
	}
}
