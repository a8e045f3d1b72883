package pin

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin/listener"
	"github.com/realmfs/realmfs/internal/pin/namespace"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
)

var errTooMany = errors.New("this user, machine or credential has pinned too many different states: " +
	"pin fewer and larger directories, keep outputs out of them, or give the whole job one snapshot, as DIR@SNAPSHOT")

type kind int

const (
	unnamed kind = iota // The top of a mount, if the user has not named it. It shows only the ways to the items below.
	pinned
	live
	link       // A symbolic link on the way to a named directory.
	otherMount // It is mounted below the top, and stays as it is.
)

// item is something that the command finds at a path.
type item struct {
	kind       kind
	path       string
	detail     string   // A snapshot's name, or a link's target.
	sequence   uint64   // See Tree.
	dir        *os.File // Of one that is pinned or live.
	pinned     string   // The source of one that is pinned,
	pinFailure error    // or why it has none.
	source     string   // What is bound at its path.
	inner      []*item  // Those for which this is the nearest item above.
	merged     []*item  // Like inner, for the live ones in a live one. They need no binds.
}

// mount is a realmfs mount in which some directory is named.
type mount struct {
	point string
	flags uintptr // See mountFlags.
	top   *item
	task  *control.Task
}

// layout is what a task is to see, and the binds that show it.
type layout struct {
	task     Task
	opened   []*os.File
	launches map[device]*os.File // The directories by which this thread has begun one.
	outputs  []output
	mounts   []*mount // One comes before those below it.
	binds    []namespace.Bind
	madeUp   []namespace.Bind // Those of binds whose sources the mounts have made for the task.
	duties   listener.Duties
}

// newLayout returns a layout that must be closed, even after an error. The goroutine must keep its thread until then.
func newLayout(t Task) (*layout, error) {
	l := &layout{task: t, launches: map[device]*os.File{}}
	table, err := visibleMounts()
	if err != nil {
		return l, err
	}
	var items []*item
	for _, fixed := range t.Links {
		items = append(items, &item{kind: link, path: fixed.Path, detail: fixed.Target})
	}
	for _, tree := range t.Trees {
		dir, resolved, links, err := l.open(tree.Path)
		if err != nil {
			return l, fmt.Errorf("%q: %w", tree.Path, err)
		}
		l.beginLaunch(dir, table)
		named := &item{kind: pinned, path: resolved, detail: tree.Snapshot, sequence: tree.Sequence, dir: dir}
		if tree.Live {
			named.kind = live
		}
		l.opened, items = append(l.opened, dir), append(append(items, links...), named)
		if strings.Contains(resolved+"/", "/"+realm.SnapDir+"/") {
			return l, fmt.Errorf("%q is in a snapshot: name the live directory, as DIR@SNAPSHOT", tree.Path)
		}
	}
	table, err = visibleMounts() // Opening a directory may have had it mounted.
	if err == nil {
		l.outputs, err = inheritedOutputs(table)
	}
	if err == nil {
		err = l.arrange(items, table)
	}
	if err == nil {
		err = l.pinAll()
	}
	for _, m := range l.mounts {
		if err == nil {
			err = l.show(m, m.top)
		}
	}
	return l, err
}

func (l *layout) close() {
	_ = l.endLaunch() // The closes end it too, a moment later.
	for _, dir := range l.opened {
		_ = dir.Close()
	}
}

// arrange begins a task at each mount that has a named directory, and nests the items of each.
func (l *layout) arrange(items []*item, table []*mountinfo.Info) error {
	slices.SortFunc(table, func(a, b *mountinfo.Info) int { return cmp.Compare(b.Mountpoint, a.Mountpoint) }) // The innermost comes first.
	owned := map[*mountinfo.Info][]*item{}
	assign := func(it *item, candidates []*mountinfo.Info) (fileSystem string) {
		i := slices.IndexFunc(candidates, func(m *mountinfo.Info) bool { return isWithin(it.path, m.Mountpoint) })
		if i < 0 {
			return ""
		}
		owned[candidates[i]] = append(owned[candidates[i]], it)
		return candidates[i].FSType
	}
	for _, it := range items {
		if assign(it, table) != fileSystemType && it.dir != nil {
			return fmt.Errorf("%q: %w", it.path, control.ErrNotMounted)
		} else if it.dir != nil {
			_ = control.Unwatch(it.dir) // The next command meets the same error.
		}
	}
	for i, m := range table {
		assign(&item{kind: otherMount, path: m.Mountpoint}, table[i+1:])
	}
	for _, info := range slices.Backward(table) {
		own := owned[info]
		first := slices.IndexFunc(own, func(it *item) bool { return it.dir != nil })
		if first < 0 {
			continue
		}
		options := control.TaskOptions{Take: l.task.Take, Sources: l.task.Sources, Label: l.task.Label, AnnouncesLater: l.launches[deviceOf(info)] != nil}
		if l.task.Strict {
			options.MountPoint, options.BelowTop = []byte(info.Mountpoint), []byte(own[first].path[len(info.Mountpoint):])
		}
		task, err := control.BeginTask(own[first].dir, append(inodeNumbers(own, live), l.claimOutputs(info)...), options)
		if err != nil {
			return fmt.Errorf("%q: %w", info.Mountpoint, err)
		}
		top, err := nest(info.Mountpoint, own)
		if err != nil {
			return err
		}
		l.mounts = append(l.mounts, &mount{info.Mountpoint, mountFlags(info), top, task})
	}
	return nil
}

