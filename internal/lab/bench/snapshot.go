package bench

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
)

type snapshot struct {
	shot *shot
	path string
	window
}

// A shelf holds live snapshots, oldest first.
type shelf struct {
	mu        sync.Mutex
	snapshots []*snapshot
}

func (s *shelf) put(made *snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.snapshots = append(s.snapshots, made)
}

// takeOver removes and returns all but the newest keep.
func (s *shelf) takeOver(keep int) []*snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := max(len(s.snapshots)-keep, 0)
	taken := s.snapshots[:n:n]
	s.snapshots = s.snapshots[n:]
	return taken
}

func (w *worker) takeSnapshot(of *shot, onto *shelf, name string) (*snapshot, error) {
	s := &snapshot{shot: of, path: fmt.Sprintf("%s/.snap/s%d", of.path, w.clock.now())}
	err := w.timed(name, 0, func() error {
		s.from = w.clock.now()
		err := w.own().Mkdir(s.path)
		s.to = w.clock.now()
		return err
	})
	if err == nil && onto != nil {
		onto.put(s)
	}
	return s, err
}

func (w *worker) deleteSnapshot(s *snapshot, name string) error {
	return w.timed(name, 0, func() error { return w.own().Rmdir(s.path) })
}

// supervise makes a snapshot and has another client review it at once. Any that
// retention then drops is reviewed again first, since the frames that were
// saved over in the meantime are the ones that could have changed in it (P3).
func (w *worker) supervise(c Config, of *shot) error {
	s, err := w.takeSnapshot(of, nil, opSnapshot)
	if err != nil {
		return err
	}
	err = w.review(s, opSnapshotList, opSnapshotRead)
	w.retained.put(s)
	for _, old := range w.retained.takeOver(c.Retain) {
		err = errors.Join(err, w.review(old, opUntimed, opUntimed), w.deleteSnapshot(old, opSnapshotDelete))
	}
	return err
}

// review lists one directory of a snapshot, and reads the frames there that were
// changed closest to the request, before or after: the likeliest to be misplaced.
func (w *worker) review(s *snapshot, listName, readName string) error {
	client, d := w.other(), s.shot.folders[w.random.IntN(len(s.shot.folders))]
	dir := path.Join(s.path, d.within)
	var entries []Entry
	err := w.timed(listName, 0, func() (err error) {
		entries, err = client.List(dir)
		return err
	})
	if err != nil {
		return err
	}
	w.recorder.checked.Add(1)
	if err := d.checkListing(entries, s.window); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	distance := map[*file]tick{}
	var frames []*file
	for _, f := range d.all() {
		if !f.possible(s.window)[0].absent {
			frames, distance[f] = append(frames, f), f.nearestChange(s.to)
		}
	}
	slices.SortFunc(frames, func(a, b *file) int { return int(distance[a] - distance[b]) })
	for _, f := range frames[:min(len(frames), w.config.Review)] {
		err = errors.Join(err, w.read(client, f, s, readName))
	}
	return err
}

func (f *file) nearestChange(to tick) tick {
	f.mu.Lock()
	defer f.mu.Unlock()
	nearest := never
	for _, v := range f.history {
		nearest = min(nearest, max(v.begun-to, to-v.begun))
	}
	return nearest
}
