package engine

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

func sampleRecord() (*record, []byte) {
	data := []byte("hello")
	r := &record{
		id: ID{1, 2, 3, 4, realm.Digest{High: 5, Low: 6}}, contents: contents{length: 5, present: 1},
		layout: &layout{length: 20, context: Context{7, 8}, extents: []extent{{Range{3, 5}, ownBlob, 0, 5}}},
	}
	copy(r.sums[:], wire.Checksums(data))
	return r, data
}

func TestRecordHoldsOnlyInItsPlace(t *testing.T) {
	r, _ := sampleRecord()
	header := r.encode()
	sign(header, 7, placeAt(1, 0))
	if got, _, err := decodeRecord(header, 7, placeAt(1, 0)); err != nil || !reflect.DeepEqual(got, r) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, _, err := decodeRecord(header, 7, placeAt(2, 0)); err == nil {
		t.Error("a record left in a reused segment passed for a new one")
	}
	if _, _, err := decodeRecord(header, 8, placeAt(1, 0)); err == nil {
		t.Error("a record passed without the salt")
	}
}

func FuzzIndexEntries(f *testing.F) {
	r, _ := sampleRecord()
	f.Add(r.layout.appendTo(nil))
	f.Add((&blob{contents: r.contents, at: 9, users: [maxBlocks]uint32{1}}).encode())
	f.Add(head{1, 2}.encode())
	f.Add(usage{1, 2, 3}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		roundTrip(t, value, decodeLayout, func(l *layout) []byte { return l.appendTo(nil) })
		roundTrip(t, value, decodeBlob, (*blob).encode)
		roundTrip(t, value, decodeHead, head.encode)
		roundTrip(t, value, decodeUsage, usage.encode)
	})
}

func roundTrip[T any](t *testing.T, value []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if first, err := decode(value); err == nil {
		if second, err := decode(encode(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	}
}

// FuzzSegment signs its input, or the checksum would keep it from the decoder.
func FuzzSegment(f *testing.F) {
	r, data := sampleRecord()
	f.Add(append(r.encode(), data...))
	r.moved = 77
	f.Add(append(r.encode(), data...))
	f.Fuzz(func(t *testing.T, input []byte) {
		segment := append([]byte(nil), input...)
		if len(segment) >= recordPrefix {
			if length := int(bigEndian.Uint32(segment[4:])); length >= recordPrefix && length <= len(segment) {
				sign(segment[:length], 7, placeAt(1, 0))
			}
		}
		r := newRig(t, vfs.NewMem(), "", 0)
		file, err := r.config.FS.Create(r.segmentPath(1), vfs.WriteCategoryUnspecified)
		must(t, err)
		file.Write(segment)
		file.Close()
		r.close()
		r.open()
		held, err := r.List(ID{}, LastOf(1<<32-1), 10)
		must(t, err)
		for _, h := range held {
			_, err := r.Read(h.ID, Range{0, realm.ObjectSize})
			must(t, err)
			r.drop(h.ID)
		}
		r.wantStored(0)
	})
}