// nest returns the item at a mount point, with all the others below it.
func nest(point string, items []*item) (*item, error) {
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(a.path, b.path) })
	top := &item{kind: unnamed, path: point}
	if items[0].path == point {
		top = items[0]
	}
	for _, it := range items {
		switch outer := top.nearest(it.path); {
		case outer.path == it.path && (outer.kind != it.kind || outer.detail != it.detail):
			return nil, fmt.Errorf("%q is named twice, in different ways", it.path)
		case outer.path == it.path:
		case outer.kind == live && it.kind == live:
			outer.merged = append(outer.merged, it)
		default:
			outer.inner = append(outer.inner, it)
		}
	}
	return top, nil
}

// nearest returns the innermost item that a path is within.
func (it *item) nearest(path string) *item {
	for _, inner := range it.inner {
		if isWithin(path, inner.path) {
			return inner.nearest(path)
		}
	}
	return it
}

// show adds the binds for an item and for those below it.
func (l *layout) show(m *mount, it *item) error {
	if it.kind == link {
		return nil
	}
	source, err := l.sourceOf(m, it)
	if err != nil {
		return fmt.Errorf("%q: %w", it.path, err)
	}
	it.source = source
	bind := namespace.Bind{Source: it.path, Target: it.path, Recursive: source == "", Replaces: it == m.top}
	if source == "" {
		l.binds = append(l.binds, bind)
		return nil
	}
	if it.kind != live { // The mount refuses changes anyway, but access(2) does not ask it.
		bind.Flags = m.flags | unix.MS_RDONLY
	}
	bind.Source = m.task.Path(m.point, source)
	l.binds, l.madeUp = append(l.binds, bind), append(l.madeUp, bind)
	if len(it.inner) == 0 && strings.HasSuffix(source, control.Coverable) { // So it shares the locks of directories with other programs.
		var stat unix.Statx_t
		stat, err = statKnown(int(it.dir.Fd()))
		l.binds = append(l.binds, namespace.Bind{Source: it.path, Target: it.path, Recursive: true, Inode: stat.Ino})
	} else if it.kind == live {
		l.duties, err = listener.Locks, checkLeadsTo(it.path, it.dir) // Since it has made the view, the mount checks that.
	}
	if err != nil {
		return fmt.Errorf("%q: %w", it.path, err)
	}
	for _, inner := range it.inner {
		isNamed := slices.ContainsFunc(l.mounts, func(other *mount) bool { return other.point == inner.path })
		if inner.kind == otherMount && it.kind == pinned && !isNamed {
			l.task.Tell("%q is another mount, and is not pinned with %q", inner.path, it.path)
		}
		if err := l.show(m, inner); err != nil {
			return err
		}
	}
	return nil
}

// sourceOf has the mount make the directory that is bound at an item's path. It returns "" if what is there now will do.
// A live directory always gets a view, by which the mount knows the task's changes.
func (l *layout) sourceOf(m *mount, it *item) (source string, err error) {
	backing := control.Backing{Live: it.kind == live}
	switch it.kind {
	case otherMount:
		return "", nil
	case pinned:
		if backing.Pinned, err = it.pinned, it.pinFailure; errors.Is(err, syscall.EDQUOT) {
			return "", errTooMany
		} else if err != nil {
			return "", err
		}
		top := m.task.Path(m.point, backing.Pinned)
		if !slices.ContainsFunc(it.inner, func(inner *item) bool { return !it.snapshotSuits(top, inner) }) {
			return backing.Pinned, nil // A view would start with nothing cached.
		}
	}
	source, err = m.task.NewView(it.dir, m.point, it.path, backing)
	for _, inner := range it.merged {
		if err == nil {
			_, err = m.task.NewView(inner.dir, m.point, inner.path, control.Backing{Live: true, Pinned: source})
		}
	}
	for _, inner := range it.inner {
		entry := control.ViewEntry{Path: []byte(relative(inner.path, it.path)), Here: inner.dir != nil}
		if inner.kind == link {
			entry.Target = []byte(inner.detail)
		}
		if err == nil {
			err = m.task.AddToView(inner.dir, source, entry)
		}
	}
	return source, err
}

