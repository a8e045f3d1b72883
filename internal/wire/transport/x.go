package transport

import (
	"context"
	"os"
	"sync"
	"time"
	"unsafe"

	"github.com/realmfs/realmfs/internal/wire"
	"golang.org/x/sys/unix"
)

var sspin, _ = time.ParseDuration(os.Getenv("SSPIN"))
var cspin, _ = time.ParseDuration(os.Getenv("CSPIN"))
var direct = os.Getenv("DIRECT") != ""

func (s socket) poll(d time.Duration) {
	if d == 0 {
		return
	}
	_ = s.raw.Control(func(fd uintptr) {
		p := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}
		for t := time.Now(); time.Since(t) < d; {
			if n, _, _ := unix.RawSyscall(unix.SYS_POLL, uintptr(unsafe.Pointer(&p)), 1, 0); n != 0 {
				return
			}
		}
	})
}

var xmu sync.Mutex
var xl = map[string]*link{}

func (n *Network) CallAll(ctx context.Context, addresses []string, request wire.Request) []wire.Reply {
	if !direct {
		return nil
	}
	xmu.Lock()
	defer xmu.Unlock()
	for _, a := range addresses {
		l := xl[a]
		if l == nil {
			l = &link{dialled: make(chan struct{})}
			l.ctx, l.end = context.WithCancelCause(n.ctx)
			if err := n.dial(a, l); err != nil {
				panic(err)
			}
			l.conn.readWelcome()
			xl[a] = l
		}
		l.conn.takeTurn(context.Background())
		l.conn.send(ctx, header{kind: kindRequest, method: request.Method, call: 1, cluster: request.Cluster}, request.Message)
	}
	var out []wire.Reply
	for _, a := range addresses {
		c := xl[a].conn
		c.socket.poll(cspin)
		h, _ := readHeader(c.reader)
		m := make([]byte, h.message)
		c.read(m)
		out = append(out, wire.Reply{Message: m})
	}
	return out
}
