package kernelcache

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
)

const dir, thread, request, term = 1, 2, 3, 450 * time.Millisecond

// toy is a kernel with one directory and one thread, which at first gets no processor.
type toy struct {
	*Cache
	name           Name
	notices, ticks atomic.Uint64
	state          atomic.Int32
	isTrue         atomic.Bool
}

func (k *toy) ForgetAttr(uint64) { k.notices.Add(1) }
func (k *toy) Progress(uint32) (uint64, caller.State) {
	return k.ticks.Load(), caller.State(k.state.Load())
}

func play(t *testing.T, scenario func(*testing.T, *toy)) {
	synctest.Test(t, func(t *testing.T) {
		k := &toy{name: Name{hasInode: true}}
		k.Cache = New(k)
		scenario(t, k)
		k.Seen(thread)
		time.Sleep(time.Second)
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.isSweeping || len(k.attrs)+len(k.names)+len(k.receipts) > 0 {
			t.Error("an idle cache still has work")
		}
	})
}

func loanFor(span time.Duration) client.Loan {
	return client.Loan{Dir: dir, Until: time.Now().Add(span)}
}

func (k *toy) keepName(span time.Duration) time.Duration {
	return k.KeepName(&k.name, Answer{Thread: thread, Request: request, IsTrue: k.isTrue.Load}, loanFor(span))
}

func (k *toy) timeRecall() time.Duration {
	began := time.Now()
	k.Recall(dir, true)
	return time.Since(began)
}

func (k *toy) isOverdue() bool {
	_, isOverdue := k.Overdue(&k.name)
	return isOverdue
}

func TestNothingIsKeptLateInATerm(t *testing.T) {
	play(t, func(t *testing.T, k *toy) {
		if k.keepName(minLoan-1) != 0 || k.KeepAttr(1, loanFor(minLoan-1)) != 0 {
			t.Error("something is kept")
		}
	})
}

func TestAttributesAreTakenBackOnceAtARecallOrWhenTheirTimeIsUp(t *testing.T) {
	for name, end := range map[string]func(*toy){
		"recall": func(k *toy) { k.Recall(dir, false) },
		"time":   func(*toy) { time.Sleep(attrTimeout + 2*tick) },
	} {
		play(t, func(t *testing.T, k *toy) {
			k.KeepAttr(1, loanFor(term))
			end(k)
			first := k.notices.Load()
			if k.Recall(dir, false); first != 1 || k.notices.Load() != 1 {
				t.Errorf("%s: %d notifications, and then %d", name, first, k.notices.Load())
			}
		})
	}
}

func TestARecallWaitsForANameFromWhenItsReceiverRuns(t *testing.T) {
	const delay = 155 * time.Millisecond
	for name, sign := range map[string]func(*toy){
		"a request": func(k *toy) { k.Seen(thread) },
		"sleep":     func(k *toy) { k.state.Store(int32(caller.Idle)) },
		"a lock":    func(k *toy) { k.state.Store(int32(caller.Blocked)) },
		"computing": func(k *toy) { k.ticks.Add(1) },
	} {
		play(t, func(t *testing.T, k *toy) {
			k.keepName(term)
			k.Sent(thread, request)
			time.AfterFunc(delay, func() { sign(k) })
			if took := k.timeRecall() - delay; took < nameTimeout+tick || took >= 100*time.Millisecond {
				t.Errorf("the recall ended %v after %s", took, name)
			}
			if time.Sleep(time.Second); k.isOverdue() {
				t.Errorf("the name is overdue after %s", name)
			}
		})
	}
}

func TestASeriesOfRecallsWaitsOnce(t *testing.T) {
	play(t, func(t *testing.T, k *toy) {
		for i := range 3 {
			k.keepName(term)
			if k.Seen(thread); (k.timeRecall() > 0) != (i == 0) {
				t.Errorf("recall %d is wrong about waiting", i)
			}
		}
		if time.Sleep(restTime); k.keepName(term) == 0 {
			t.Error("no name is kept after the rest")
		}
	})
}

func TestANameThatOutlastsItsLoanIsOverdueUnlessItProvesTrue(t *testing.T) {
	for _, isTrue := range []bool{false, true} {
		play(t, func(t *testing.T, k *toy) {
			k.isTrue.Store(isTrue)
			k.state.Store(int32(caller.Idle)) // It sleeps because its answer has not been sent.
			k.keepName(term)
			k.Sent(thread, request-1)
			if took := k.timeRecall(); took < term || took > term+tick || !k.isOverdue() {
				t.Errorf("the recall took %v, and overdue is %v", took, k.isOverdue())
			}
			k.Sent(thread, request)
			if time.Sleep(nameTimeout); !k.isOverdue() {
				t.Error("the name is trusted while the kernel has it")
			}
			if time.Sleep(time.Hour); k.isOverdue() == isTrue {
				t.Errorf("overdue and true are both %v", isTrue)
			}
		})
	}
}

func TestAThreadThatMayBeMakingTheInodeHasNotReceivedItsName(t *testing.T) {
	play(t, func(t *testing.T, k *toy) {
		k.keepName(term)
		k.Sent(thread, request)
		k.Forgotten(&k.name)
		k.state.Store(int32(caller.Blocked))
		took := k.timeRecall()
		if time.Sleep(restTime); took < term || k.keepName(term) != 0 {
			t.Errorf("the recall took only %v, or a new inode's name is kept", took)
		}
	})
}
