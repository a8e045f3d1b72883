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

func TestPagesEndShortOnlyWhereTheKernelWillKnow(t *testing.T) {
	const was, is = 9000, 100
	stir := func(l *length) { l.stir()() }
	refuse := func(l *length) { stir(l); l.refuse(span{0, 2 * pageSize}) }
	nothing := func(*length) {}
	for _, c := range []struct {
		name              string
		before, meanwhile func(*length)
		single, want      bool
	}{
		{"read-ahead", refuse, nothing, false, false},
		{"the page that follows a refusal", refuse, nothing, true, true},
		{"one that a notification crosses", refuse, stir, true, false},
		{"one that a greater size crosses", refuse, func(l *length) { l.answer(bystander, was) }, true, false},
		{"one that may have been made before a notification", stir, nothing, true, false},
		{"the same, when nobody else has come", stir, func(*length) { time.Sleep(2 * wakeLimit) }, true, true},
		{"after answers that may all have been discarded", func(l *length) {
			stir(l)
			for thread := range uint32(5) {
				l.answer(10+thread, is)
			}
		}, nothing, false, false},
		{"after one that cannot have been", func(l *length) {
			stir(l)
			l.answer(bystander, is)
			l.answer(bystander, is)
			l.arrive(bystander)
		}, nothing, false, true},
		{"before a truncation's caller has woken", func(l *length) { l.impose(bystander, is) }, nothing, true, false},
		{"after it has", func(l *length) { l.impose(bystander, is) }, func(l *length) { l.arrive(bystander) }, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var l length
			l.answer(bystander, was)
			c.before(&l)
			read := l.beginRead(reader, 0, c.single)
			c.meanwhile(&l)
			if got := l.mayEndAt(is, read); got != c.want {
				t.Errorf("%s: a short answer is taken to be safe: %v", c.name, got)
			}
		})
	}
}
