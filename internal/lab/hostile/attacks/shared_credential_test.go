//go:build heavy

package attacks

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// A machine with 20 addresses makes small calls, and is slow to read the replies. An honest client, at
// another address, has the same credential, and a frame open.
func TestOneMachineCannotFenceThoseThatShareItsCredential(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
	const addresses, attack = 20, 60 * time.Second
	v := newVendor(t, cluster, false)
	v.window = 4096
	network, err := transport.Open(v.file)
	v.setUp(err)
	honest, err := client.Connect(v.ctx, client.Config{Metas: v.MetaAddresses(), Network: network, Name: "honest"})
	v.setUp(err)
	frame, err := honest.FS().Open(v.ctx, "vendor/frame", os.O_CREATE|os.O_WRONLY, 0o666)
	v.setUp(err)
	_, err = frame.WriteAt(v.ctx, []byte("first half, "), 0)
	v.setUp(err)
	time.Sleep(12 * time.Second) // While somebody has lately saved, the attack is paced and takes longer to build up.

	leader, until := v.router.Leader(0), time.Now().Add(attack)
	var stalls sync.WaitGroup
	fill := func(to string, method uint16, first, count int) {
		var frames []byte
		for range 100_000 { // Each has its own number, or the server would hang up.
			frames = append(frames, frameHeader(method, 0, 0)...)
		}
		for i := range count {
			c, err := v.dial(fmt.Sprint("127.0.1.", first+i), to)
			if err != nil {
				continue
			}
			c.SetDeadline(until)
			stalls.Go(func() { c.Write(frames) })
			stalls.Go(func() { // It takes just enough of the replies to keep the connection alive.
				defer c.NetConn().Close()
				for err := error(nil); err == nil; time.Sleep(300 * time.Millisecond) {
					_, err = c.NetConn().Read(make([]byte, 2048))
				}
			})
		}
	}
	// The later rounds take whatever room the honest client's own calls have left.
	for round, first := 0, 1; round < 3; round++ {
		count := []int{addresses - 2, 1, 1}[round]
		fill(leader, wire.Heartbeat.ID, first, count)
		for _, meta := range v.MetaAddresses() { // Otherwise the honest heartbeats could go by way of another meta node.
			fill(meta, wire.Hello.ID, first, min(count, 9))
		}
		first += count
		time.Sleep(5 * time.Second)
	}
	stalls.Wait()
	time.Sleep(3 * time.Second)

	_, err = frame.WriteAt(v.ctx, []byte("second half"), 12)
	if err == nil {
		err = frame.Close(v.ctx)
	}
	log, _ := os.ReadFile(v.LogPath(v.nodeAt(leader)))
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, "session fenced") {
			t.Log(strings.TrimSpace(line))
		}
	}
	if err != nil {
		t.Errorf("the honest client, which was reachable throughout, could not save its frame: %v", err)
	}
}
