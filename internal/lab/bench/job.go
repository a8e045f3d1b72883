package bench

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
)

const (
	texturesPerAsset = 10
	tasksPerShot     = 20
	rendersDir       = "renders"
)

// Job is what the tasks of a render job read. Each task looks for libraries along a search
// path, reads textures, lists frames and saves one frame. A file's contents follow from its
// path, so any process can check them.
//
//	DIR/software/packageK/lib/libraryN.so           library N is in package N modulo SearchPath
//	DIR/assets/props/assetK/v003/textures/1k/N.tx   ten to an asset
//	DIR/plates/N.exr                                the frames that are listed
//	DIR/renders/shotK/N.exr                         the frames that are saved, twenty to a shot
//	DIR/catalog/setK/N.usd                          empty files, a thousand to a set, of which a task opens 260
type Job struct {
	Libraries  int   `json:"libraries"`
	SearchPath int   `json:"search_path"` // How many directories it has.
	Textures   int   `json:"textures"`
	Plates     int   `json:"plates"`
	Catalog    int   `json:"catalog,omitempty"`
	FileSize   int64 `json:"file_size_bytes"` // Of every file outside the catalog.
}

// UsualJob has 870 misses on the search path. Recorded figures depend on every value here.
func UsualJob() Job {
	return Job{Libraries: 60, SearchPath: 30, Textures: 200, Plates: 200, FileSize: 16 << 10}
}

// Validate returns why the job makes no sense, or nil.
func (j Job) Validate() error {
	if min(j.Libraries, j.Textures, j.Plates, j.Catalog) < 0 || j.SearchPath < 1 || j.FileSize < 1 || j.FileSize > gib {
		return errors.New("a task needs counts that are not negative, a --search-path of at least 1, and a --task-size of 1 byte to 1GiB")
	}
	return nil
}

func libraryDir(dir string, k int) string { return fmt.Sprintf("%s/software/package%d/lib", dir, k) }
func libraryAt(dir string, k, n int) string {
	return fmt.Sprintf("%s/library%d.so", libraryDir(dir, k), n)
}

func textureAt(dir string, n int) string {
	return fmt.Sprintf("%s/assets/props/asset%d/v003/textures/1k/%d.tx", dir, n/texturesPerAsset, n)
}

func frameName(n int) string { return fmt.Sprintf("%06d%s", n, frameSuffix) }

func renderAt(dir string, task int) string {
	return fmt.Sprintf("%s/%s/shot%d/%s", dir, rendersDir, task/tasksPerShot, frameName(task))
}

func contentOf(name string, size int64) content {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return content{version: version{size: int(size), key: hash.Sum64()}}
}

// Publish makes the job in a new directory, with shots for the frames of so many tasks.
func (j Job) Publish(client FS, dir string, tasks int) error {
	var files []string
	for n := range j.Libraries {
		files = append(files, libraryAt(dir, n%j.SearchPath, n))
	}
	for n := range j.Textures {
		files = append(files, textureAt(dir, n))
	}
	for n := range j.Plates {
		files = append(files, path.Join(dir, "plates", frameName(n)))
	}
	dirs := []string{path.Join(dir, "plates")}
	for k := range j.SearchPath {
		dirs = append(dirs, libraryDir(dir, k))
	}
	for task := 0; task < tasks; task += tasksPerShot {
		dirs = append(dirs, path.Dir(renderAt(dir, task)))
	}
	for _, name := range files {
		dirs = append(dirs, path.Dir(name))
	}
	if err := makeAll(client, dir, slices.Concat(dirs, j.catalogDirs(dir))); err != nil {
		return err
	}
	if err := j.publishCatalog(client, dir); err != nil {
		return err
	}
	return parallel(len(files), setupWidth, func(_, i int) error { return j.save(client, files[i], false) })
}

// makeAll makes a new directory, and others at any depth below it.
func makeAll(client FS, top string, dirs []string) error {
	all := []string{top}
	for _, dir := range dirs {
		for ; dir != top; dir = path.Dir(dir) {
			all = append(all, dir)
		}
	}
	slices.Sort(all)
	for _, dir := range slices.Compact(all) {
		if err := client.Mkdir(dir); err != nil {
			return err
		}
	}
	return nil
}

func (j Job) save(client FS, name string, fsync bool) error {
	data := make([]byte, j.FileSize)
	generate(data, contentOf(name, j.FileSize).key, 0)
	return inChunks(mib, fsync).create(client, name, data)
}

// RunTask does one task of the job in a directory, and stops at the first wrong answer.
func (j Job) RunTask(client FS, dir string, task int, fsync bool) error {
	if err := j.readInputs(client, dir); err != nil {
		return err
	}
	return j.save(client, renderAt(dir, task), fsync)
}

func (j Job) readInputs(client FS, dir string) error {
	buffer := j.newBuffer()
	for n := range j.Libraries {
		for k := range n%j.SearchPath + 1 {
			if err := j.read(client, libraryAt(dir, k, n), k == n%j.SearchPath, buffer); err != nil {
				return err
			}
		}
	}
	for n := range j.Textures {
		if err := j.read(client, textureAt(dir, n), true, buffer); err != nil {
			return err
		}
	}
	if err := j.browseCatalog(client, dir); err != nil {
		return err
	}
	return j.listPlates(client, path.Join(dir, "plates"))
}

// CheckFrame reads the frame that a task has saved.
func (j Job) CheckFrame(client FS, dir string, task int) error {
	return j.read(client, renderAt(dir, task), true, j.newBuffer())
}

// answers returns how many answers a task checks.
func (j Job) answers() int {
	count := j.Textures + 1 + min(j.Catalog, browsedFiles)
	for n := range j.Libraries {
		count += n%j.SearchPath + 1
	}
	return count
}

// newBuffer has room for one more byte, to notice a file that is too long.
func (j Job) newBuffer() []byte { return make([]byte, j.FileSize+1) }

func (j Job) read(client FS, name string, exists bool, buffer []byte) error {
	size := 0
	source, err := client.Open(name, os.O_RDONLY)
	found := err == nil
	if found {
		if size, err = source.ReadAt(buffer, 0); errors.Is(err, io.EOF) {
			err = nil
		}
		err = errors.Join(err, source.Close())
	}
	if err != nil && (found || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	want := contentOf(name, j.FileSize)
	want.absent = !exists
	if err := judge([]content{want}, buffer[:size], found); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (j Job) listPlates(client FS, dir string) error {
	entries, err := client.List(dir)
	if err != nil {
		return err
	}
	listed := map[Entry]bool{}
	for _, entry := range entries {
		listed[entry] = true
	}
	for n := range j.Plates {
		if !listed[Entry{Name: frameName(n)}] {
			return fmt.Errorf("%s: %w: %s is not listed", dir, errWrong, frameName(n))
		}
	}
	if len(entries) != j.Plates {
		return fmt.Errorf("%s: %w: %d names are listed, want %d", dir, errWrong, len(entries), j.Plates)
	}
	return nil
}
