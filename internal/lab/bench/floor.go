package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	copies      = 3
	messageSize = 256 // About that of a commit.
)

func floorDefaults(c *Config) {
	quiet(200)(c)
	c.Saturate, c.Workers, c.Shots = true, 1, 1
}

// floor times, one by one and with no file system behind them, the steps that a
// new file needs under any implementation of our design: the FUSE calls; the
// data's trip to the stores and their fsync, two of three counting; then one
// commit, which is a trip to the leader, a trip to a follower and an fsync.
// Real saves, one at a time, follow for comparison.
func floor(r *run, c Config) (err error) {
	dir, err := os.MkdirTemp(cmp.Or(r.Dir, os.TempDir()), "floor")
	if err != nil {
		return err
	}
	var rig rig
	defer func() { err = errors.Join(err, rig.close(), os.RemoveAll(dir)) }()
	data, message := make([]byte, c.Size), make([]byte, messageSize)
	steps := []struct {
		name  string
		times float64
		do    func() error
	}{
		{"fuse", 1, rig.nullSave(filepath.Join(dir, "null"), data, c)},
		{"data-trip", 1, rig.quorum(func(int) func() error { return rig.trip(data) })},
		{"data-fsync", 1, rig.quorum(func(i int) func() error { return rig.flush(fmt.Sprint(dir, "/data", i), data, c.Count) })},
		{"commit-trip", 2, rig.trip(message)},
		{"commit-fsync", 1, rig.flush(dir+"/log", message, c.Count)},
	}
	if rig.err != nil {
		return rig.err
	}
	rounds := stream{rate: math.Inf(1), workers: 1, count: max(c.Count, 1), do: func(w *worker, _ int) (err error) {
		generate(data, rand.Uint64(), 0)
		for _, step := range steps {
			err = errors.Join(err, w.timed(step.name, 0, step.do))
			rig.stragglers.Wait()
		}
		return err
	}}
	parts, sum := r.measure("the parts alone", c.idle(), rounds), 0.0
	for _, step := range steps {
		sum += step.times * parts.Ops[step.name].P50
	}
	rounds.do = func(w *worker, _ int) error { return w.saveFrame(c) }
	saves := r.measure("saves, one at a time", c.idle(), rounds)
	saves.Figures = map[string]float64{"floor_ms": sum, "p50_over_floor": saves.Ops[opSave].P50 / sum}
	return nil
}

// A rig owns what the steps of the floor need, and remembers failures to set it up.
type rig struct {
	err        error
	closers    []func() error
	servers    sync.WaitGroup
	stragglers sync.WaitGroup // The third of each quorum.
}

func (g *rig) own(closer func() error, err error) bool {
	if g.err = errors.Join(g.err, err); err == nil {
		g.closers = append(g.closers, closer)
	}
	return err == nil
}

func (g *rig) close() (err error) {
	for _, closer := range g.closers {
		err = errors.Join(err, closer())
	}
	g.servers.Wait()
	return err
}

// quorum runs a step for each copy, and returns when two are done.
func (g *rig) quorum(step func(i int) func() error) func() error {
	var steps []func() error
	for i := range copies {
		steps = append(steps, step(i))
	}
	return func() error {
		done := make(chan error, copies)
		for _, do := range steps {
			g.stragglers.Go(func() { done <- do() })
		}
		return errors.Join(<-done, <-done)
	}
}

// trip sends data over loopback and waits for a byte in reply.
func (g *rig) trip(data []byte) func() error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if !g.own(listener.Close, err) {
		return nil
	}
	near, err := new(net.Dialer).DialContext(context.Background(), "tcp", listener.Addr().String())
	if !g.own(func() error { return near.Close() }, err) {
		return nil
	}
	far, err := listener.AcceptTCP()
	if !g.own(func() error { return far.Close() }, err) {
		return nil
	}
	g.servers.Go(func() {
		for buffer := make([]byte, len(data)); ; {
			if _, err := io.ReadFull(far, buffer); err != nil {
				return
			}
			if _, err := far.Write(buffer[:1]); err != nil {
				return
			}
		}
	})
	return func() error {
		_, err := near.Write(data)
		if err == nil {
			_, err = near.Read(make([]byte, 1))
		}
		return err
	}
}

// flush appends data to a preallocated file, and syncs it.
func (g *rig) flush(name string, data []byte, rounds int) func() error {
	out, err := os.Create(name)
	if !g.own(out.Close, err) {
		return nil
	}
	g.err = errors.Join(g.err, syscall.Fallocate(int(out.Fd()), 0, 0, int64(len(data)*max(rounds, 1))))
	return func() error {
		_, err := out.Write(data)
		return errors.Join(err, syscall.Fdatasync(int(out.Fd())))
	}
}

// nullSave saves a file to a FUSE file system that does nothing with it.
func (g *rig) nullSave(dir string, data []byte, c Config) func() error {
	g.err = errors.Join(g.err, os.Mkdir(dir, 0o755))
	server, err := fusefs.Mount(dir, &nullNode{}, &fusefs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, MaxWrite: mib, DisableXAttrs: true, Name: "null"},
		EntryTimeout: new(time.Second), AttrTimeout: new(time.Second),
	})
	g.own(func() error { return server.Unmount() }, err)
	var header []byte
	if len(data) > int(c.Chunk) {
		header = data[:blockSize]
	}
	return func() error {
		return inChunks(int(c.Chunk), c.Fsync).write(Mount(dir), fmt.Sprint(rand.Uint64()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, data, header)
	}
}

type nullNode struct{ fusefs.Inode }

func (n *nullNode) Create(ctx context.Context, _ string, _, _ uint32, _ *fuse.EntryOut) (*fusefs.Inode, fusefs.FileHandle, uint32, syscall.Errno) {
	return n.NewInode(ctx, &nullNode{}, fusefs.StableAttr{}), nil, fuse.FOPEN_DIRECT_IO, 0
}

func (*nullNode) Write(_ context.Context, _ fusefs.FileHandle, data []byte, _ int64) (uint32, syscall.Errno) {
	return uint32(len(data)), 0
}

func (*nullNode) Flush(context.Context, fusefs.FileHandle) syscall.Errno         { return 0 }
func (*nullNode) Fsync(context.Context, fusefs.FileHandle, uint32) syscall.Errno { return 0 }
