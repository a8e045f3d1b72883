package shard

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery takes away the entries and links whose other halves are lost. Better disks may bring those
// back, so the shard lists what was taken until an operator accepts (see mend/returned.go).
//
//	key:   ino (8) | dir (8) | the entry's name, or nothing for the inode's link
//	value: era (8) | the entry's type (8)

// noteTaken comes before a part of a mend is carried out.
func (u *update) noteTaken(part *pb.Part) {
	note := func(dir, ino uint64, name []byte, kind uint32) {
		kv.Set(u.state, u.takenKey(dir, ino, name), kv.Key(nil).Uint(u.totals.Era).Uint(uint64(kind)))
	}
	for _, edit := range part.Entries {
		if was := u.Entry(realm.Ino(edit.Dir), edit.Entry.Name, realm.Live); was != nil {
			note(edit.Dir, was.Ino, edit.Entry.Name, was.Type)
		}
		if edit.Entry.Ino != 0 {
			kv.Delete(u.state, u.takenKey(edit.Dir, edit.Entry.Ino, edit.Entry.Name))
		}
	}
	for _, edit := range part.Links {
		if edit.From != 0 {
			note(edit.From, edit.Ino, nil, 0)
		}
	}
}

func (m *Machine) takenKey(dir, ino uint64, name []byte) kv.Key {
	return m.keys.taken.Uint(ino).Uint(dir).Bytes(name)
}

// hasTaken returns the test for the inodes that are on the list, which is nearly always empty.
func (m *Machine) hasTaken(state pebble.Reader) func(ino uint64) bool {
	anyUnder := func(prefix kv.Key) bool {
		for range kv.Under(state, prefix) {
			return true
		}
		return false
	}
	some := anyUnder(m.keys.taken)
	return func(ino uint64) bool { return some && anyUnder(m.keys.taken.Uint(ino)) }
}

// surveyTaken returns a page of what the present era has taken, or of what earlier ones have.
func (m *Machine) surveyTaken(state pebble.Reader, request *pb.SurveyRequest) *pb.SurveyReply {
	reply, r, steps := &pb.SurveyReply{}, m.records.Read(state), surveyStride/2 // Each may have a long name.
	for key, value := range kv.Range(state, m.keys.taken.Bytes(request.Resume), m.keys.taken.End()) {
		id := kv.Key(bytes.Clone(key[len(m.keys.taken):]))
		if steps--; steps < 0 {
			reply.Resume = id
			break
		}
		if (kv.Key(value).UintAt(0) == m.totals.Era) != (request.Kind == pb.SurveyRequest_TAKEN_NOW) {
			continue
		}
		taken := &pb.Part_EntryEdit{Dir: id.UintAt(8), Entry: &pb.Entry{Ino: id.UintAt(0), Name: id[16:], Type: uint32(kv.Key(value).UintAt(8))}}
		if len(taken.Entry.Name) > 0 {
			taken.Was = r.Entry(realm.Ino(taken.Dir), taken.Entry.Name, realm.Live).GetIno()
		}
		reply.Entries = append(reply.Entries, taken)
	}
	return reply
}
