package replica

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// realLeaders starts three members on sockets and real disks, and returns each
// group's leader.
func realLeaders(bench *testing.B, groups int) []*Group {
	bench.Helper()
	var members []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			bench.Fatal(err)
		}
		members = append(members, listener.Addr().String())
		_ = listener.Close()
	}
	var hosts []*Host
	for _, self := range members {
		network := transport.New()
		config := Config{Node: wire.NewNode(network), FS: vfs.Default, Dir: bench.TempDir(), Self: self, Log: slog.New(slog.DiscardHandler)}
		config.Founding, config.Machine = founding(bench, groups, members...), func(g *Group) Machine { return &ledger{group: g.id} }
		requestFounding(bench, config.FS, config.Dir)
		h, err := Open(config)
		if err != nil {
			bench.Fatal(err)
		}
		stop, err := config.Node.Listen(self)
		if err != nil {
			bench.Fatal(err)
		}
		ended := make(chan error)
		go func() { ended <- h.Run(bench.Context()) }()
		bench.Cleanup(func() { <-ended; stop(); _ = h.Close(); network.Close() })
		hosts = append(hosts, h)
	}
	var leaders []*Group
	for g := range groups {
		leaders = append(leaders, hosts[g%len(hosts)].groups[g])
		for leaders[g].Barrier(bench.Context()) != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return leaders
}

func BenchmarkGroups(bench *testing.B) {
	leaders := realLeaders(bench, 6)
	command := make([]byte, 256)
	measure := func(name string, call func(context.Context, *Group) error) {
		for _, callers := range []int{1, 16, 256} {
			bench.Run(fmt.Sprintf("%s/callers=%d", name, callers), func(bench *testing.B) {
				took := make([]time.Duration, bench.N)
				var next atomic.Int64
				var running sync.WaitGroup
				for caller := range callers {
					running.Go(func() {
						for i := next.Add(1) - 1; i < int64(len(took)); i = next.Add(1) - 1 {
							start := time.Now()
							if err := call(bench.Context(), leaders[caller%len(leaders)]); err != nil {
								bench.Error(err)
								return
							}
							took[i] = time.Since(start)
						}
					})
				}
				running.Wait()
				slices.Sort(took)
				bench.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
				bench.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
	measure("Propose", func(ctx context.Context, g *Group) error { _, err := g.Propose(ctx, command); return err })
	measure("Barrier", func(ctx context.Context, g *Group) error { return g.Barrier(ctx) })
}
