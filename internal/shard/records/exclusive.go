package records

import (
	"bytes"
	"slices"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Exclusive adds to a tally the data that deleting one of the wanted snapshots would
// release. It asks of each record what Trim would, and so also looks under deleted
// snapshots, whose records are on their way to an older one. It stops after so many
// records, and leaves in the tally where to go on.
func (r Reader) Exclusive(wanted []uint64, tally *pb.ExclusiveReply, budget int) {
	files := slices.Clone(r.deleted)
	for _, sequence := range wanted {
		files = append(files, realm.Position(sequence))
	}
	slices.Sort(files)
	start := r.prefix.Byte(filedKeys).Bytes(tally.Resume)
	for _, file := range slices.Compact(files) {
		objects := r.filedKeys(file).Byte(byte(objectKind) - oldShift)
		if r.filed[file] == 0 || bytes.Compare(start, objects.End()) >= 0 {
			continue
		}
		if bytes.Compare(start, objects) < 0 {
			start = objects
		}
		for key := range kv.Range(r.state, start, objects.End()) {
			if budget--; budget < 0 {
				tally.Resume = bytes.Clone(key[len(r.prefix)+1:])
				return
			}
			r.weigh(r.prefix.Bytes(key[len(objects)-1:]), file, wanted, tally)
		}
	}
	tally.Resume = nil
}

func (r Reader) weigh(oldKey kv.Key, file realm.Position, wanted []uint64, tally *pb.ExclusiveReply) {
	var v value
	kv.Read(r.state, oldKey, func(stored []byte) { v = bytes.Clone(stored) })
	_, id, _ := r.splitOld(oldKey)
	newest := func(upTo realm.Position) realm.Position {
		return r.objectHolder(realm.Ino(id.UintAt(0)), realm.Span{Born: v.born(), Died: upTo})
	}
	holder := file
	if r.snapshots[file] == nil {
		holder = newest(file)
	}
	index := slices.Index(wanted, uint64(holder))
	if holder != 0 && (index < 0 || newest(holder-1) != 0) {
		return
	}
	object := decode[pb.Object](v)
	if records := kv.GetUint(r.state, r.versionKey(object.Version)); records > 1 {
		tally.Shares = append(tally.Shares, &pb.ExclusiveReply_Share{Snapshot: uint64(holder), Version: object.Version, Length: object.Length, Records: records})
	} else if holder != 0 {
		tally.Bytes[index] += uint64(object.Length)
	}
}
