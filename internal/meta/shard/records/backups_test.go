package records

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Few versions share a file's indexes, so one often has several records, or gets a record again.
func TestAVersionIsNamedExactlyWhileARecordOrABackupHasIt(t *testing.T) {
	const indexes, versions = 6, 12
	random := rand.New(rand.NewPCG(1, 1))
	records, state := newRecords(t)
	file := &pb.Inode{Ino: uint64(realm.FileIno(1, 1))}
	live, cuts, named := map[uint64]uint64{}, map[realm.Position][]uint64{}, map[uint64]bool{}
	now := realm.Position(1)
	for step := range 1000 {
		w := records.Write(state, now)
		switch kind := random.IntN(10); {
		case kind == 0 && len(cuts) < 4:
			now++
			w.Now, cuts[now] = now, slices.Collect(maps.Values(live))
			w.BeginBackup()
		case kind == 1:
			w.ExpireBackups(func(position realm.Position) bool {
				expired := random.IntN(3) == 0
				if expired {
					delete(cuts, position)
				}
				return expired
			})
		default:
			index, version := random.Uint64N(indexes), random.Uint64N(versions)
			live[index] = version
			w.SetObject(file, &pb.Object{Index: index, Length: 1 << version, Version: numbered(version)})
		}
		for w.NeedsTrim() {
			w.Trim(2)
		}
		w.Put(file)
		w.Finish()
		records = Load(state, records.prefix, 1)
		var onlyBackups uint64
		for version := range uint64(versions) {
			isLive := slices.Contains(slices.Collect(maps.Values(live)), version)
			want := isLive || slices.Contains(slices.Concat(slices.Collect(maps.Values(cuts))...), version)
			released := slices.ContainsFunc(w.Released, func(v *pb.Version) bool { return v.Number == numbered(version).Number })
			if got := w.Names(numbered(version)); got != want || released != (named[version] && !want) {
				t.Fatalf("step %d: version %d is named: %v, and released: %v, with %v live and the backups %v", step, version, got, released, live, cuts)
			}
			if named[version] = want; want && !isLive {
				onlyBackups += 1 << version
			}
		}
		if problems := problemsOf(records, state); w.BackupBytes() != onlyBackups || len(problems) > 0 {
			t.Fatalf("step %d: %d bytes are counted for backups, which hold %d, and the audit finds %q", step, w.BackupBytes(), onlyBackups, problems)
		}
	}
}

func TestAnAuditMissesNoVersionOfABackup(t *testing.T) {
	records, state := withVersions(t, 2)
	w := records.Write(state, 2)
	w.BeginBackup()
	file := w.Edit(realm.FileIno(1, 1))
	w.SetObject(file, &pb.Object{Index: 1})
	w.Put(file)
	before := problemsOf(records, state)
	kv.Delete(state, records.versionKey(numbered(1)))
	if after := problemsOf(records, state); len(after) <= len(before) {
		t.Errorf("the audit finds only %q", after)
	}
}
