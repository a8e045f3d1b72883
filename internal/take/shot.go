package take

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

const (
	// Declarations is the directory of a shot that has them.
	Declarations = frames.TakesDir
	// maxDeclaration bounds what is read of one.
	maxDeclaration = 4 << 20
	// maxText bounds what is read of any file in Declarations.
	maxText = 256 << 20
)

// ErrNoTake means that a shot has none of some name.
var ErrNoTake = errors.New("the shot has no such take")

var errUnsound = errors.New("not a sound declaration of a take")

// isUnreadable reports whether an error of Takes is about the declarations themselves, or about the caller's rights.
func isUnreadable(err error) bool {
	return errors.Is(err, errUnsound) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ELOOP)
}

// Shot is an open directory that may have takes, live or in a snapshot. It stays the same one if another takes its path.
type Shot struct {
	Reader
	path  string // Absolute, and without symbolic links.
	dir   *os.File
	found Takes // The latest result of Find.
}

// Open returns a Shot that must be closed.
func Open(dir string) (*Shot, error) {
	if dir == "" {
		return nil, errors.New("the shot's path is empty")
	}
	resolved, err := workdir.Resolve(dir)
	if err != nil {
		return nil, err
	}
	opened, err := control.OpenDir(unix.AT_FDCWD, resolved)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", dir, err)
	}
	return newShot(resolved, opened), nil
}

func newShot(path string, dir *os.File) *Shot {
	s := &Shot{path: path, dir: dir}
	s.Reader = NewReader(path, mounted{s, &texts{}})
	return s
}

// In returns the shot as one of the snapshots that hold it has it.
func (s *Shot) In(snapshot client.Snapshot) (*Shot, error) {
	way := realm.SnapDir + "/" + snapshot.EntryName()
	dir, err := s.open(way, unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	return newShot(s.path+"/"+way, dir), nil
}

// Close follows the last use.
func (s *Shot) Close() { s.dir.Close() }

// self is a path that leads to the shot for as long as it is open.
func (s *Shot) self() string { return pathTo(s.dir) }

// open follows no symbolic link and enters no other mount, since the shot's snapshots would not hold what lies there.
func (s *Shot) open(way string, flags int) (*os.File, error) {
	file, err := openBelow(s.dir, way, flags)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: s.path + "/" + way, Err: err}
	}
	return file, nil
}

func openBelow(dir *os.File, way string, flags int) (*os.File, error) {
	how := &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
	if flags&unix.O_CREAT != 0 {
		how.Mode = 0o644
	}
	for {
		fd, err := unix.Openat2(int(dir.Fd()), way, how)
		if err == nil {
			return os.NewFile(uintptr(fd), way), nil
		} else if !errors.Is(err, syscall.EINTR) {
			return nil, err
		}
	}
}

// isAbsent reports whether an error of open says that the shot has nothing at that path.
func isAbsent(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, syscall.EXDEV}, func(e error) bool { return errors.Is(err, e) })
}

// Takes are all those of a shot, oldest first.
type Takes []*Take

// Takes fails if any declaration cannot be read, since that may be the newest.
func (s Reader) Takes() (Takes, error) { return s.takesIn("") }

// takesIn is Takes for a shot that has some way to it, which ends in a slash.
func (s Reader) takesIn(home string) (Takes, error) {
	names, err := s.source.Names(home + Declarations)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, ".") })
	all, failures := make(Takes, len(names)), make([]error, len(names))
	_ = each(context.Background(), len(names), func(i int) error { // The first name's failure is the one to report.
		all[i], failures[i] = s.read(home, names[i])
		return nil
	})
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return nil, fmt.Errorf("%q is %w: %w", path.Join(s.name, home, Declarations, names[i]), errUnsound, failures[i])
	}
	slices.SortFunc(all, compareAge)
	for i, t := range all {
		t.fixed = all[:i].withID(t.Fixes)
	}
	return all, nil
}

func (s Reader) read(home, name string) (*Take, error) {
	t := &Take{home: home}
	if err := s.source.ReadFile(home+Declarations+"/"+name, t.decode); err != nil {
		return nil, err
	} else if t.Name != name {
		return nil, fmt.Errorf("it is that of %q, under another name", t.Name)
	}
	return t, t.check()
}

func (t *Take) decode(file io.Reader) error {
	return json.NewDecoder(io.LimitReader(file, maxDeclaration)).Decode(t)
}

// write stores a declaration in one step, with the flags of renameat2. It calls record once nothing but a fault or a race can
// keep it from that, and changes nothing if record fails.
func (s *Shot) write(t *Take, flags uint, record func() error) error {
	text, err := json.MarshalIndent(t, "", "  ")
	if err != nil {
		return err
	}
	dir, err := s.open(Declarations, unix.O_DIRECTORY|unix.O_PATH)
	if err != nil {
		return err
	}
	defer dir.Close()
	temporary, fd := ".new-"+rand.Text(), int(dir.Fd())
	file, err := openBelow(dir, temporary, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return &fs.PathError{Op: "write in", Path: s.path + "/" + Declarations, Err: err}
	}
	_, err = file.Write(append(text, '\n'))
	if err = errors.Join(err, file.Chmod(0o644), file.Close()); err == nil && flags&unix.RENAME_NOREPLACE == 0 { // Its tasks run as other users, whatever the umask.
		err = checkSticky(fd, t.Name)
	}
	if err == nil {
		err = record()
	}
	if err == nil {
		err = unix.Renameat2(fd, temporary, fd, t.Name, flags)
	}
	if err != nil {
		_ = unix.Unlinkat(fd, temporary, 0) // The first error is the one to report.
	}
	return err
}

// checkSticky fails if a directory's sticky bit keeps the caller from replacing a file.
func checkSticky(dir int, name string) error {
	var above, file unix.Stat_t
	if err := errors.Join(unix.Fstat(dir, &above), unix.Fstatat(dir, name, &file, unix.AT_SYMLINK_NOFOLLOW)); err != nil {
		return err
	} else if above.Mode&unix.S_ISVTX != 0 && !slices.Contains([]uint32{0, above.Uid, file.Uid}, uint32(os.Geteuid())) {
		return syscall.EPERM
	}
	return nil
}

// Find also returns all the shot's takes.
func (s *Shot) Find(name string) (*Take, Takes, error) {
	all, err := s.Takes()
	s.found = all
	if t := all.Named(name); t != nil || err != nil {
		return t, all, err
	}
	return nil, nil, ErrNoTake
}

func (all Takes) find(test func(*Take) bool) *Take {
	if i := slices.IndexFunc(all, test); i >= 0 {
		return all[i]
	}
	return nil
}

// Named returns nil if none has the name.
func (all Takes) Named(name string) *Take {
	return all.find(func(t *Take) bool { return t.Name == name })
}

func (all Takes) withID(id uint64) *Take { return all.find(func(t *Take) bool { return t.ID == id }) }

// checkCurrent fails if a take has been cancelled, or if a later one has declared any of some of its files.
func (all Takes) checkCurrent(parts []part) error {
	for _, p := range parts {
		if p.take.Cancelled {
			return fmt.Errorf("take %q has been cancelled", p.take.Name)
		}
		for _, later := range all[slices.Index(all, p.take)+1:] {
			if shared, _ := p.splitBy(later); !later.Cancelled && len(shared) > 0 {
				return fmt.Errorf("take %q has replaced take %q for %s", later.Name, p.take.Name, p.path(shared[0]))
			}
		}
	}
	return nil
}
