package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const (
	// maxNetworks is how many sets of connections a crowd of sessions has. Any more sessions share them,
	// since a server gives one credential a quarter of its open files, and many machines allow only 20,000.
	maxNetworks = 1000
	// connectWidth is how many sessions one process opens or closes at once.
	connectWidth = 64
)

// nodesOrder tells a process which of a crowd's nodes it runs.
type nodesOrder struct {
	Task         Task
	Pinned       bool
	First, Count int

	Mounts []Mount // One for each node. Without any, the nodes are sessions of the library, and need the rest.

	Metas      []string
	Credential string
	Networks   int
}

// share returns the i-th of n parts.
func (o nodesOrder) share(i, n int) nodesOrder {
	from, to := o.Count*i/n, o.Count*(i+1)/n
	if o.Mounts != nil {
		o.Mounts = o.Mounts[from:to]
	}
	o.First, o.Count, o.Networks = from, to-from, min(to-from, max(maxNetworks/n, 1))
	return o
}

// nodesReport says how a round of tasks went in one process.
type nodesReport struct {
	Took       []time.Duration
	Calls      map[string]uint64
	CPUSeconds float64 // Of that process, so without mounts and their tasks.
	Problems   []problem
}

// A problem is an error that has come from another process.
type problem struct {
	Text  string
	Wrong bool
}

func (p problem) Error() string        { return p.Text }
func (p problem) Is(target error) bool { return p.Wrong && target == errWrong }

// RunNodes is a machine of the crowd scenarios. It reads an order, and then the number of each round's first task,
// as JSON. It answers each with a report.
func RunNodes(ctx context.Context, in io.Reader, out io.Writer) (err error) {
	orders, reports := json.NewDecoder(in), json.NewEncoder(out)
	var order nodesOrder
	if err := errors.Join(orders.Decode(&order), order.Task.Job.Validate()); err != nil {
		return err
	}
	var nodes []Node
	for _, mount := range order.Mounts {
		nodes = append(nodes, mount)
	}
	if nodes == nil {
		var opened sessions
		defer func() { err = errors.Join(err, opened.close(ctx)) }()
		if err := opened.open(ctx, order); err != nil {
			return err
		}
		for _, c := range opened.clients {
			nodes = append(nodes, Library(ctx, c, 0))
		}
	}
	for report, firstTask := (nodesReport{}), 0; reports.Encode(report) == nil && orders.Decode(&firstTask) == nil; {
		report = order.launch(ctx, nodes, firstTask)
	}
	return nil
}

// launch has all nodes begin a task at one instant.
func (o nodesOrder) launch(ctx context.Context, nodes []Node, firstTask int) nodesReport {
	report := nodesReport{Took: make([]time.Duration, len(nodes)), Calls: map[string]uint64{}}
	before, failures := make([]client.Counters, len(nodes)), make([]error, len(nodes))
	for i, node := range nodes {
		before[i] = node.counters()
	}
	var tasks sync.WaitGroup
	start, used := time.Now(), usageOf(os.Getpid())
	for i, node := range nodes {
		tasks.Go(func() {
			task := o.Task
			task.Number = firstTask + o.First + i
			failures[i] = task.RunOn(ctx, node, o.Pinned)
			report.Took[i] = time.Since(start)
		})
	}
	tasks.Wait()
	report.CPUSeconds = usageOf(os.Getpid()).CPUSeconds - used.CPUSeconds
	for i, node := range nodes {
		after := node.counters()
		for method, count := range after.Calls {
			if count > before[i].Calls[method] {
				report.Calls[method] += count - before[i].Calls[method]
			}
		}
		if after.SessionsLost > 0 {
			failures[i] = errors.Join(failures[i], errors.New("it has lost a session"))
		}
		if err := failures[i]; err != nil {
			report.Problems = append(report.Problems, problem{fmt.Sprintf("node %d: %v", o.First+i, err), errors.Is(err, errWrong)})
		}
	}
	return report
}

// sessions are clients of the library that stand in for as many machines.
type sessions struct {
	networks []*transport.Network
	clients  []*client.Client
}

func (s *sessions) open(ctx context.Context, order nodesOrder) error {
	if order.Networks < 1 || order.Count < 1 || len(order.Metas) == 0 {
		return errors.New("the order has neither mounts nor sessions")
	}
	for i := range order.Networks {
		network, err := transport.Open(order.Credential)
		if err != nil {
			return err
		}
		// Servers keep a budget for each address, and on loopback a process has many.
		if meta, _ := netip.ParseAddrPort(order.Metas[0]); meta.Addr().Is4() && meta.Addr().IsLoopback() {
			network.From = netip.AddrFrom4([4]byte{127, 1, byte((order.First + i) >> 8), byte(order.First + i)})
		}
		s.networks = append(s.networks, network)
	}
	errorsOnly := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	s.clients = make([]*client.Client, order.Count)
	return parallel(order.Count, connectWidth, func(_, i int) (err error) {
		connecting, cancel := context.WithTimeout(ctx, stuckAfter)
		defer cancel()
		config := client.Config{Metas: order.Metas, Network: s.networks[i%len(s.networks)], Name: fmt.Sprint("node.", order.First+i)}
		config.Log = errorsOnly.With("node", config.Name) // It says why a session was lost.
		s.clients[i], err = client.Connect(connecting, config)
		return err
	})
}

func (s *sessions) close(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	err := parallel(len(s.clients), connectWidth, func(_, i int) error {
		if s.clients[i] == nil {
			return nil
		}
		return s.clients[i].Close(ctx)
	})
	for _, network := range s.networks {
		err = errors.Join(err, network.Close())
	}
	return err
}
