package take

import (
	"bytes"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Source is all that a verdict needs of a shot, live or in a snapshot. The commands have it from a mount, and the
// console from the servers. Paths start at the shot, and follow no symbolic link. Its methods are called concurrently.
type Source interface {
	// Names lists a directory.
	Names(dir string) ([]string, error)
	// ReadFile opens a declaration for the duration of a call to use. It is no older than the latest result of Names.
	ReadFile(path string, use func(io.Reader) error) error
	// Files is control.Files.
	Files(dir string, names []string) ([]control.File, error)
	// HasLosses is control.HasLosses.
	HasLosses(shards []realm.Shard) (bool, error)
	// Tree is used only for its Read and Probe.
	Tree() frames.Tree
}

// Reader judges a shot's takes, and changes nothing.
type Reader struct {
	name   string
	source Source
}

// NewReader takes the shot's name for its errors.
func NewReader(name string, source Source) Reader { return Reader{name, source} }

// mounted is the Source of a Shot.
type mounted struct {
	shot  *Shot
	texts *texts
}

func (m mounted) Names(dir string) (names []string, err error) {
	err = m.shot.inDir(dir, func(opened *os.File) error {
		files, err := control.AllFiles(opened)
		for _, file := range files {
			names = append(names, file.Name)
		}
		m.texts.list(dir, files)
		return err
	})
	return names, err
}

func (m mounted) ReadFile(path string, use func(io.Reader) error) error {
	text, err := m.texts.read(path, func() (*os.File, error) { return m.shot.open(path, unix.O_NONBLOCK) })
	if err != nil {
		return err
	}
	return use(bytes.NewReader(text))
}

func (m mounted) Files(dir string, names []string) (found []control.File, err error) {
	err = m.shot.inDir(dir, func(opened *os.File) error {
		found, err = control.Files(opened, names)
		return err
	})
	return found, err
}

func (m mounted) HasLosses(shards []realm.Shard) (has bool, err error) {
	err = m.shot.inDir(".", func(opened *os.File) error {
		has, err = control.HasLosses(opened, shards)
		return err
	})
	return has, err
}

func (m mounted) Tree() frames.Tree { return control.TreeAt(m.shot.dir) }
