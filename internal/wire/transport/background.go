package transport

import (
	"context"
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/wire"
)

// Go's scheduler has no priorities. If thousands of reads were runnable, each step of a save would wait behind
// them all. So calls that are not urgent (wire/priority.go) wait in line, where they cost nothing. A few are let
// in at a time, and the next few only when a processor has run out of work. Each connection has at most one
// call in that line, and its later frames stay in the socket, so the connections take turns.

const (
	// batchPerProcessor is how many are let in at a time. A save may wait for so many at each step.
	batchPerProcessor = 2
	// However busy the server is, the whole line gets its turn in about longestRound.
	longestRound = time.Second
	// It takes up to overloadedRound if that would let in more than the processors can do. Raft and the saves would queue behind those.
	overloadedRound = 4 * time.Second
	// A task without leases makes thousands of steps one after another. So one step is let in for each stepPace in any case.
	stepPace = 100 * time.Microsecond
	// A connection that has waited for longWait may then send passesAfterWait calls without waiting,
	// so that its urgent ones do not stand behind many rounds.
	longWait        = longestRound / 2
	passesAfterWait = 32
	passesLast      = 2 * time.Millisecond // So they serve mostly calls that have arrived meanwhile.
	// Whenever its waits add up to backlogWait, so may all that have arrived by then. A mount can have hundreds, and a save behind them.
	// Without TLS that holds for every turn.
	backlogWait = 200 * time.Millisecond
	// Background calls get one turn in so many, however many others wait.
	backgroundShare = 4

	// So many callers are a crowd. While that many read, the server also leaves room for the other processes of its machine, such as more stores.
	crowdLine = 16
	// A thread that gets its core back within brisk has not had to share it. maxRest bounds the pause if it has.
	brisk   = 100 * time.Microsecond
	maxRest = 10 * time.Millisecond
)

// backgroundLine is where a server's calls wait unless they are urgent. Nil lets them all pass.
type backgroundLine struct {
	soon, later chan struct{} // Each sends on one of these, by its priority.
	length      atomic.Int64
	steps       atomic.Int64 // Of that length.
	readers     headcount
	called      int          // Only run uses it.
	unused      atomic.Int64 // Of the last batch. So many more may pass without waiting.
	room        func() int   // See runQueueRoom.
	behind      lag
}

func newBackgroundLine() *backgroundLine {
	return &backgroundLine{soon: make(chan struct{}), later: make(chan struct{}), room: runQueueRoom}
}

// enter waits for a call's turn.
func (l *backgroundLine) enter(ctx context.Context, h header) error {
	if l == nil || h.priority == wire.Urgent || l.unused.Add(-1) >= 0 {
		return nil
	}
	l.length.Add(1)
	defer l.length.Add(-1)
	waiting := l.later
	if h.priority == wire.Soon {
		waiting = l.soon
	} else if wire.IsStep(h.method) {
		l.steps.Add(1)
		defer l.steps.Add(-1)
	}
	select {
	case waiting <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *backgroundLine) isCrowded() bool { return l != nil && l.length.Load() >= crowdLine }

// run lets the calls in until the context ends.
func (l *backgroundLine) run(ctx context.Context, awaitIdle func()) {
	for busy := time.Duration(0); ; {
		select {
		case <-l.soon:
		case <-l.later:
		case <-ctx.Done():
			return
		}
		left := l.batch(busy) - 1
		for left > 0 && l.callNext() {
			left--
		}
		l.unused.Store(int64(left))
		began := time.Now()
		awaitIdle()
		if l.readers.lately() >= crowdLine {
			giveWay()
		}
		busy = time.Since(began)
	}
}

// batch returns how many to let in, if the processors have been busy for so long since the last were.
func (l *backgroundLine) batch(busy time.Duration) int {
	few := batchPerProcessor * runtime.GOMAXPROCS(0)
	due := func(round time.Duration) int {
		return int(time.Duration(l.length.Load()) * min(busy, longestRound) / round)
	}
	wanted := few + due(longestRound) + int(min(l.steps.Load(), int64(busy/stepPace)))
	if wanted == few {
		return few
	}
	room := l.room()
	if room < wanted {
		l.behind.note()
	}
	return min(wanted, max(room, 1+due(overloadedRound)))
}

// callNext reports false if nobody waits.
func (l *backgroundLine) callNext() bool {
	order := [...]chan struct{}{l.soon, l.later}
	if l.called++; l.called%backgroundShare == 0 {
		order[0], order[1] = l.later, l.soon
	}
	for _, waiting := range order {
		select {
		case <-waiting:
			return true
		default:
		}
	}
	return false
}

// awaitTurn returns when a frame may be read on.
func (c *caller) awaitTurn(h *header) error {
	line := c.account.budget.background
	hasWaited := c.backlog > 0
	c.backlog = max(c.backlog-headerSize-h.message-h.bulk, 0)
	if h.priority == wire.Urgent || line == nil {
		return c.account.pace(c.ctx, h)
	}
	if line.readers.add(&c.counted); hasWaited || c.passes > 0 && time.Since(c.waitedUntil) < passesLast {
		defer func(own wire.Priority) { h.priority = own }(h.priority)
		c.passes, h.priority = c.passes-1, wire.Urgent
	}
	began := time.Now()
	err := c.account.pace(c.ctx, h)
	if c.waited += time.Since(began); c.waited >= backlogWait || c.account.calls == serverCalls && !hasWaited {
		c.waited, c.backlog = 0, c.unread()
	}
	if time.Since(began) >= longWait {
		c.passes, c.waitedUntil = passesAfterWait, time.Now()
	}
	return err
}

// unread returns about how many bytes have arrived, and are still to be read. Nil has none.
func (c *conn) unread() (bytes int) {
	if c == nil {
		return 0
	}
	return c.socket.unread() + c.reader.Buffered()
}

// headcount counts the connections that have been used in each second.
type headcount struct {
	mu                sync.Mutex
	second            int64
	present, previous int
}

// add is given the second in which the connection was last counted, and updates that.
func (h *headcount) add(counted *int64) {
	if now := time.Now().Unix(); *counted != now {
		*counted = now
		h.mu.Lock()
		defer h.mu.Unlock()
		if now == h.second+1 {
			h.present, h.previous = 0, h.present
		} else if now != h.second {
			h.present, h.previous = 0, 0
		}
		h.second, h.present = now, h.present+1
	}
}

func (h *headcount) lately() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.present, h.previous)
}

// giveWay lets the other threads that want this core go first, and then rests for as long as they took.
func giveWay() {
	began := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	if took := time.Since(began); took > brisk {
		time.Sleep(min(took, maxRest))
	}
}

// idleSensor is an eventfd. Go looks at its descriptors when a processor has nothing to run, and
// otherwise every 10 ms. So a goroutine that waits for an event of its own making wakes just then.
type idleSensor struct{ *os.File }

func newIdleSensor() (idleSensor, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return idleSensor{}, os.NewSyscallError("eventfd", err)
	}
	return idleSensor{os.NewFile(uintptr(fd), "eventfd")}, nil
}

// await never reads the counter, which has 64 bits. Every write is a new event.
func (s idleSensor) await() {
	raw, _ := s.SyscallConn() // This and Read fail only on a closed file.
	sent := false
	_ = raw.Read(func(fd uintptr) bool {
		if sent {
			return true
		}
		_, errno := briefCall(unix.SYS_WRITE, fd, binary.NativeEndian.AppendUint64(nil, 1))
		sent = true
		return errno != 0
	})
}
