package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

const reader, bystander = 1, 2

// answer goes through a thread's request for attributes.
func (l *length) answer(thread uint32, size uint64) {
	l.arrive(thread)
	l.tell(client.Attr{Size: size})
	l.depart(thread, true)
}

func TestPagesEndShortOnlyWhereTheKernelsSizeHasBeenMeasured(t *testing.T) {
	const was, is = 9000, 100
	nothing := func(*length) {}
	for _, c := range []struct {
		name              string
		before, meanwhile func(*length)
		measured          uint64
		want              bool
	}{
		{"the kernel has the size", nothing, nothing, is, true},
		{"it has the old one", nothing, nothing, was, false},
		{"it has, after answers that it seems to have taken", func(l *length) {
			for range 3 {
				l.answer(bystander, is)
			}
		}, nothing, was, false},
		{"it has, long after a truncation", func(l *length) {
			l.impose(is)
			time.Sleep(time.Hour)
		}, nothing, was, false},
		{"a greater size crosses the measurement", nothing, func(l *length) { l.answer(bystander, was) }, is, false},
		{"a write has just been answered", func(l *length) { l.grew(was) }, nothing, is, false},
		{"a truncation has followed that write", func(l *length) { l.grew(was); l.impose(is) }, nothing, is, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l length
			l.answer(bystander, was)
			c.before(&l)
			if l.mayEndAt(shortRead{thread: reader, end: is}) {
				t.Errorf("%s: a short answer is taken to be safe without a measurement", c.name)
			}
			m := l.beginMeasuring()
			c.meanwhile(&l)
			l.endMeasuring(m, c.measured, true)
			if got := l.mayEndAt(shortRead{thread: reader, end: is}); got != c.want {
				t.Errorf("%s: a short answer is taken to be safe: %v", c.name, got)
			}
		})
	}
}

func TestTheSizeIsNotRaisedOverACutThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const was, is, grown = 9000, 100, 5000
		var l length
		l.answer(bystander, was)
		l.offer(bystander, client.Attr{Size: is}, true, false)
		l.tell(client.Attr{Size: is})
		if l.outgrowsCut(client.Attr{Size: is}, is) || !l.outgrowsCut(client.Attr{Size: grown}, spans.PageSize) {
			t.Error("only pages that go on beyond the cut must void its answer")
		}
		over, risen := l.beginOwnCut(is), make(chan uint64, 1)
		go func() { risen <- l.rise(t.Context(), l.beginRefresh(client.Attr{Size: grown})) }()
		time.Sleep(time.Minute)
		if len(risen) > 0 {
			t.Error("the size has risen during the mount's own cut")
		}
		l.offer(bystander, client.Attr{Size: is}, true, false)
		over()
		time.Sleep(wakeLimit / 2)
		if len(risen) > 0 {
			t.Error("it has risen before the cut's caller has woken")
		}
		l.arrive(bystander)
		time.Sleep(wakeLimit / 4)
		if len(risen) == 0 {
			t.Error("it has not risen after that")
		}
	})
}

func TestNoPageEndsShortOfAnAppendThatIsYetToBeAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const was, is = 9000, 100
		var l length
		l.answer(bystander, was)
		mayEnd := func() bool {
			l.endMeasuring(l.beginMeasuring(), is, true)
			return l.mayEndAt(shortRead{thread: reader, end: is, locked: spans.Of(0, spans.PageSize)})
		}
		defer l.beginOwnCut(is)() // A cut that goes on does not hold the append up for good.
		written := l.beginOvershoot(t.Context(), spans.Of(was, was+1), spans.Of(is-1, is))
		time.Sleep(time.Hour)
		if mayEnd() || l.beginOwnCut(is) != nil {
			t.Error("the size is taken to stay small during the append")
		}
		if rest := l.withoutRefused(written); len(rest) > 0 {
			t.Errorf("the append would wait for %v, whose read waits for it", rest)
		}
		if l.endWrite(was + 1); mayEnd() {
			t.Error("it is taken to just after the answer")
		}
		if l.beginAppend(); !mayEnd() {
			t.Error("it is not once the next append has come")
		}
	})
}
