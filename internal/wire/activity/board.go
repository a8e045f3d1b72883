package activity

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// reportLife is how long a report counts if no other follows it.
const reportLife = 2 * period

// Rates is work per second.
type Rates struct{ Calls, ReadBytes, WrittenBytes float64 }

func ratesOf(counts *pb.Activity_Counts, seconds float64) Rates {
	return Rates{float64(counts.GetCalls()) / seconds, float64(counts.GetReadBytes()) / seconds, float64(counts.GetWrittenBytes()) / seconds}
}

func (r Rates) plus(other Rates) Rates {
	return Rates{r.Calls + other.Calls, r.ReadBytes + other.ReadBytes, r.WrittenBytes + other.WrittenBytes}
}

// Encode returns the rates as a message.
func (r Rates) Encode() *pb.TopReply_Rates {
	return &pb.TopReply_Rates{Calls: r.Calls, ReadBytes: r.ReadBytes, WrittenBytes: r.WrittenBytes}
}

// Order compares two rates so that the busier sorts first.
type Order func(a, b Rates) int

// ByCalls is an Order.
func ByCalls(a, b Rates) int { return cmp.Compare(b.Calls, a.Calls) }

// ByBytes is an Order, by what was read and written together.
func ByBytes(a, b Rates) int {
	return cmp.Or(cmp.Compare(b.ReadBytes+b.WrittenBytes, a.ReadBytes+a.WrittenBytes), ByCalls(a, b))
}

// Dir is the work in one directory, without that in its subdirectories.
type Dir struct {
	Ino     uint64
	Clients int
	Rates
}

// Client is one session's latest report. It never changes.
type Client struct {
	Session uint64
	Rates
	dirs []Dir
	at   time.Time
}

// Busiest returns the directory in which the client does the most, or 0.
func (c *Client) Busiest(order Order) uint64 {
	if len(c.dirs) == 0 {
		return 0
	}
	return slices.MinFunc(c.dirs, func(a, b Dir) int { return order(a.Rates, b.Rates) }).Ino
}

// Board has the latest report of each busy session. The zero value is empty, and it is safe for concurrent use.
type Board struct {
	mu      sync.Mutex
	clients map[uint64]*Client
}

// Post replaces a session's report. It keeps a bounded copy, since a client may send anything.
func (b *Board) Post(now time.Time, session uint64, report *pb.Activity) {
	var client *Client
	if report != nil {
		// A client that has only just started must not seem busy for its first few calls.
		seconds := max(time.Duration(report.Nanoseconds), time.Second).Seconds()
		client = &Client{Session: session, Rates: ratesOf(report.Total, seconds), at: now, dirs: make([]Dir, min(len(report.Dirs), maxReported))}
		for i := range client.dirs {
			client.dirs[i] = Dir{report.Dirs[i].GetDir(), 1, ratesOf(report.Dirs[i], seconds)}
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.clients == nil {
		b.clients = map[uint64]*Client{}
	}
	if client == nil {
		delete(b.clients, session)
	} else {
		b.clients[session] = client
	}
}

// Sweep forgets the sessions that have stopped reporting.
func (b *Board) Sweep(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.clients, func(_ uint64, client *Client) bool { return now.Sub(client.at) > reportLife })
}

// Rank returns all clients and directories, the busiest first, and the sum of the clients' rates.
func (b *Board) Rank(order Order) (clients []*Client, dirs []Dir, total Rates) {
	b.mu.Lock()
	clients = slices.Collect(maps.Values(b.clients))
	b.mu.Unlock()

	places := map[uint64]int{} // In dirs.
	for _, client := range clients {
		total = total.plus(client.Rates)
		for _, dir := range client.dirs {
			i, seen := places[dir.Ino]
			if seen {
				dirs[i] = Dir{dir.Ino, dirs[i].Clients + 1, dirs[i].plus(dir.Rates)}
			} else {
				places[dir.Ino], dirs = len(dirs), append(dirs, dir)
			}
		}
	}
	slices.SortFunc(clients, func(a, b *Client) int { return cmp.Or(order(a.Rates, b.Rates), cmp.Compare(a.Session, b.Session)) })
	slices.SortFunc(dirs, func(a, b Dir) int { return cmp.Or(order(a.Rates, b.Rates), cmp.Compare(a.Ino, b.Ino)) })
	return clients, dirs, total
}
