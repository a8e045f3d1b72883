package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/realmfs/realmfs/internal/realm"
)

// Format numbers the layouts below. The directory's owner records it.
//
// A segment is a run of batches. Each starts on a page, so that writing one never
// touches a page of another, and a reader can find its way again after damage:
//
//	batch    | record | record | ... | zeros to the end of the page |
//	record   | checksum (4) | header length (4) | moved | contents | id (40) | layout | padding | blocks |
//	contents | blob length | present blocks | CRC-32C (4) of each present block |
//	layout   | length | realm | sequence | marks | count | count x extent |
//	extent   | offset | length | blob, or 0 for the record's own | offset in the blob | blob length |
//	id       | group (4) | shard (4) | session (8) | number (8) | digest (16) |
//
// Fields with no size are varints, and the others big-endian. The checksum covers
// the salt, the record's place, and the header after the checksum. `moved` is 0
// in a write. In a copy made by compaction it is the blob's id, and the layout
// is absent if the version that brought the blob is gone. A large write starts on a
// page, after zeros if need be, and its header is padded with zeros to fill that page.
// Its blocks can then go to the disk from where they are.
//
// The index, whose entries pebble checksums:
//
//	'b' blob (8)              | place | header length | id (40) | contents | users of each present block |
//	'h'                       | place from which to replay | versions |
//	'l' id (40)               empty: no segment has a sound copy of this version
//	'm' segment (4) blob (8)  empty: compaction moved this blob into this segment
//	'g' group (4)             what the group's live blobs take of the disk
//	'o'                       how often segments have got holes: see holes.go
//	'p'                       position of a cluster map that is older than any record the index lacks
//	'r'                       | token | the token before |, if the index has been on another disk: see pairing.go
//	's' segment (4)           | live data bytes | live header bytes | end of the last blob |
//	't' time (8) id (40)      empty: since when the version is in the trash. Earlier releases ignore this, and its mark
//	'v' id (40)               layout
//	'z' segment (4)           what the segment takes of the disk. Earlier releases ignore this
const Format = 2

const (
	pageSize     = 4096
	recordPrefix = 8
	maxHeader    = max(272+maxExtents*(3+3+10+3+3), pageSize)
	idLength     = 40
)

var (
	errMalformed = errors.New("malformed entry")
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	bigEndian    = binary.BigEndian
)

// record is one entry of the log.
type record struct {
	moved blobID
	contents
	id     ID
	layout *layout
}

// blobID returns the name of the blob that a record at a place holds.
func (r *record) blobID(at place) blobID { return cmp.Or(r.moved, blobID(at)) }

// blob returns that blob, without users.
func (r *record) blob(at place, header int) *blob {
	return &blob{contents: r.contents, at: at, header: uint32(header), origin: r.id}
}

// encode returns the header, with room for the checksum that sign fills in.
func (r *record) encode() []byte {
	b := appendVarints(make([]byte, recordPrefix, 176), uint64(r.moved))
	b = appendID(r.appendTo(b), r.id)
	if r.layout != nil {
		b = r.layout.appendTo(b)
	}
	bigEndian.PutUint32(b[4:], uint32(len(b)))
	return b
}

// pad makes a header fill a page.
func pad(header []byte) []byte {
	header = append(header, make([]byte, pageSize-len(header))...)
	bigEndian.PutUint32(header[4:], pageSize)
	return header
}

func headerSum(header []byte, salt uint64, at place) uint32 {
	seed := bigEndian.AppendUint64(bigEndian.AppendUint64(make([]byte, 0, 16), salt), uint64(at))
	return crc32.Update(crc32.Checksum(seed, castagnoli), castagnoli, header[4:])
}

func sign(header []byte, salt uint64, at place) {
	bigEndian.PutUint32(header, headerSum(header, salt, at))
}

// decodeRecord reads the header at the start of b, and returns its length.
func decodeRecord(b []byte, salt uint64, at place) (*record, int, error) {
	if len(b) < recordPrefix {
		return nil, 0, errMalformed
	}
	length := int(bigEndian.Uint32(b[4:]))
	if length < recordPrefix || length > len(b) || bigEndian.Uint32(b) != headerSum(b[:length], salt, at) {
		return nil, 0, errMalformed
	}
	d := decoder{rest: b[recordPrefix:length]}
	r := &record{moved: blobID(d.uint64()), contents: d.contents(), id: d.id()}
	if r.moved == 0 || len(d.rest) > 0 {
		r.layout = d.layout()
	}
	if length == pageSize {
		d.rest = bytes.TrimLeft(d.rest, "\x00")
	}
	return r, length, d.finish()
}

func appendVarints(b []byte, values ...uint64) []byte {
	for _, value := range values {
		b = binary.AppendUvarint(b, value)
	}
	return b
}

func appendID(b []byte, id ID) []byte {
	b = bigEndian.AppendUint32(bigEndian.AppendUint32(b, id.Group), id.Shard)
	b = bigEndian.AppendUint64(bigEndian.AppendUint64(b, id.Session), id.Number)
	return bigEndian.AppendUint64(bigEndian.AppendUint64(b, id.Digest.High), id.Digest.Low)
}

func (c *contents) appendTo(b []byte) []byte {
	b = appendVarints(b, uint64(c.length), uint64(c.present))
	for i, sum := range c.sums {
		if c.present.has(i) {
			b = bigEndian.AppendUint32(b, sum)
		}
	}
	return b
}

