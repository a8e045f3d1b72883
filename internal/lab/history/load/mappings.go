package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// A mapped file has two pages. Every laneGap-th byte belongs to a lane, to each in turn.
// Descriptor number k has the lanes 2k-2, for its mapping, and 2k-1, for pwrite.
const (
	mappedFile  = "mapped"
	mappedBytes = 8192
	mappers     = 3
	lanes       = 2 * mappers
	laneGap     = 64
)

// mapper is one descriptor of the file, with its shared mapping.
type mapper struct {
	number, fd int
	memory     []byte
}

// mapping is one mount's work on a mapping area. See history.Store.
type mapping struct {
	*client
	area    area
	random  *rand.Rand
	open    []*mapper
	pass    int
	failed  atomic.Bool
	readers sync.WaitGroup
}

// mapFile maps a file through several descriptors, and lets them go one by one. After each
// confirmation, another mount takes a snapshot and reads it and the live file.
func mapFile(ctx context.Context, c *client, random *rand.Rand) {
	for c.clearArea() {
	}
	m := &mapping{client: c, area: newArea(history.MappingArea), random: random}
	ready := c.makeArea(m.area) && c.change(&history.Event{Kind: history.Open, Area: m.area.name, Path: mappedFile}, m.prepare)
	m.failed.Store(!ready)
	for len(m.open) > 0 && !m.failed.Load() && ctx.Err() == nil && m.pass < 20 {
		chosen := pick(random, m.open)
		m.paint(chosen)
		if m.failed.Load() {
			break
		}
		m.confirm(chosen, pick(random, []string{"msync", "fsync", "fsync", unmapAndClose, unmapAndClose, "close"}))
		// Another mount may be silent, and this one may be waiting for its descriptors to hear of a loss.
		if !m.readWithin(ctx, silentAfter) {
			break
		}
		rest(ctx, about(random, 4*pace))
	}
	for len(m.open) > 0 {
		m.confirm(m.open[0], unmapAndClose)
	}
	if ready {
		m.readWithin(ctx, 0)
	}
	m.readers.Wait()
	c.leave(ctx, m.area, m.failed.Load())
}

func (m *mapping) prepare() error {
	name := m.area.path(mappedFile)
	err := m.withFile(name, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, func(fd int) error {
		return again(func() error { return unix.Ftruncate(fd, mappedBytes) })
	})
	if err != nil {
		return err
	}
	for i := range 1 + m.random.IntN(mappers) {
		fd, err := open(m.root, name, unix.O_RDWR)
		if err != nil {
			return err
		}
		memory, err := unix.Mmap(fd, 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return errors.Join(fmt.Errorf("map: %w", err), unix.Close(fd))
		}
		m.open = append(m.open, &mapper{i + 1, fd, memory})
	}
	return nil
}

func (m *mapping) call(e *history.Event, call func() error) {
	e.Area, e.Path = m.area.name, mappedFile
	if !m.change(e, call) {
		m.failed.Store(true)
	}
}

// paint makes a pass through the mapping of one descriptor, and maybe of others. Half the
// time it uses pwrite on that descriptor too, and the stores are repeated for as long.
func (m *mapping) paint(chosen *mapper) {
	m.pass++
	var threads sync.WaitGroup
	var patching atomic.Bool
	patching.Store(m.random.IntN(2) == 0)
	if patching.Load() {
		threads.Go(func() {
			defer patching.Store(false)
			e := &history.Event{Kind: history.Patch, Handle: chosen.number, Offset: 2*chosen.number - 1, Length: m.pass}
			m.call(e, func() error { return chosen.patch(e.Offset, byte(e.Length)) })
		})
	}
	for _, each := range m.open {
		if each == chosen || m.random.IntN(4) == 0 {
			threads.Go(func() {
				e := &history.Event{Kind: history.Store, Handle: each.number, Offset: 2*each.number - 2, Length: m.pass}
				m.call(e, func() error { return each.store(e.Offset, byte(e.Length), &patching) })
			})
		}
	}
	threads.Wait()
}

func (m *mapper) patch(lane int, value byte) error {
	for at := lane * laneGap; at < mappedBytes; at += lanes * laneGap {
		if err := again(func() error { _, err := unix.Pwrite(m.fd, []byte{value}, int64(at)); return err }); err != nil {
			return err
		}
	}
	return nil
}

// useMapping turns a SIGBUS into an error.
func useMapping(use func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = errors.New(history.BusError)
		}
	}()
	use()
	return nil
}

// store sets a lane once, and then again while repeat is set, for a moment at most.
func (m *mapper) store(lane int, value byte, repeat *atomic.Bool) error {
	return useMapping(func() {
		for end := time.Now().Add(pace / 2); ; {
			for at := lane * laneGap; at < mappedBytes; at += lanes * laneGap {
				m.memory[at] = value
			}
			if !repeat.Load() || time.Now().After(end) {
				return
			}
		}
	})
}

const unmapAndClose = "munmap and close"

func (m *mapping) confirm(chosen *mapper, how string) {
	m.call(&history.Event{Kind: history.Confirm, Handle: chosen.number, Name: how}, func() error {
		switch how {
		case "msync":
			return again(func() error { return unix.Msync(chosen.memory, unix.MS_SYNC) })
		case "fsync":
			return again(func() error { return unix.Fsync(chosen.fd) })
		}
		m.open = slices.DeleteFunc(m.open, func(other *mapper) bool { return other == chosen })
		if how == unmapAndClose {
			return errors.Join(unix.Munmap(chosen.memory), unix.Close(chosen.fd))
		}
		return errors.Join(unix.Close(chosen.fd), unix.Munmap(chosen.memory))
	})
}

// readWithin has another mount read the file, and reports whether that was done in time.
func (m *mapping) readWithin(ctx context.Context, limit time.Duration) bool {
	done, random, name := make(chan struct{}), forkRandom(m.random), fmt.Sprint("s", m.load.changes.Add(1))
	m.readers.Go(func() {
		defer close(done)
		other := m.otherMount(ctx, random)
		if other == nil {
			return
		}
		if other.snapshotArea(m.area, name) {
			other.readLanes(m.area, name, m.area.path(snapDir, name, mappedFile))
		}
		other.readLanes(m.area, "", m.area.path(mappedFile))
	})
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}

func (c *client) readLanes(a area, snapshot, name string) {
	e := &history.Event{Kind: history.Lanes, Area: a.name, Path: mappedFile, Name: snapshot}
	c.observe(e, func() error {
		data, err := c.readFile(name)
		if err != nil {
			return err
		}
		if len(data) != mappedBytes {
			return fmt.Errorf("%d bytes instead of %d", len(data), mappedBytes)
		}
		e.Least, e.Most = slices.Repeat([]int{255}, lanes+1), make([]int, lanes+1)
		for at, value := range data {
			lane := lanes
			if at%laneGap == 0 {
				lane = at / laneGap % lanes
			}
			e.Least[lane], e.Most[lane] = min(e.Least[lane], int(value)), max(e.Most[lane], int(value))
		}
		return nil
	})
}
