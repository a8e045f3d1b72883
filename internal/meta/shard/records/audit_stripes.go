package records

import (
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// checkStripes makes sure that the coded versions are exactly the live entries. The counts
// of the pieces are left to checkVersions.
func (a audit) checkStripes() {
	totals := a.StripeTotals()
	sums, entries, labels, marks := &pb.StripeTotals{Next: totals.Next}, 0, 0, 0
	for _, stripe := range a.Stripes(nil) {
		a.AuditReply.Records++
		addStripe(sums, stripe, +1)
		for slot, entry := range stripe.Entries {
			if entry.Dead {
				continue
			}
			entries++
			count := kv.GetUint(a.state, a.versionKey(entry.Version))
			if count&coded == 0 || count&recordNames == 0 || !proto.Equal(a.Stored(entry.Version), placement.Piece(stripe, slot)) {
				a.problem("version %x is alive in stripe %d, but is not coded there, or has no name", a.versionKey(entry.Version), stripe.Id)
			}
		}
	}
	for range kv.Under(a.state, a.prefix.Byte(labelKeys)) {
		labels++
	}
	for _, count := range kv.Under(a.state, a.prefix.Byte(versionKeys)) {
		if kv.Key(count).UintAt(0)&coded != 0 {
			marks++
		}
	}
	if labels != entries || marks != entries {
		a.problem("%d versions are marked as coded and %d have labels, but the stripes have %d", marks, labels, entries)
	}
	if !proto.Equal(sums, totals) {
		a.problem("the stripes add up to %v, but are counted as %v", sums, totals)
	}
}
