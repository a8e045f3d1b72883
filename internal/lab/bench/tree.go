package bench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
)

const (
	frameSuffix = ".exr"
	tempSuffix  = ".tmp"
	// folderFiles is how many files a large tree puts in each directory.
	folderFiles = 500
)

// A shot is a directory that gets snapshots.
type shot struct {
	path    string
	folders []*folder // The first is the shot's own directory. Parents come before children.
}

// A folder is a directory of files.
type folder struct {
	shot   *shot
	number int    // Its index in the shot's folders.
	within string // The path from the shot.

	mu    sync.Mutex
	files []*file // All that it ever had. Only appended to.
	live  []*file // The frames that may be saved over, oldest first.
}

func (d *folder) path() string { return path.Join(d.shot.path, d.within) }

// add names a file that does not exist yet.
func (d *folder) add() *file {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := &file{folder: d, name: fmt.Sprintf("%06d%s", len(d.files), frameSuffix), history: []version{{absent: true}}}
	d.files = append(d.files, f)
	return f
}

func (d *folder) all() []*file {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.files
}

// admit makes f a live frame, and returns the oldest if that leaves over limit.
func (d *folder) admit(f *file, limit int) *file {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.live = append(d.live, f)
	if limit == 0 || len(d.live) <= limit {
		return nil
	}
	oldest := d.live[0]
	d.live = d.live[1:]
	return oldest
}

// claimFrame locks a live frame, favouring new ones, or returns nil if all are being changed.
func (d *folder) claimFrame(random *rand.Rand) *file {
	d.mu.Lock()
	defer d.mu.Unlock()
	return claim(d.live, random)
}

func claim(files []*file, random *rand.Rand) *file {
	first := len(files) - 1 - zipf(random, len(files))
	for i := range files {
		if f := files[(first-i+len(files))%len(files)]; f.changing.TryLock() {
			if !f.inDoubt() {
				return f
			}
			f.changing.Unlock()
		}
	}
	return nil
}

// zipf draws from [0, n), with 0 the most likely.
func zipf(random *rand.Rand, n int) int {
	if n <= 1 {
		return 0
	}
	return int(rand.NewZipf(random, 1.1, 1, uint64(n-1)).Uint64())
}

// checkListing compares a directory's entries with the files that it can have had in w.
func (d *folder) checkListing(entries []Entry, w window) error {
	listed := map[string]bool{}
	for _, entry := range entries {
		if strings.Contains(entry.Name, frameSuffix) {
			listed[entry.Name] = true
		}
	}
	for _, f := range d.all() {
		states := f.possible(w)
		if len(states) > 1 {
			delete(listed, f.name+tempSuffix)
		}
		if !slices.ContainsFunc(states, func(c content) bool { return c.absent != listed[f.name] }) {
			return fmt.Errorf("%w: %s is listed: %t", errWrong, f.name, listed[f.name])
		}
		delete(listed, f.name)
	}
	for name := range listed {
		return fmt.Errorf("%w: %s is listed, and should not exist", errWrong, name)
	}
	return nil
}

// newShot makes an empty shot whose folders form a binary tree.
func (r *run) newShot(name string, folders int) (*shot, error) {
	s := &shot{path: r.root + "/" + name}
	for i := range folders {
		d := &folder{shot: s, number: i}
		if i > 0 {
			d.within = path.Join(s.folders[(i-1)/2].within, fmt.Sprint("d", i))
		}
		if err := r.Clients[0].Mkdir(d.path()); err != nil {
			return nil, err
		}
		s.folders = append(s.folders, d)
	}
	return s, nil
}

// addFiles names count new files, spread over folders.
func addFiles(folders []*folder, count int) []*file {
	files := make([]*file, count)
	for i := range files {
		files[i] = folders[i%len(folders)].add()
	}
	return files
}

// fill saves count new files, untimed, spread over folders and clients.
func (r *run) fill(folders []*folder, count int, c Config) ([]*file, error) {
	files := addFiles(folders, count)
	return files, r.each(count, func(w *worker, i int) error { return w.save(c, files[i], wayNew, opUntimed) })
}

// newTree makes a shot that holds count files of the given size.
func (r *run) newTree(name string, count int, size int64) (*shot, []*file, error) {
	s, err := r.newShot(name, 1+count/folderFiles)
	if err != nil {
		return nil, nil, err
	}
	c := r.config
	c.Size, c.MaxSize = size, 0
	files, err := r.fill(s.folders, count, c)
	return s, files, err
}

// build makes the shots, frames, held files and assets that the load works on.
func (r *run) build() error {
	c := r.config
	var folders []*folder
	for i := range c.Shots {
		s, err := r.newShot(fmt.Sprint("shot", i), 1)
		if err != nil {
			return err
		}
		r.shots, folders = append(r.shots, s), append(folders, s.folders[0])
	}
	files, err := r.fill(folders, c.Shots*c.Frames+c.Held, c)
	if err != nil {
		return err
	}
	for _, f := range files[c.Held:] {
		f.folder.admit(f, 0)
	}
	for i, f := range files[:c.Held] {
		f.holder = i / c.Shots % r.savers
		if f.handle, err = r.Clients[f.holder].Open(f.path(), os.O_WRONLY); err != nil {
			return err
		}
		r.held = append(r.held, f)
	}
	_, r.assets, err = r.newTree("assets", c.Assets, cmp.Or(c.AssetSize, c.Size))
	return err
}

// removeTree deletes dir and all beneath it, with up to width calls at once.
func removeTree(client FS, dir string, width int) error {
	entries, err := client.List(dir)
	if err != nil {
		return err
	}
	var files []string
	for _, entry := range entries {
		if !entry.IsDir {
			files = append(files, dir+"/"+entry.Name)
		} else if err := removeTree(client, dir+"/"+entry.Name, width); err != nil {
			return err
		}
	}
	if err := parallel(len(files), width, func(_, i int) error { return client.Unlink(files[i]) }); err != nil {
		return err
	}
	return client.Rmdir(dir)
}
