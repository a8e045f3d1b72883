package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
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
