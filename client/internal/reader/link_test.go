package reader

import (
	"context"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

func TestAPageFaultFetchesNoWholeObject(t *testing.T) {
	withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
		f.before = func(context.Context) error { time.Sleep(time.Millisecond); return nil }
		began := time.Now()
		f.check(t, 5*realm.ObjectSize, kernelRead, kernelRead)
		f.check(t, 6*realm.ObjectSize, kernelRead, 2*kernelRead)
		if took := time.Since(began); took != 2*time.Millisecond {
			t.Errorf("two reads took %v, so their blocks were not fetched side by side", took)
		}
	})
}

func TestTheThirdTileOfAnObjectFetchesTheRestUnlessTheLinkIsSlow(t *testing.T) {
	for objectTime, rest := range map[time.Duration]int64{time.Millisecond: realm.ObjectSize, 12 * time.Millisecond: 0} {
		withFixture(t, 64<<20, func(t *testing.T, f *fixture) {
			f.before = func(context.Context) error { time.Sleep(time.Millisecond); return nil }
			f.link.quickest = objectTime
			f.check(t, 9*blockSize, 7000, blockSize)
			f.check(t, 2*blockSize, 7000, 2*blockSize)
			f.check(t, 5*blockSize, 7000, 3*blockSize+rest)
		})
	}
}

func TestTheWindowFillsALongLinkAndNoMore(t *testing.T) {
	const objectTime = 2 * time.Millisecond
	for roundTrip, want := range map[time.Duration]uint64{time.Millisecond: minWindow, 80 * time.Millisecond: 80} {
		var l link
		l.noteObject(roundTrip+objectTime, 1, true)
		for range 200 {
			flying := int(l.window())
			l.noteObject(max(roundTrip+objectTime, time.Duration(flying)*objectTime), flying, false)
		}
		if got := l.window(); got < want || got > want+2 {
			t.Errorf("at %v the window is %d objects, want %d", roundTrip, got, want)
		}
	}
}
