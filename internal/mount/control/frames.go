package control

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// maxRule is how much of an attribute is sent. It is enough to show that one is too long.
const maxRule = frames.MaxAttribute + 1

// FrameRule returns the frames.RangeAttribute or frames.IgnoreAttribute that a live directory has or inherits, or "".
func FrameRule(dir, attribute string) (string, error) {
	return FrameRuleIn(dir, client.Snapshot{}, attribute)
}

// FrameRuleIn is FrameRule for the check of one of the directory's snapshots.
func FrameRuleIn(dir string, snapshot client.Snapshot, attribute string) (string, error) {
	out, err := call(dir, message{Operation: opFrameRule, Name: []byte(attribute), From: snapshot.Sequence})
	return string(out.Chunk), err
}

// Survey is Subject.Survey, for whichever directory has the path.
func Survey(dir string, snapshot client.Snapshot, options frames.Options) (*frames.Report, error) {
	return Subject{Dir: dir}.Survey(snapshot, options)
}

// Survey finds the frame sequences of the subject's directory in a snapshot. Given the zero
// Snapshot it looks at the live tree, which it does not read at one instant.
func (s Subject) Survey(snapshot client.Snapshot, options frames.Options) (*frames.Report, error) {
	live, err := openAt(unix.AT_FDCWD, s.Dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	if err := checkIdentity(live, s.Ino); err != nil {
		return nil, err
	}
	tree := mountedTree{live: int(live.Fd()), dir: "."}
	if snapshot.Sequence == 0 {
		return frames.Survey(tree, options)
	}
	report, err := frames.Survey(tree.in(snapshot), options)
	if err != nil {
		return nil, err
	}
	// The frames were read by way of its name. If it still has that, it has had it all along.
	var now message
	err = exchange(tree.live, ".", message{Operation: opFind, Name: []byte(snapshot.Name)}, &now)
	if err == nil && now.Snapshot.Sequence != snapshot.Sequence {
		err = errors.New("another snapshot took its name during the check")
	}
	return report, err
}

// mountedTree is a frames.Tree in a mount.
type mountedTree struct {
	live       int    // A descriptor of the directory, since another may take its path during a long check.
	dir        string // The way from there to the live directory at which the tree starts,
	top        string // and into its snapshot.
	sequence   uint64
	forerunner uint64 // See client.Snapshot.
}

// List asks the mount since, unlike stat, that tells what is being written.
func (t mountedTree) List(dir, after string) (frames.Page, error) {
	var out message
	if err := exchange(t.live, t.top+dir, message{Operation: opEntries, Name: []byte(after), WithRemovals: true}, &out); err != nil {
		return frames.Page{}, err
	}
	return out.entries()
}

func (t mountedTree) Earlier(dir string, ino, parent uint64) (earlier []frames.Snapshot, _ error) {
	asked := t.dir
	if dir != "." {
		asked, t.dir = t.top+dir, dir
	}
	all, err := listSnapshots(t.live, asked, message{Operation: opListPast, From: parent, To: t.sequence})
	for _, s := range all {
		if t.sequence == 0 || s.Sequence < t.sequence {
			earlier = append(earlier, frames.Snapshot{Tree: t.in(s), Snapshot: s})
		}
	}
	if err == nil && dir != "." && len(earlier) > 0 && !t.isLiveAt(dir, ino) {
		return earlier, frames.ErrMoved
	}
	return earlier, err
}

func (t mountedTree) isLiveAt(dir string, ino uint64) bool {
	file, err := openAt(t.live, dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return false
	}
	defer file.Close()
	return checkIdentity(file, ino) == nil
}

func (t mountedTree) in(s client.Snapshot) mountedTree {
	return mountedTree{t.live, t.dir, t.dir + "/" + realm.SnapDir + "/" + s.EntryName() + "/", s.Sequence, s.Forerunner}
}

func (t mountedTree) KeptRange() (string, error) { return t.rule(opKeptRule, frames.RangeAttribute) }

func (t mountedTree) rule(op operation, name string) (string, error) {
	var out message
	err := exchange(t.live, t.dir, message{Operation: op, Name: []byte(name), From: t.sequence, To: t.forerunner}, &out)
	return string(out.Chunk), err
}

func (t mountedTree) Attribute(dir, name string) (string, error) {
	if dir == "." {
		return t.rule(opFrameRule, name)
	}
	file, err := openAt(t.live, t.top+dir, os.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return "", err
	}
	defer file.Close()
	value := make([]byte, maxRule)
	n, err := unix.Fgetxattr(int(file.Fd()), name, value)
	if errors.Is(err, syscall.ENODATA) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return string(value[:n]), nil
}

func (t mountedTree) Target(path string) (string, error) {
	target := make([]byte, unix.PathMax)
	for {
		n, err := unix.Readlinkat(t.live, t.top+path, target)
		if errors.Is(err, syscall.EINVAL) {
			return "", nil
		} else if !errors.Is(err, syscall.EINTR) {
			return string(target[:max(n, 0)]), err
		}
	}
}

func (t mountedTree) Probe(path string, offset uint64) error {
	dir, name := filepath.Split(t.top + path)
	return exchange(t.live, dir+".", message{Operation: opProbe, Name: []byte(name), From: offset}, new(message))
}

func (t mountedTree) Read(path string, use func(frames.File) error) error {
	file, err := openAt(t.live, t.top+path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var out message
	dir, name := filepath.Split(t.top + path)
	if err := exchange(t.live, dir+".", message{Operation: opGivenUp, Name: []byte(name)}, &out); err != nil {
		return err
	} else if out.GivenUp {
		return frames.ErrGivenUp
	}
	// Reading ahead would fetch pixels. The advice only saves time, so its failure does not matter.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	hole, err := file.Seek(0, unix.SEEK_HOLE)
	if err != nil && !errors.Is(err, syscall.ENXIO) { // That is the answer for a file that has just been emptied.
		return err
	}
	return use(frames.File{ReaderAt: file, Size: info.Size(), FirstHole: hole})
}
