package records

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxProblems keeps the report of a badly damaged shard readable.
const maxProblems = 100

type audit struct {
	Reader
	*pb.AuditReply
	restoring Restoring
}

// Audit checks the package's invariants against the keys alone, so the state may
// be a frozen one that the shard has since moved on from.
func Audit(state pebble.Reader, prefix kv.Key, shard realm.Shard, restoring Restoring) *pb.AuditReply {
	a := audit{Load(state, prefix, shard).Read(state), &pb.AuditReply{}, restoring}
	a.checkFiling()
	a.GivenUp = a.checkVersions()
	a.checkBackups()
	a.checkStripes()
	a.checkEntries()
	a.checkTree()
	a.checkInodes()
	a.checkSnapshots()
	a.checkAdded()
	return a.AuditReply
}

func (a audit) problem(format string, args ...any) {
	if len(a.Problems) < maxProblems {
		a.Problems = append(a.Problems, fmt.Sprintf(format, args...))
	}
}

// checkFiling is R7: each old version is filed under a snapshot that holds it,
// or one that has been deleted, and where a diff will look for it.
func (a audit) checkFiling() {
	var old uint64
	for _, k := range []kind{inodeKind, entryKind, objectKind, linkKind} {
		for range kv.Under(a.state, a.oldKeys(k, nil)) {
			old++
		}
	}
	a.AuditReply.Records += old
	counted := map[realm.Position]uint64{}
	for key := range kv.Under(a.state, a.prefix.Byte(filedKeys)) {
		under := realm.Position(key.UintAt(len(a.prefix) + 1))
		counted[under]++
		oldKey := a.prefix.Bytes(key[len(a.prefix)+9:])
		var v value
		if !kv.Read(a.state, oldKey, func(stored []byte) { v = bytes.Clone(stored) }) {
			a.problem("record %x is filed under snapshot %d, but does not exist", oldKey, under)
			continue
		}
		k, id, died := a.splitOld(oldKey)
		life := realm.Span{Born: v.born(), Died: died}
		if !slices.Contains(a.deleted, under) && a.holder(k, id, v, life.Within(realm.Span{Born: under - 1, Died: under})) != under {
			a.problem("record %x is filed under snapshot %d, which does not hold it", oldKey, under)
		}
		// Remains may have come back after this shard had trimmed them. No diff starts from those.
		if newest := a.holder(k, id, v, life); newest > under && !a.isRemains(newest) && (k == linkKind || k == inodeKind && newest > a.reach(under)) {
			a.problem("record %x is filed under snapshot %d, out of reach of its holder %d", oldKey, under, newest)
		}
	}
	if filed, _ := a.Old(); filed != old || !maps.Equal(counted, a.filed) {
		a.problem("there are %d old records, but the snapshots count %d, or not those filed under them", old, filed)
	}
}
