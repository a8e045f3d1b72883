package replica

import "sync/atomic"

// writerWaits is taken from the count of readers while a writer has the lock, or waits only for the readers that have it.
const writerWaits = 1 << 30

// stateLock is a lock for readers and writers, who take turns. It works like a sync.RWMutex, but waits on channels. A reader of rot
// keeps it while it waits for the network (read_rot.go), and a simulation's clock would not go on while others wait on a sync.RWMutex.
//
// Readers must share no mutex here, as they would with a sync.Cond. In an overload thousands wake at once, and
// each commit would wait until they had passed that mutex one by one (journal/turmoil.md).
type stateLock struct {
	readers atomic.Int32 // Those that have the lock or wait for it.
	leaving atomic.Int32 // Those that the writer waits for.

	writer   chan struct{} // Full from Lock to Unlock.
	drained  chan struct{} // The last of those that leave tells the writer.
	admitted chan struct{} // One for each reader that has come during a write. They take no memory.
}

func newStateLock() *stateLock {
	return &stateLock{writer: make(chan struct{}, 1), drained: make(chan struct{}, 1), admitted: make(chan struct{}, writerWaits)}
}

func (l *stateLock) Lock() {
	l.writer <- struct{}{}
	if inside := l.readers.Add(-writerWaits) + writerWaits; inside != 0 && l.leaving.Add(inside) != 0 {
		<-l.drained
	}
}

// Unlock gives the lock to the readers that wait, so that a busy writer cannot keep them out.
func (l *stateLock) Unlock() {
	for range l.readers.Add(writerWaits) {
		l.admitted <- struct{}{}
	}
	<-l.writer
}

func (l *stateLock) RLock() {
	if l.readers.Add(1) < 0 {
		<-l.admitted
	}
}

func (l *stateLock) TryRLock() bool {
	for readers := l.readers.Load(); readers >= 0; readers = l.readers.Load() {
		if l.readers.CompareAndSwap(readers, readers+1) {
			return true
		}
	}
	return false
}

func (l *stateLock) RUnlock() {
	if l.readers.Add(-1) < 0 && l.leaving.Add(-1) == 0 {
		l.drained <- struct{}{}
	}
}
