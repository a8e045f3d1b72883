package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestRecoveries puts some of one to three crews back on old disks, each from a moment of
// its own, while clients work across shards. It checks that afterwards
//   - a file has its own bytes or none, and all names and link counts agree;
//   - what was confirmed before the oldest disk, and never removed, is still there;
//   - a snapshot shows what it always did, or is gone, or is renamed and has only files that it had;
//   - clients that lived through it see what a new one sees;
//   - everything can be removed, and that frees all of the space.
func TestRecoveries(t *testing.T) { testRecoveries(t, 3, Options{}) }

// TestCodedRecoveries is TestRecoveries with all data being coded after a second.
func TestCodedRecoveries(t *testing.T) {
	testRecoveries(t, 1, Options{Stores: 6, CodeAfter: time.Second})
}

func testRecoveries(t *testing.T, seeds uint64, options Options) {
	forSeeds(t, seeds, func(t *trial) error {
		ctx, cancel := context.WithTimeout(t.t.Context(), 20*time.Minute)
		defer cancel()
		random := t.stream()
		crews := 1 + int(t.seed%3)
		options.Metas, options.Shards = 3*crews, 4
		t.boot(options)
		s := &studio{trial: t, dirs: []string{"/"}, removed: map[string]bool{}, shown: map[uint64]map[string]string{}}
		for i := range 3 {
			s.clients = append(s.clients, t.Connect(fmt.Sprint("render", i)))
		}
		for range 2 {
			if err := s.loseMetadata(ctx, random, crews); err != nil {
				return err
			}
			if err := s.check(ctx); err != nil {
				return err
			}
		}
		return s.clear(ctx)
	})
}

// studio works on a tree in which each file is written once, with its own name. A name is
// never used twice, and further links add "+" and a number to it.
type studio struct {
	*trial
	clients []*client.Client
	gaveUp  sync.Map // Has each client with a save that the latest load has given up.

	// Guarded by trial.mu. The paths are guesses, which a rename or a recovery may outdate.
	dirs, files []string
	made        int
	confirmed   []string // The files that must survive, unless they are removed.
	removed     map[string]bool
	shown       map[uint64]map[string]string // By snapshot, what it showed first.
}

func (s *studio) loseMetadata(ctx context.Context, random *rand.Rand, crews int) error {
	s.gaveUp.Clear()
	working, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, c := range s.clients {
		random := s.stream()
		workers.Go(func() {
			for wire.Sleep(working, time.Duration(random.Int64N(int64(40*time.Millisecond)))) == nil {
				limited, cancel := context.WithTimeout(working, 5*time.Second)
				if s.work(limited, c, random) == nil {
					s.count("operations", 1)
				}
				cancel()
			}
		})
	}
	time.Sleep(time.Second)
	s.mu.Lock()
	safe := len(s.confirmed)
	s.mu.Unlock()
	var backups []*backup
	for _, crew := range random.Perm(crews)[:1+random.IntN(crews)] {
		backups = append(backups, s.backUp(crew))
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
	}
	for _, saved := range backups {
		s.note("putting back the crew of %s", saved.crew[0].Name)
		if err := saved.restore(ctx); err != nil {
			return err
		}
		s.count("forced recoveries", 1)
	}
	// A meta may fail while the recovery is under way.
	time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
	victim := s.Metas[random.IntN(len(s.Metas))]
	victim.Kill()
	victim.Start()
	time.Sleep(time.Second)
	stop()
	workers.Wait()
	s.confirmed = s.confirmed[:safe]
	recovery, err := s.awaitRecovery(ctx)
	if err != nil {
		return err
	}
	s.count("names removed", int(recovery.RemovedNames))
	s.count("inodes found", int(recovery.FoundInodes))
	s.count("snapshots deleted", int(recovery.DeletedSnapshots))
	s.count("remains", int(recovery.Remains))
	s.count("restores stopped", int(recovery.StoppedRestores))
	return errors.Join(s.acceptAndKeepRemains(ctx), Await(ctx, s.NoRestores), s.hearOfLosses(ctx))
}

