package placement

import (
	"encoding/binary"
	"errors"
	"hash/fnv"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Parity is of no use without its stripe's record, which a recovery may forget. So from level 3 on, each column
// of parity also holds a description of the stripe. It has the part of the record that never changes, big-endian:
//
//	head   | stripe (8) | shard (4) | set (4) | data columns (1) | parity columns (1) | rotation (1) | entries (1) |
//	entry  | group (4) | session (8) | number (8) | digest (16) | length (4) | checksum (8) | realm (8) | sequence (8) |
//	...
//	parity | checksum (8) | ...
//
// To its store it is a version. It is named like parity, but with descriptionBit in its number, and its own hash.
const descriptionBit = 1 << stripeBits

type describedHead struct {
	ID                              uint64
	Shard, Set                      uint32
	Data, Parity, Rotation, Entries uint8
}

type describedEntry struct {
	Group                                  uint32
	Session, Number, DigestHigh, DigestLow uint64
	Length                                 uint32
	Checksum, Realm, Sequence              uint64
}

// Describe returns the bytes of a stripe's descriptions.
func Describe(stripe *pb.Stripe) []byte {
	parts := []any{describedHead{
		stripe.Id, stripe.Shard, stripe.Set,
		uint8(stripe.DataColumns), uint8(stripe.ParityColumns), uint8(stripe.Rotation), uint8(len(stripe.Entries)),
	}}
	for _, e := range stripe.Entries {
		v := e.Version
		parts = append(parts, describedEntry{
			v.Group, v.Session, v.Number, v.DigestHigh, v.DigestLow, e.Length, e.Checksum, e.Context.GetRealm(), e.Context.GetSequence(),
		})
	}
	var description []byte
	for _, part := range append(parts, stripe.ParityChecksums) {
		description, _ = binary.Append(description, binary.BigEndian, part) // Each has a fixed size.
	}
	return description
}

// DescriptionLength returns how many bytes Describe gives.
func DescriptionLength(stripe *pb.Stripe) int {
	return 20 + 64*len(stripe.Entries) + 8*int(stripe.ParityColumns)
}

// ReadDescription is the reverse of Describe, for the bytes that are stored under a name.
func ReadDescription(name *pb.Version, description []byte) (*pb.Stripe, error) {
	if hashOf(description) != name.DigestLow {
		return nil, errors.New("the description of a stripe does not match its name")
	}
	var failure error
	read := func(into any) {
		n, err := binary.Decode(description, binary.BigEndian, into)
		description, failure = description[n:], errors.Join(failure, err)
	}
	var head describedHead
	read(&head)
	entries := make([]describedEntry, head.Entries)
	read(entries)
	stripe := &pb.Stripe{
		Id: head.ID, Shard: head.Shard, Set: head.Set, DataColumns: uint32(head.Data), ParityColumns: uint32(head.Parity),
		Rotation: uint32(head.Rotation), ParityChecksums: make([]uint64, head.Parity), Described: true,
	}
	read(stripe.ParityChecksums)
	for _, e := range entries {
		stripe.Entries = append(stripe.Entries, &pb.Stripe_Entry{
			Version: &pb.Version{Group: e.Group, Shard: head.Shard, Session: e.Session, Number: e.Number, DigestHigh: e.DigestHigh, DigestLow: e.DigestLow},
			Length:  e.Length, Checksum: e.Checksum, Context: &pb.Context{Realm: e.Realm, Sequence: e.Sequence},
		})
	}
	return stripe, failure
}

func hashOf(description []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(description)
	return hash.Sum64()
}

// Description returns the name of the description beside the piece in a slot, or nil if there is none.
func Description(stripe *pb.Stripe, slot int) *pb.Version {
	if !stripe.GetDescribed() || slot < int(stripe.DataColumns) {
		return nil
	}
	name := Piece(stripe, slot)
	name.Number, name.DigestLow = name.Number|descriptionBit, hashOf(Describe(stripe))
	return name
}

// IsDescription tells the name of a description from that of a piece or a copy.
func IsDescription(name *pb.Version) bool {
	return IsColumn(name.GetGroup()) && name.Session == paritySession && name.Number&descriptionBit != 0
}

// Descriptions returns the names of all of a stripe's.
func Descriptions(stripe *pb.Stripe) (names []*pb.Version) {
	for slot := range WidthOf(stripe).Columns() {
		if name := Description(stripe, slot); name != nil {
			names = append(names, name)
		}
	}
	return names
}

// Contents returns all that the stores hold of a stripe: its pieces, and then its descriptions.
func Contents(stripe *pb.Stripe) (names []*pb.Version) {
	for _, piece := range Pieces(stripe) {
		names = append(names, piece)
	}
	return append(names, Descriptions(stripe)...)
}
