package records

import (
	"iter"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A version that a record names has its three copies, or is a live entry of exactly one stripe. Sealing
// a stripe switches its versions over in one command. A stripe is the one name of each of its pieces,
// and keeps them all, since any may be needed to rebuild another. It goes once all its entries are
// dead, and no backup has a copy of its record.

func (r *Records) stripeKey(id uint64) kv.Key { return r.prefix.Byte(stripeKeys).Uint(id) }

func (r *Records) labelKey(versionKey kv.Key) kv.Key {
	return r.prefix.Byte(labelKeys).Bytes(versionKey[len(r.prefix)+1:])
}

// StripeTotals returns the sums of the shard's stripes.
func (r Reader) StripeTotals() *pb.StripeTotals {
	if totals := kv.Get[pb.StripeTotals](r.state, r.prefix.Byte(stripeTotalsKey)); totals != nil {
		return totals
	}
	return &pb.StripeTotals{}
}

// Stripe returns a sealed stripe, or nil.
func (r Reader) Stripe(id uint64) *pb.Stripe { return kv.Get[pb.Stripe](r.state, r.stripeKey(id)) }

// Stripes yields the stripes whose keys come after one, the oldest first. A key lasts until the next step.
func (r Reader) Stripes(after kv.Key) iter.Seq2[kv.Key, *pb.Stripe] {
	return func(yield func(kv.Key, *pb.Stripe) bool) {
		for key, stored := range r.under(r.prefix.Byte(stripeKeys), after) {
			if !yield(key, kv.Decode[pb.Stripe](stored)) {
				return
			}
		}
	}
}

// Labelled returns a version's name, with its true label if it is coded.
func (r Reader) Labelled(version *pb.Version) *pb.Version {
	version = placement.Plain(version)
	kv.Read(r.state, r.labelKey(r.versionKey(version)), func(label []byte) {
		version.Stripe, version.Column = kv.Key(label).UintAt(0), uint32(kv.Key(label).UintAt(8))
	})
	return version
}

// IsCoded reports whether a version is a live entry of a stripe.
func (r Reader) IsCoded(version *pb.Version) bool {
	return kv.GetUint(r.state, r.versionKey(version))&coded != 0
}

// Stored returns the name under which the stores keep a version for its readers.
func (r Reader) Stored(version *pb.Version) *pb.Version { return placement.Stored(r.Labelled(version)) }

// VersionOf returns the version whose bytes a piece has, or nil if that has no name left or the piece is parity.
func (r Reader) VersionOf(piece *pb.Version) *pb.Version {
	group := uint64(placement.HomeOf(piece))
	for key := range kv.Under(r.state, r.prefix.Byte(versionKeys).Uint(group).Uint(piece.Session).Uint(piece.Number)) {
		if key.LastUint() == piece.DigestLow {
			return r.versionAt(key)
		}
	}
	return nil
}

// LiveEntry returns the entry of a version in a stripe, or nil if it has none or that is dead.
func LiveEntry(stripe *pb.Stripe, version *pb.Version) *pb.Stripe_Entry {
	for _, entry := range stripe.GetEntries() {
		v := entry.Version
		if !entry.Dead && v.Number == version.Number && v.Session == version.Session && v.Group == version.Group && wire.DigestOf(v) == wire.DigestOf(version) {
			return entry
		}
	}
	return nil
}

// Weigh returns the bytes of a stripe's live entries, of its dead ones, and of its parity.
func Weigh(stripe *pb.Stripe) (live, dead, parity int64) {
	for _, entry := range stripe.Entries {
		if parity = max(parity, int64(entry.Length)*int64(stripe.ParityColumns)); entry.Dead {
			dead += int64(entry.Length)
		} else {
			live += int64(entry.Length)
		}
	}
	return live, dead, parity
}

// UseStripeID ends the chance of all stripes up to an id to be sealed. It reports whether that one still had it.
func (w *Writer) UseStripeID(id uint64) bool {
	totals := w.StripeTotals()
	if id < totals.Next || id > placement.MaxStripe {
		return false
	}
	totals.Next = id + 1
	kv.Put(w.batch, w.prefix.Byte(stripeTotalsKey), totals)
	return true
}

// Seal stores a new stripe, and releases what has held its versions so far.
func (w *Writer) Seal(stripe *pb.Stripe) {
	stripe.Born, stripe.Ended = uint64(w.Now), 0
	for slot, piece := range placement.Pieces(stripe) {
		kv.PutUint(w.batch, w.versionKey(piece), 1)
		if slot < len(stripe.Entries) {
			entry := stripe.Entries[slot]
			entry.Dead = entry.Dead || !w.moveInto(stripe.Id, piece.Group, entry)
		}
	}
	w.nameDescriptions(stripe)
	w.putStripe(stripe)
}

// Describe has a stripe name its descriptions, and returns those that are new.
func (w *Writer) Describe(id uint64) []*pb.Version {
	stripe := w.Stripe(id)
	if stripe == nil || stripe.Described {
		return nil
	}
	w.countStripe(stripe, -1)
	stripe.Described = true
	w.countStripe(stripe, +1)
	w.nameDescriptions(stripe)
	kv.Put(w.batch, w.stripeKey(id), stripe)
	return placement.Descriptions(stripe)
}

func (w *Writer) nameDescriptions(stripe *pb.Stripe) {
	for _, description := range placement.Descriptions(stripe) {
		kv.PutUint(w.batch, w.versionKey(description), 1)
	}
}

// moveInto reports whether a version has a use for its place in a new stripe.
func (w *Writer) moveInto(stripe uint64, column uint32, entry *pb.Stripe_Entry) bool {
	version, key := w.Labelled(entry.Version), w.versionKey(entry.Version)
	count, length := kv.GetUint(w.state, key), uint64(entry.Length)
	switch {
	case count&recordNames == 0 || version.Stripe == stripe:
		return false
	case count&coded != 0:
		w.leaveStripe(version)
	case !w.changeCount(key, count, count+coded+w.retain(key, retained{w.firstNamed(entry, count), length}, w.Now), length):
		// The backups made so far know only the copies, and so retain those.
		w.Released = append(w.Released, version)
	}
	kv.Set(w.batch, w.labelKey(key), kv.Key(nil).Uint(stripe).Uint(uint64(column)))
	w.Relabel(entry.Record)
	return true
}

// firstNamed returns a position before which none of a version's present records was written.
func (w *Writer) firstNamed(entry *pb.Stripe_Entry, count uint64) realm.Position {
	_, v := w.objectAt(entry.Record)
	if count&recordNames == 1 && v != nil && slices.Equal(w.versionKey(decode[pb.Object](v).Version), w.versionKey(entry.Version)) {
		return v.born()
	}
	return realm.Position(entry.Version.Session)
}

// leaveStripes is for the coded versions that have lost a name. It runs at the end of
// a command, since a later step of the command may name one again.
func (w *Writer) leaveStripes() {
	for _, version := range w.leaving {
		key := w.versionKey(version)
		if count := kv.GetUint(w.state, key); count&coded != 0 && count&recordNames == 0 {
			w.leaveStripe(w.Labelled(version))
			kv.Delete(w.batch, w.labelKey(key))
			w.changeCount(key, count, count-coded, 0)
		}
	}
}

func (w *Writer) leaveStripe(labelled *pb.Version) {
	stripe := w.Stripe(labelled.Stripe)
	entry := LiveEntry(stripe, labelled)
	if entry == nil {
		panic("a coded version is not in its stripe: " + labelled.String())
	}
	w.countStripe(stripe, -1)
	entry.Dead = true
	w.putStripe(stripe)
}

// ReviewStripe drops a stripe that only backups have needed, if they have expired.
func (w *Writer) ReviewStripe(id uint64) {
	if stripe := w.Stripe(id); stripe != nil {
		w.countStripe(stripe, -1)
		w.putStripe(stripe)
	}
}

// putStripe stores a stripe that is not counted, or drops it if nothing needs it.
func (w *Writer) putStripe(stripe *pb.Stripe) {
	if live, _, _ := Weigh(stripe); live == 0 && stripe.Ended == 0 {
		stripe.Ended = uint64(w.Now)
	}
	if IsNeeded(stripe, w.Backups()) {
		w.countStripe(stripe, +1)
		kv.Put(w.batch, w.stripeKey(stripe.Id), stripe)
		return
	}
	kv.Delete(w.batch, w.stripeKey(stripe.Id))
	for _, piece := range placement.Contents(stripe) {
		w.releasePiece(piece)
	}
}

func (w *Writer) releasePiece(piece *pb.Version) {
	key := w.versionKey(piece)
	count := kv.GetUint(w.state, key)
	w.changeCount(key, count, count&givenUp, 0)
	w.Released = append(w.Released, piece)
}

// IsNeeded reports whether a stripe has a live entry, or had one at the cut of some backup.
func IsNeeded(stripe *pb.Stripe, backups []realm.Position) bool {
	return stripe.Ended == 0 || slices.ContainsFunc(backups, func(cut realm.Position) bool { return stripe.Born < uint64(cut) && uint64(cut) <= stripe.Ended })
}

func (w *Writer) countStripe(stripe *pb.Stripe, sign int64) {
	totals := w.StripeTotals()
	addStripe(totals, stripe, sign)
	kv.Put(w.batch, w.prefix.Byte(stripeTotalsKey), totals)
}

func addStripe(totals *pb.StripeTotals, stripe *pb.Stripe, sign int64) {
	live, dead, parity := Weigh(stripe)
	if stripe.Described {
		parity += int64(stripe.ParityColumns) * int64(placement.DescriptionLength(stripe))
	}
	if totals.Stripes += sign; stripe.Ended != 0 {
		totals.BackupBytes += sign * (dead + parity)
		return
	}
	totals.LiveBytes += sign * live
	totals.DeadBytes += sign * dead
	totals.ParityBytes += sign * parity
}