func (l *layout) appendTo(b []byte) []byte {
	b = appendVarints(b, uint64(l.length), l.context.Realm, l.context.Sequence, uint64(l.marks), uint64(len(l.extents)))
	for _, x := range l.extents {
		b = appendVarints(b, uint64(x.Offset), uint64(x.Length), uint64(x.blob), uint64(x.from), uint64(x.of))
	}
	return b
}

func decodeLayout(b []byte) (*layout, error) {
	d := decoder{rest: b}
	l := d.layout()
	return l, d.finish()
}

func (b *blob) encode() []byte {
	out := appendVarints(make([]byte, 0, 144), uint64(b.at), uint64(b.header))
	out = b.appendTo(appendID(out, b.origin))
	for i, users := range b.users {
		if b.present.has(i) {
			out = appendVarints(out, uint64(users))
		}
	}
	return out
}

func decodeBlob(value []byte) (*blob, error) {
	d := decoder{rest: value}
	b := &blob{at: place(d.uint64()), header: d.upTo(maxHeader), origin: d.id(), contents: d.contents()}
	for i := range b.users {
		if b.present.has(i) {
			b.users[i] = d.upTo(math.MaxUint32)
		}
	}
	return b, d.finish()
}

// head is how far the index has got.
type head struct {
	next     place // Records before this are in the index.
	versions uint64
}

func (h head) encode() []byte { return appendVarints(nil, uint64(h.next), h.versions) }

func decodeHead(b []byte) (head, error) {
	d := decoder{rest: b}
	h := head{next: place(d.uint64()), versions: d.uint64()}
	return h, d.finish()
}

// usage is what the index needs of a segment.
type usage struct {
	data, headers int64 // Of live blobs.
	needed        int64 // No blob has ever reached past this offset.
}

func (u usage) footprint() int64 { return u.data + u.headers }

func (u usage) encode() []byte {
	return appendVarints(nil, uint64(u.data), uint64(u.headers), uint64(u.needed))
}

func decodeUsage(b []byte) (usage, error) {
	d := decoder{rest: b}
	u := usage{int64(d.upTo(math.MaxUint32)), int64(d.upTo(math.MaxUint32)), int64(d.upTo(math.MaxUint32))}
	return u, d.finish()
}

func decodeNumber(b []byte) (uint64, error) {
	d := decoder{rest: b}
	number := d.uint64()
	return number, d.finish()
}

const headKey, punchesKey, tokensKey = "h", "o", "r"

func versionKey(id ID) []byte  { return appendID(append(make([]byte, 0, 2+idLength), 'v'), id) }
func blobKey(id blobID) []byte { return bigEndian.AppendUint64([]byte{'b'}, uint64(id)) }
func usageKey(id segmentID) []byte {
	return bigEndian.AppendUint32([]byte{'s'}, uint32(id))
}

func sizeKey(id segmentID) []byte { return bigEndian.AppendUint32([]byte{'z'}, uint32(id)) }

func groupKey(id uint32) []byte { return bigEndian.AppendUint32([]byte{'g'}, id) }

func movedKey(into segmentID, id blobID) []byte {
	return bigEndian.AppendUint64(bigEndian.AppendUint32([]byte{'m'}, uint32(into)), uint64(id))
}

// decoder yields zeros once it has met something wrong, and finish says so.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) require(ok bool) {
	if !ok {
		d.rest, d.bad = nil, true
	}
}

func (d *decoder) finish() error {
	if d.bad || len(d.rest) > 0 {
		return errMalformed
	}
	return nil
}

func (d *decoder) bytes(n int) []byte {
	if d.require(len(d.rest) >= n); d.bad {
		return make([]byte, n)
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) uint64() uint64 {
	value, n := binary.Uvarint(d.rest)
	if d.require(n > 0); d.bad {
		return 0
	}
	d.rest = d.rest[n:]
	return value
}

func (d *decoder) upTo(limit uint32) uint32 {
	value := d.uint64()
	if d.require(value <= uint64(limit)); d.bad {
		return 0
	}
	return uint32(value)
}

func (d *decoder) id() ID {
	b := d.bytes(idLength)
	digest := realm.Digest{High: bigEndian.Uint64(b[24:]), Low: bigEndian.Uint64(b[32:])}
	return ID{bigEndian.Uint32(b), bigEndian.Uint32(b[4:]), bigEndian.Uint64(b[8:]), bigEndian.Uint64(b[16:]), digest}
}

func (d *decoder) contents() contents {
	c := contents{length: d.upTo(realm.ObjectSize), present: blocks(d.upTo(math.MaxUint16))}
	d.require(blocksOf(0, c.length).covers(c.present))
	for i := range c.sums {
		if c.present.has(i) {
			c.sums[i] = bigEndian.Uint32(d.bytes(4))
		}
	}
	return c
}

func (d *decoder) layout() *layout {
	l := &layout{length: d.upTo(realm.ObjectSize), context: Context{d.uint64(), d.uint64()}, marks: uint8(d.upTo(math.MaxUint8))}
	l.extents = make([]extent, d.upTo(maxExtents))
	var done uint32
	for i := range l.extents {
		x := extent{Range{d.upTo(l.length), d.upTo(l.length)}, blobID(d.uint64()), d.upTo(realm.ObjectSize), d.upTo(realm.ObjectSize)}
		d.require(x.Length > 0 && x.Offset >= done && x.end() <= l.length && x.from+x.Length <= x.of)
		l.extents[i], done = x, x.end()
	}
	return l
}
