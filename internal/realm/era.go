package realm

import (
	"bytes"
	"strconv"
	"time"
)

// When metadata is lost, so is the knowledge of which numbers have been used, while
// stores and clients still hold things under them. So a recovery begins an era, in
// which positions and files' serials start above any that can have been used.
//
// No node that is left may know how high those went, so the start comes from the
// clock. Neither counter can rise by one in each eraTick for long, and the numbers
// last for 142 years from eraEpoch.
const (
	eraTick  = 8 * time.Microsecond
	eraEpoch = 946684800 // The year 2000, in seconds since 1970.
	// eraMargin stands in for a clock that is plainly wrong. It is more than a year of
	// events at 100 a second.
	eraMargin = 1 << 32

	// MaxPosition is the last whose directory would not be taken for a copy.
	MaxPosition = firstCopy - 1
)

// NextEra returns the first position of a new era, given the highest position or
// serial that is known to have been used.
func NextEra(now time.Time, used uint64) uint64 {
	byClock := now.Sub(time.Unix(eraEpoch, 0)) / eraTick
	if byClock <= 0 || uint64(byClock) <= used || byClock > MaxPosition-eraMargin {
		return used + eraMargin + uint64(now.UnixNano())%eraMargin // Even a wrong clock differs between two tries.
	}
	return uint64(byClock)
}

// The numbers of rollbacks and clones are too few to follow the clock. So every store
// notes on its disk about how high they have gone, and tells the timeline when it joins a
// new era. No rollback or clone starts in an era before most stores have joined it.
const (
	// RestoresPerNote is how far the numbers rise before a store notes them again.
	RestoresPerNote = 1 << 12
	// RestoreGap is how many numbers are skipped above the highest that is known to be used.
	RestoreGap = 4 * RestoresPerNote
)

// RestoresInEra returns the number above which an era's rollbacks and clones are numbered,
// unless a store knows of a higher one. The gap varies, so two eras that begin from the same
// state are likely to differ even in a recovery's own rollbacks, which come before any store joins.
func RestoresInEra(era, used uint64) uint64 { return used + RestoreGap + era%(1<<16) }

// HalfDoneMark and an era end the name of what a recovery has set aside.
const HalfDoneMark = ".half-done-"

// IsHalfDone reports whether a name ends so, with what can be an era up to the present one. A user's own small number is none.
func IsHalfDone(name []byte, present uint64) bool {
	const earliest = 1 << 14
	i := bytes.LastIndex(name, []byte(HalfDoneMark))
	if i < 0 {
		return false
	}
	era, err := strconv.ParseUint(string(name[i+len(HalfDoneMark):]), 10, 64)
	return err == nil && earliest <= era && era <= present
}
