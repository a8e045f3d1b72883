package pin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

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
	tree       Tree     // Of one that is pinned or live.
	dir        *os.File // Of one that is pinned or live.
	pinned     string   // The source of one that is pinned,
	pinFailure error    // or why it has none.
	source     string   // What is bound at its path.
	inner      []*item  // Those for which this is the nearest item above.
	merged     []*item  // Like inner, for the live ones in a live one. They need no binds.
}

// mount is a realmfs mount in which some directory is named, or an alias of one.
type mount struct {
	point   string
	flags   uintptr // See mountFlags.
	top     *item
	task    *control.Task
	isAlias bool // See aliases.go.
}

// layout is what a task is to see, and the binds that show it.
type layout struct {
	task     Task
	begun    time.Time // Before it opened any directory.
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
	l := &layout{task: t, begun: time.Now(), launches: map[device]*os.File{}}
	table, err := visibleMounts()
	if err != nil {
		return l, err
	}
	var items []*item
	for _, fixed := range t.Links {
		items = append(items, &item{kind: link, path: fixed.Path, detail: fixed.Target})
	}
	for _, tree := range t.Trees {
		dir, resolved, links, err := l.open(tree)
		if err != nil {
			return l, fmt.Errorf("%q: %w", tree.Path, err)
		}
		l.beginLaunch(dir, table)
		named := &item{kind: pinned, path: resolved, detail: tree.Snapshot, tree: tree, dir: dir}
		if tree.Live {
			named.kind = live
		}
		l.opened, items = append(l.opened, dir), append(append(items, links...), named)
		if ino, _ := InodeOf(dir); tree.Inode != 0 && ino != tree.Inode {
			return l, fmt.Errorf("%q: %w", tree.Path, namespace.ErrReplaced)
		} else if strings.Contains(resolved+"/", "/"+realm.SnapDir+"/") {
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
	aliases := l.aliases(table, owned)
	for _, info := range slices.Backward(table) {
		own := owned[info]
		task, err := l.beginTask(info, own, aliases)
		if err != nil {
			return fmt.Errorf("%q: %w", info.Mountpoint, err)
		} else if task == nil {
			continue
		}
		top, err := nest(info.Mountpoint, own)
		if err != nil {
			return err
		}
		l.mounts = append(l.mounts, &mount{info.Mountpoint, mountFlags(info), top, task, slices.Contains(aliases, info)})
	}
	return nil
}

// beginTask returns nil for a mount that stays as it is.
func (l *layout) beginTask(info *mountinfo.Info, own []*item, aliases []*mountinfo.Info) (*control.Task, error) {
	anchor := &item{path: info.Mountpoint}
	var err error
	if first := slices.IndexFunc(own, isNamed); first >= 0 {
		anchor = own[first]
	} else if !slices.Contains(aliases, info) {
		return nil, nil
	} else if anchor.dir, err = l.openAlias(info); anchor.dir == nil {
		return nil, err
	}
	options := control.TaskOptions{Take: l.task.Take, Label: l.task.Label, AnnouncesLater: l.launches[deviceOf(info)] != nil}
	if l.task.Strict {
		options.MountPoint, options.BelowTop = []byte(info.Mountpoint), []byte(anchor.path[len(info.Mountpoint):])
	}
	inos := inodeNumbers(own, live)
	hasOutputs := l.task.Plan != nil && slices.ContainsFunc(own, func(it *item) bool { return it.tree.Inode != 0 })
	if hasOutputs {
		options.Sources.Dirs = slices.Sorted(maps.Keys(l.task.Plan.Dirs))
	}
	task, err := control.BeginTask(anchor.dir, append(inos, l.claimOutputs(info)...), options)
	if err == nil && hasOutputs {
		err = task.SetPlan(l.task.Plan)
	}
	return task, err
}

func isNamed(it *item) bool { return it.dir != nil }

// nest returns the item at a mount point, with all the others below it.
func nest(point string, items []*item) (*item, error) {
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(a.path, b.path) })
	top := &item{kind: unnamed, path: point}
	if len(items) > 0 && items[0].path == point {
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
	if l.binds = append(l.binds, bind); !m.isAlias { // That goes with its mount point, and uncovers nothing.
		l.madeUp = append(l.madeUp, bind)
	}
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
		hasTask := slices.ContainsFunc(l.mounts, func(other *mount) bool { return other.point == inner.path })
		if inner.kind == otherMount && it.kind == pinned && !hasTask {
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
	dir, err := OpenPlain(path, unix.O_PATH)
	return err == nil && dir.Close() == nil
}

// guardAlike reports whether two trees have the same permissions on the way to a path below their tops.
func guardAlike(a, b, way string) bool {
	for way != "." {
		way = path.Dir(way)
		first, err := AccessOf(a + "/" + way)
		second, otherErr := AccessOf(b + "/" + way)
		if err != nil || otherErr != nil || first != second {
			return false
		}
	}
	return true
}

// AccessOf returns a directory's permissions.
func AccessOf(dir string) (acl.File, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return acl.File{}, err
	}
	list, err := ListOf(dir, acl.AccessName)
	return acl.File{Mode: stat.Mode, UID: stat.Uid, GID: stat.Gid, List: list}, err
}

// ListOf returns one of a directory's two ACLs, which may be empty.
func ListOf(dir, name string) (acl.List, error) {
	list := make([]byte, acl.MaxSize)
	size, err := unix.Getxattr(dir, name, list)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		err = nil
	}
	return acl.List(list[:max(size, 0)]), err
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