// hearOfLosses follows a recovery, which drops the writes of a save that was given up. Only such a client may report a loss, and only once.
func (s *studio) hearOfLosses(ctx context.Context) error {
	for _, c := range s.clients {
		err := c.Sync(ctx)
		if _, gaveUp := s.gaveUp.Load(c); gaveUp && errors.Is(err, syscall.EIO) {
			err = c.Sync(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func fileID(p string) string { return strings.Split(path.Base(p), "+")[0] }

// work does one random thing. Any error is fair, since its paths are guesses.
func (s *studio) work(ctx context.Context, c *client.Client, random *rand.Rand) (err error) {
	fs, kind := c.FS(), random.IntN(20)
	s.mu.Lock()
	s.made++
	number, dir, other, file := s.made, s.dirs[random.IntN(len(s.dirs))], s.dirs[random.IntN(len(s.dirs))], "/none"
	if len(s.files) > 0 {
		file = s.files[random.IntN(len(s.files))]
	}
	s.removed[fileID(file)] = s.removed[fileID(file)] || kind == 0
	s.mu.Unlock()
	newDir, newLink := path.Join(dir, fmt.Sprint("d", number)), path.Join(dir, fmt.Sprint(fileID(file), "+", number))
	add := func(list *[]string, name string, err error) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if err == nil {
			*list = append(*list, name)
		}
		return err
	}
	switch kind {
	case 0:
		return fs.Unlink(ctx, file)
	case 1:
		return fs.Rmdir(ctx, dir)
	case 2, 3, 4:
		return add(&s.dirs, newDir, fs.Mkdir(ctx, newDir, 0o755))
	case 5:
		return add(&s.dirs, newDir, fs.Rename(ctx, other, newDir, 0))
	case 6, 7, 8, 9:
		return add(&s.files, newLink, fs.Rename(ctx, file, newLink, 0))
	case 10, 11:
		return add(&s.files, newLink, fs.Link(ctx, file, newLink))
	case 12:
		return s.snapshot(ctx, c, dir, fmt.Sprint("s", number), other != "/" && dir != "/" && random.IntN(2) == 0)
	}
	name := fmt.Sprint("f", number)
	file = path.Join(dir, name)
	if err = fs.WriteFile(ctx, file, []byte(name)); err != nil && ctx.Err() != nil {
		s.gaveUp.Store(c, true)
	}
	return add(&s.confirmed, name, add(&s.files, file, err))
}

func (s *studio) snapshot(ctx context.Context, c *client.Client, dir, name string, clone bool) error {
	ref, err := c.FS().Resolve(ctx, dir)
	if err != nil {
		return err
	}
	snapshot, err := c.CreateSnapshot(ctx, ref, name, client.SnapshotOptions{})
	if err != nil {
		return err
	}
	seen := &walked{}
	if err := seen.walk(ctx, c, client.Node{Snapshot: snapshot.Sequence, Ino: ref.Ino}, "/"); err != nil {
		return err
	}
	s.mu.Lock()
	s.shown[snapshot.Sequence] = seen.contents
	s.mu.Unlock()
	if !clone {
		return nil
	}
	return c.Clone(ctx, client.Place{Dir: ref}, snapshot, client.Place{Dir: client.Root, Name: "clone-" + name}, client.RestoreOptions{})
}

// walked is what a client sees of a tree.
type walked struct {
	contents map[string]string // By path.
	unnamed  map[uint64]int    // By inode, its links less the names that were found.
	dirs     []client.Node
}

const aDirectory, unreadable = "a directory", "unreadable"

func (s *walked) walk(ctx context.Context, c *client.Client, dir client.Node, at string) error {
	if s.contents == nil {
		s.contents, s.unnamed = map[string]string{}, map[uint64]int{}
	}
	s.contents[at], s.dirs = aDirectory, append(s.dirs, dir)
	page, err := c.List(ctx, dir, "", 0, true)
	if err != nil || page.More {
		return fmt.Errorf("listing all of %s: %w", at, errors.Join(err, syscall.EIO))
	}
	for _, entry := range page.Entries {
		below := path.Join(at, entry.Name)
		switch {
		case entry.Attr == nil:
			err = fmt.Errorf("%s has no inode", below)
		case entry.Node.IsDir():
			err = s.walk(ctx, c, entry.Node, below)
		default:
			if _, seen := s.unnamed[entry.Node.Ino]; !seen {
				s.unnamed[entry.Node.Ino] = int(entry.Attr.Links)
			}
			s.unnamed[entry.Node.Ino]--
			s.contents[below], err = readNode(ctx, c, entry.Node)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readNode(ctx context.Context, c *client.Client, node client.Node) (string, error) {
	file, err := c.OpenNode(ctx, node, client.OpenOptions{})
	if err != nil {
		return "", err
	}
	data := make([]byte, 64)
	n, err := file.ReadAt(ctx, data, 0)
	if errors.Is(err, syscall.EIO) && ctx.Err() == nil {
		return unreadable, file.Close(ctx)
	}
	return string(data[:n]), errors.Join(err, file.Close(ctx))
}

func (s *studio) check(ctx context.Context) error {
	newcomer, truth := s.Connect("newcomer"), &walked{}
	if err := truth.walk(ctx, newcomer, client.Root, "/"); err != nil {
		return err
	}
	if err := errors.Join(s.checkFiles(truth), s.checkSnapshots(ctx, newcomer, truth)); err != nil {
		return err
	}
	for _, survivor := range s.clients {
		seen := &walked{}
		if err := seen.walk(ctx, survivor, client.Root, "/"); err != nil || !maps.Equal(seen.contents, truth.contents) {
			return errors.Join(err, fmt.Errorf("a client that lived through the recovery sees %v, not %v", seen.contents, truth.contents))
		}
	}
	s.dirs = slices.DeleteFunc(slices.Sorted(maps.Keys(truth.contents)), func(p string) bool { return truth.contents[p] != aDirectory })
	return newcomer.Close(ctx)
}

func (s *studio) checkFiles(seen *walked) error {
	present := map[string]bool{}
	for p, contents := range seen.contents {
		present[contents] = true
		// A file that got a name from the recovery may have lost its own.
		own := contents == fileID(p) || strings.HasPrefix(path.Base(p), "lost+found")
		if !own && contents != aDirectory && contents != "" && (contents != unreadable || !s.removed[fileID(p)]) {
			return fmt.Errorf("%s is %q", p, contents)
		}
	}
	for ino, links := range seen.unnamed {
		if links != 0 {
			return fmt.Errorf("inode %d has %d links more than names", ino, links)
		}
	}
	for _, name := range s.confirmed {
		if !present[name] && !s.removed[name] {
			return fmt.Errorf("%s is lost, though every disk that was put back had it", name)
		}
	}
	s.count("files checked", len(seen.unnamed))
	return nil
}

func (s *studio) checkSnapshots(ctx context.Context, c *client.Client, live *walked) error {
	return eachSnapshot(ctx, c, live, func(dir client.Node, snapshot client.Snapshot) error {
		if isRemains(snapshot.Name) {
			return s.checkRemains(ctx, c, client.Node{Snapshot: snapshot.Sequence, Ino: dir.Ino})
		}
		seen := &walked{}
		if err := seen.walk(ctx, c, client.Node{Snapshot: snapshot.Sequence, Ino: dir.Ino}, "/"); err != nil {
			return fmt.Errorf("snapshot %s: %w", snapshot.Name, err)
		}
		if first := s.shown[snapshot.Sequence]; first != nil && !maps.Equal(first, seen.contents) {
			return fmt.Errorf("P3: snapshot %s showed %v, and now %v", snapshot.Name, first, seen.contents)
		}
		s.count("snapshots checked", 1)
		return nil
	})
}

// checkRemains follows the paths that the snapshot had. Each must give what it did, or fail, and none may pass for absent.
func (s *studio) checkRemains(ctx context.Context, c *client.Client, top client.Node) error {
	for p, want := range s.shown[top.Snapshot] {
		node, got, err := top, "", error(nil)
		for name := range strings.FieldsFuncSeq(p, func(r rune) bool { return r == '/' }) {
			var attr client.Attr
			if attr, err = c.Lookup(ctx, client.Place{Dir: node, Name: name}); err != nil {
				break
			}
			node = attr.Node
		}
		if err == nil && want == aDirectory {
			got, err = aDirectory, s.checkRemainingNames(ctx, c, node, p)
		} else if err == nil {
			got, err = readNode(ctx, c, node)
		}
		switch {
		case err == nil && got == want:
			s.count("paths read from remains", 1)
		case !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ESTALE) && got != unreadable:
			return errors.Join(err, fmt.Errorf("P3: %s in snapshot %d was %q, and now is %q", p, top.Snapshot, want, got))
		}
	}
	return nil
}

// checkRemainingNames demands that a listing has no name that the snapshot lacked, and ends well only if it is exact.
func (s *studio) checkRemainingNames(ctx context.Context, c *client.Client, dir client.Node, at string) error {
	left := maps.Clone(s.shown[dir.Snapshot])
	maps.DeleteFunc(left, func(p, _ string) bool { return p == at || path.Dir(p) != at })
	for after, more := "", true; more; {
		page, err := c.List(ctx, dir, after, 0, false)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			p := path.Join(at, entry.Name)
			if _, ok := left[p]; !ok {
				return fmt.Errorf("it lists %s", p)
			}
			delete(left, p)
			after = entry.Name
		}
		more = page.More
	}
	if len(left) > 0 {
		return fmt.Errorf("its listing ends without %v", left)
	}
	return nil
}

func eachSnapshot(ctx context.Context, c *client.Client, live *walked, do func(client.Node, client.Snapshot) error) error {
	for _, dir := range live.dirs {
		snapshots, err := c.Snapshots(ctx, dir)
		for _, snapshot := range snapshots {
			if err == nil && snapshot.Dir == dir.Ino {
				err = do(dir, snapshot)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *studio) clear(ctx context.Context) error {
	if err := s.removeAll(ctx); err != nil {
		return err
	}
	return s.awaitTidy(ctx, 3*time.Minute)
}

func (s *studio) removeAll(ctx context.Context) error {
	c, live := s.clients[0], &walked{}
	if err := live.walk(ctx, c, client.Root, "/"); err != nil {
		return err
	}
	err := eachSnapshot(ctx, c, live, func(dir client.Node, snapshot client.Snapshot) error {
		return c.DeleteSnapshot(ctx, dir, snapshot.Name)
	})
	for _, p := range slices.Sorted(maps.Keys(live.contents)) {
		if err == nil && p != "/" && path.Dir(p) == "/" {
			err = c.FS().RemoveAll(ctx, p)
		}
	}
	return err
}