// snapshotSuits reports whether a pinned item's snapshot, which is at top, has what an item inside it needs: the
// same link, or a mount point. If the command can change its user, that must also be guarded as the live one is.
func (it *item) snapshotSuits(top string, inner *item) bool {
	way := relative(inner.path, it.path)
	if inner.kind == link {
		target, err := os.Readlink(top + "/" + way)
		return err == nil && target == inner.detail && isPlainDirectory(top+"/"+path.Dir(way))
	}
	return isPlainDirectory(top+"/"+way) && (os.Geteuid() != 0 || guardAlike(top, it.path, way))
}

func (l *layout) pin(m *mount, it *item) (source string, _ error) {
	if it.detail == "" && it.sequence != 0 {
		return useInput(m, it)
	} else if it.detail == "" {
		return m.task.Pin(it.dir, 0, inodeNumbers(it.inner, pinned, live)...)
	}
	snapshot, err := l.task.FindSnapshot(control.Subject{Dir: it.path}, it.detail)
	if errors.Is(err, syscall.ENOENT) {
		return "", fmt.Errorf("it is in no snapshot called %q; 'realmfs snapshot list' shows those that it is in", it.detail)
	} else if err != nil {
		return "", err
	} else if it.sequence != 0 && it.sequence != snapshot.Sequence {
		return "", fmt.Errorf("the snapshot %q is not the one that had this name when the take began", it.detail)
	}
	return m.task.Pin(it.dir, snapshot.Sequence)
}

func useInput(m *mount, it *item) (string, error) {
	source, err := m.task.UseInput(it.dir, it.sequence)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return "", errors.New("its state for this take is no longer kept: begin a fix that names its inputs")
	case errors.Is(err, syscall.EXDEV):
		return "", errors.New("a directory above it has been moved or replaced since the take began")
	}
	return source, err
}

// inodeNumbers returns those of the named directories of some kinds. It asks no server.
func inodeNumbers(items []*item, kinds ...kind) (inos []uint64) {
	for _, it := range items {
		if !slices.Contains(kinds, it.kind) {
			continue
		} else if stat, err := statKnown(int(it.dir.Fd())); err == nil {
			inos = append(inos, stat.Ino)
		}
	}
	return inos
}

// isPlainDirectory reports whether a path leads to a directory, by no symbolic link.
func isPlainDirectory(path string) bool {
	fd, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	return err == nil && unix.Close(fd) == nil
}

// guardAlike reports whether two trees have the same permissions on the way to a path below their tops.
func guardAlike(a, b, way string) bool {
	for way != "." {
		way = path.Dir(way)
		first, err := accessOf(a + "/" + way)
		second, otherErr := accessOf(b + "/" + way)
		if err != nil || otherErr != nil || first != second {
			return false
		}
	}
	return true
}

func accessOf(dir string) (acl.File, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return acl.File{}, err
	}
	list := make([]byte, acl.MaxSize)
	size, err := unix.Getxattr(dir, acl.AccessName, list)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		err = nil
	}
	return acl.File{Mode: stat.Mode, UID: stat.Uid, GID: stat.Gid, List: acl.List(list[:max(size, 0)])}, err
}

// workingDirectory returns the path by which the command must find its working directory again, or "" if no bind affects that.
func (l *layout) workingDirectory() (string, error) {
	dir, err := syscall.Getwd()
	if err != nil { // It may be a live directory that has been replaced.
		return "", fmt.Errorf("the working directory has no path: %w", err)
	}
	for _, m := range slices.Backward(l.mounts) {
		if !isWithin(dir, m.point) {
			continue
		}
		outer := m.top.nearest(dir)
		if outer.kind == unnamed && !slices.ContainsFunc(outer.inner, func(it *item) bool { return isWithin(it.path, dir) }) {
			return "", fmt.Errorf("the working directory %q is neither pinned nor live: add . or --live . or start elsewhere", dir)
		}
		return dir, workdir.Check(dir)
	}
	return "", nil
}
