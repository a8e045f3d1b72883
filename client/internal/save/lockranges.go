package save

import (
	"cmp"
	"math"
	"slices"
)

// lockOwner is what the shard tells locks apart by.
type lockOwner struct {
	number uint64
	flock  bool
}

// lockRange is a part of a file that an owner has locked, with the handle through which it last did.
// An owner's number can pass from one handle to the next before the first is closed: the kernel
// derives it from an address, which it uses again.
type lockRange struct {
	owner      lockOwner
	start, end uint64 // Inclusive.
	file       *File
}

func (f *File) rangeOf(lock Lock) lockRange {
	if lock.Flock {
		lock.Start, lock.End = 0, math.MaxUint64
	}
	return lockRange{lockOwner{lock.Owner, lock.Flock}, lock.Start, lock.End, f}
}

func (r lockRange) overlaps(other lockRange) bool {
	return r.owner == other.owner && r.start <= other.end && other.start <= r.end
}

// lockRanges are those of one file. No two of them overlap.
type lockRanges []lockRange

func (all lockRanges) without(cut lockRange) (rest lockRanges) {
	for _, r := range all {
		if !r.overlaps(cut) {
			rest = append(rest, r)
			continue
		}
		if r.start < cut.start {
			rest = append(rest, lockRange{r.owner, r.start, cut.start - 1, r.file})
		}
		if r.end > cut.end {
			rest = append(rest, lockRange{r.owner, cut.end + 1, r.end, r.file})
		}
	}
	return rest
}

// with joins neighbours, so that locking byte after byte takes no memory.
func (all lockRanges) with(added lockRange) lockRanges {
	rest := slices.DeleteFunc(all.without(added), func(r lockRange) bool {
		joins := r.owner == added.owner && r.file == added.file &&
			(r.end < added.start && r.end+1 == added.start || added.end < r.start && added.end+1 == r.start)
		if joins {
			added.start, added.end = min(added.start, r.start), max(added.end, r.end)
		}
		return joins
	})
	return append(rest, added)
}

func (all lockRanges) through(f *File) bool {
	return slices.ContainsFunc(all, func(r lockRange) bool { return r.file == f })
}

// gaps returns unlocks for all that an owner does not hold.
func (all lockRanges) gaps(owner lockOwner) (unlocks []Lock) {
	held := slices.DeleteFunc(slices.Clone(all), func(r lockRange) bool { return r.owner != owner })
	slices.SortFunc(held, func(a, b lockRange) int { return cmp.Compare(a.start, b.start) })
	var from uint64
	for _, r := range held {
		if from < r.start {
			unlocks = append(unlocks, Lock{Start: from, End: r.start - 1, Flock: owner.flock, Owner: owner.number})
		}
		if from = r.end + 1; r.end == math.MaxUint64 {
			return unlocks
		}
	}
	return append(unlocks, Lock{Start: from, End: math.MaxUint64, Flock: owner.flock, Owner: owner.number})
}
