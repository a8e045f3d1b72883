package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// weighted is a kind of call, and how often it is drawn.
type weighted struct {
	weight int
	plan   func(*worker) call
}

var plans = []weighted{
	{14, (*worker).planOpen},
	{24, (*worker).planWrite},
	{4, (*worker).planTruncate},
	{2, (*worker).planSync},
	{7, (*worker).planClose},
	{5, (*worker).planRead},
	{6, (*worker).planMake},
	{3, (*worker).planLink},
	{6, (*worker).planRemove},
	{10, (*worker).planRename},
	{3, (*worker).planSetAttr},
	{2, (*worker).planXattr},
	{5, (*worker).planCreateSnapshot},
	{3, (*worker).planDeleteSnapshot},
	{2, (*worker).planReadSnapshot},
	{3, (*worker).planRollback},
	{1, (*worker).planClone},
	{3, (*worker).planDiff},
}

func (w *worker) planAny() call {
	if w.punching && w.oneIn(4) {
		return pick(w.random, (*worker).planPunch, (*worker).planPunch, (*worker).planOpenUnnamed, (*worker).planLinkOpen)(w)
	}
	for {
		if kind := pick(w.random, plans...); w.random.IntN(24) < kind.weight {
			return kind.plan(w)
		}
	}
}

const maxHandles = 4

func (w *worker) planOpen() call {
	if len(w.handles) >= maxHandles {
		return w.planClose()
	}
	s := w.someEntry(regular)
	if w.oneIn(3) {
		s = w.someName()
	}
	flags := os.O_RDWR | pick(w.random, 0, os.O_CREATE, os.O_CREATE, os.O_CREATE|os.O_EXCL, os.O_CREATE|os.O_TRUNC)
	c := call{text: fmt.Sprintf("open %v with %#o", s, flags)}
	n, h := w.model.nodes[s.id], &handle{id: s.id, client: w.client}
	c.refusal.when(n == nil && flags&os.O_CREATE == 0, syscall.ENOENT)
	c.refusal.when(n != nil && flags&os.O_EXCL != 0, syscall.EEXIST)
	c.refusal.when(n.isDir(), syscall.EISDIR)
	c.refusal.when(n.is(syscall.S_IFLNK), syscall.ELOOP)
	c.refusal.when(n.is(syscall.S_IFIFO), syscall.EINVAL)
	switch {
	case c.refusal != nil:
	case n == nil:
		h.id, c.confirms = w.newID(), true
		w.model.make(s.place, h.id, syscall.S_IFREG|0o644, "")
	case flags&os.O_TRUNC != 0:
		w.model.rewrite(h.id, 0, 0, nil)
		w.wrote(h.id)
	}
	h.fresh = w.dirty[h.id] == nil || w.dirty[h.id] == w.client
	c.text += fmt.Sprint(" as ", h.id)
	c.do = w.onPlace(s, func(ctx context.Context, at client.Place) (err error) {
		if h.File, err = w.client.Open(ctx, at, client.OpenOptions{Flags: flags, Mode: 0o644, UID: h.id}); err == nil {
			w.handles, h.sessionsLost = append(w.handles, h), w.client.Counters().SessionsLost
		}
		return err
	})
	return c
}

// onHandle switches to a handle's client, and plans a call on the handle.
func (w *worker) onHandle(plan func(*handle, *node) call) call {
	if len(w.handles) == 0 {
		return w.planOpen()
	}
	h := pick(w.random, w.handles...)
	w.client = h.client
	c := plan(h, w.model.nodes[h.id])
	if do := c.do; do != nil {
		c.text = fmt.Sprintf("%s on %d", c.text, h.id)
		c.do = func(ctx context.Context) error {
			err := do(ctx)
			h.gaveError = h.gaveError || errors.Is(err, syscall.EIO)
			return err
		}
	}
	return c
}

// changed records that a handle's write has been accepted.
func (w *worker) changed(h *handle, err error) error {
	if err == nil {
		w.wrote(h.id)
		h.fresh, h.wrote = true, len(w.history)-1
	}
	return err
}

// someOffset favours the edges of the file, of checksum blocks and of objects.
func (w *worker) someOffset(size int) int {
	switch {
	case w.oneIn(w.largeOneIn):
		return pick(w.random, 1, 1, 2)*realm.ObjectSize - pick(w.random, 0, 1, w.random.IntN(3000))
	case w.oneIn(12):
		return 64<<10 - w.random.IntN(100)
	}
	return pick(w.random, 0, size, size+w.random.IntN(500), w.random.IntN(size+1), max(0, size-w.random.IntN(3000)))
}

func (w *worker) someBytes() []byte {
	length := 1 + w.random.IntN(pick(w.random, 10, 300, 5000))
	if w.oneIn(w.largeOneIn) {
		length = pick(w.random, 70<<10, 70<<10, 130<<10, 200<<10, realm.ObjectSize+w.random.IntN(2))
	}
	data := make([]byte, length+8)
	for i := 0; i < length; i += 8 {
		binary.LittleEndian.PutUint64(data[i:], w.random.Uint64())
	}
	return data[:length]
}

func (w *worker) planWrite() call {
	return w.onHandle(func(h *handle, n *node) call {
		write := client.Write{Data: w.someBytes(), Offset: int64(w.someOffset(len(n.data))), Append: w.oneIn(6), More: w.oneIn(10)}
		offset := int(write.Offset)
		if write.Append {
			offset = len(n.data)
		}
		w.model.rewrite(h.id, max(len(n.data), offset+len(write.Data)), offset, write.Data)
		return call{text: fmt.Sprintf("write %d at %d (append %v)", len(write.Data), offset, write.Append), do: func(ctx context.Context) error {
			at, err := h.Write(ctx, write)
			if err == nil && at != int64(offset) {
				return fmt.Errorf("it went to %d", at)
			}
			clear(write.Data)
			return w.changed(h, err)
		}}
	})
}

func (w *worker) planTruncate() call {
	return w.onHandle(func(h *handle, n *node) call {
		size := w.someOffset(len(n.data))
		w.model.rewrite(h.id, size, 0, nil)
		return call{text: fmt.Sprint("truncate to ", size), do: func(ctx context.Context) error {
			return w.changed(h, h.Truncate(ctx, uint64(size)))
		}}
	})
}

func (w *worker) planSync() call {
	return w.onHandle(func(h *handle, _ *node) call { return call{text: "fsync", confirms: true, do: h.Sync} })
}

func (w *worker) planClose() call {
	return w.onHandle(func(h *handle, _ *node) call {
		return call{text: "close", confirms: h.wrote > w.confirmed, do: func(ctx context.Context) error {
			w.handles = slices.DeleteFunc(w.handles, func(other *handle) bool { return other == h })
			return h.Close(ctx)
		}}
	})
}

func (w *worker) planRead() call {
	return w.onHandle(func(h *handle, n *node) call {
		offset := min(w.someOffset(len(n.data)), len(n.data))
		got := make([]byte, pick(w.random, 100, 70<<10, len(n.data)+1))
		return call{text: fmt.Sprintf("read %d at %d", len(got), offset), do: func(ctx context.Context) error {
			length, err := h.ReadAt(ctx, got, int64(offset))
			if want := n.data[offset:min(offset+len(got), len(n.data))]; err == nil && h.fresh && !bytes.Equal(got[:length], want) {
				return fmt.Errorf("%d bytes that are not the %d written", length, len(want))
			}
			return err
		}}
	})
}

func (w *worker) planMake() call {
	s := w.someName()
	spec := pick(w.random, client.Spec{Mode: syscall.S_IFLNK | 0o777, Target: "to" + s.path}, client.Spec{Mode: syscall.S_IFIFO | 0o600})
	if !w.oneIn(5) {
		spec = client.Spec{Mode: syscall.S_IFDIR | 0o750}
	}
	spec.UID = w.newID()
	return call{
		text: fmt.Sprintf("make %v with %#o as %d", s, spec.Mode, spec.UID), confirms: true,
		refusal: w.model.make(s.place, spec.UID, spec.Mode, spec.Target),
		do: w.onPlace(s, func(ctx context.Context, at client.Place) error {
			_, err := w.client.Make(ctx, at, spec)
			return err
		}),
	}
}

func (w *worker) planLink() call {
	from, to := w.someEntry(regular), w.someName()
	if from.id == 0 {
		return call{}
	}
	return call{
		text: fmt.Sprintf("link %v to %v", from, to), confirms: true, refusal: w.model.link(from.id, to.place),
		do: w.onNode(from, func(ctx context.Context, ref client.Node) error {
			return w.onPlace(to, func(ctx context.Context, at client.Place) error {
				_, err := w.client.Link(ctx, ref, at)
				return err
			})(ctx)
		}),
	}
}

func (w *worker) planRemove() call {
	s := w.someEntry(anything)
	return w.removal(s, w.model.nodes[s.id].isDir() != w.oneIn(10))
}

func (w *worker) removal(s spot, dir bool) call {
	return call{
		text: fmt.Sprintf("remove %v (directory %v)", s, dir), confirms: true, refusal: w.model.remove(s.place, dir),
		do: w.onPlace(s, func(ctx context.Context, at client.Place) error { return w.client.Remove(ctx, at, dir) }),
	}
}

func (w *worker) planRename() call {
	from, to := w.someEntry(anything), w.someName()
	flags := pick(w.random, 0, 0, 0, client.NoReplace, client.Exchange)
	if flags == client.Exchange || w.oneIn(4) {
		to = w.someEntry(anything)
	}
	return call{
		text: fmt.Sprintf("rename %v to %v with %d", from, to, flags), confirms: from.id != to.id,
		refusal: w.model.rename(from.place, to.place, flags == client.NoReplace, flags == client.Exchange),
		do: w.onPlace(from, func(ctx context.Context, source client.Place) error {
			return w.onPlace(to, func(ctx context.Context, target client.Place) error {
				return w.client.Rename(ctx, source, target, flags)
			})(ctx)
		}),
	}
}

// planSetAttr changes one thing, since a size and a mode are two steps of the log.
func (w *worker) planSetAttr() call {
	s := pick(w.random, w.spots(func(n *node) bool { return !n.is(syscall.S_IFLNK) })...)
	var what string
	n, value := w.model.nodes.edit(s.id), 1+w.random.Uint32N(0o777)
	var change client.AttrChange
	switch kind := w.random.IntN(4); {
	case kind == 0 && regular(n):
		size := w.someOffset(len(n.data))
		w.model.rewrite(s.id, size, 0, nil)
		w.wrote(s.id)
		what, value, change.Size = "size", uint32(size), new(uint64(size))
	case kind == 1:
		what, n.gid, change.GID = "gid", value, &value
	case kind == 2:
		what, n.atime, change.Atime = "atime", int64(value), new(int64(value))
	default:
		what, n.mode, change.Mode = "mode", n.mode&syscall.S_IFMT|value, &value
	}
	return call{
		text: fmt.Sprintf("set the %s of %v to %d", what, s, value), confirms: true,
		do: w.onNode(s, func(ctx context.Context, ref client.Node) error {
			_, err := w.client.SetAttr(ctx, ref, change)
			return err
		}),
	}
}

func (w *worker) planXattr() call {
	const create, replace, remove = 1, 2, 3
	s := pick(w.random, w.spots(func(n *node) bool { return n.isDir() || regular(n) })...)
	name, value, how := pick(w.random, "user.a", "user.b"), fmt.Sprint(w.random.Uint32()), pick(w.random, 0, 0, create, replace, remove)
	c := call{text: fmt.Sprintf("xattr %s of %v, way %d", name, s, how), confirms: true}
	_, exists := w.model.nodes[s.id].xattrs[name]
	c.refusal.when(how == create && exists, syscall.EEXIST)
	c.refusal.when(how >= replace && !exists, syscall.ENODATA)
	if c.refusal == nil && how == remove {
		delete(w.model.nodes.edit(s.id).xattrs, name)
	} else if c.refusal == nil {
		w.model.nodes.edit(s.id).xattrs[name] = value
	}
	c.do = w.onNode(s, func(ctx context.Context, ref client.Node) error {
		if how == remove {
			return w.client.RemoveXattr(ctx, ref, name)
		}
		return w.client.SetXattr(ctx, ref, name, []byte(value), how)
	})
	return c
}

func (w *worker) someSnapshotName() string { return fmt.Sprint(ownPrefix, w.random.IntN(4)) }

// planCreateSnapshot leaves the client's own writes for the request to commit,
// and sometimes the others' too, by asking for a flush.
func (w *worker) planCreateSnapshot() call {
	dir, name, flush := w.someDir(), w.someSnapshotName(), pick(w.random, 0, 2*time.Second)
	return call{
		text: fmt.Sprintf("snapshot %v as %s, flush %v", dir, name, flush), confirms: true,
		refusal: w.model.createSnapshot(dir.id, name),
		do: w.onNode(dir, func(ctx context.Context, ref client.Node) error {
			if flush == 0 {
				if err := w.syncOthers(ctx); err != nil {
					return err
				}
			}
			_, err := w.client.CreateSnapshot(ctx, ref, name, client.SnapshotOptions{Flush: flush})
			return err
		}),
	}
}

func (w *worker) planDeleteSnapshot() call {
	if len(w.model.snapshots) == 0 || w.oneIn(10) {
		return w.snapshotRemoval(w.someDir().id, w.someSnapshotName())
	}
	s := pick(w.random, w.model.snapshots...)
	return w.snapshotRemoval(s.dir, s.name)
}

func (w *worker) snapshotRemoval(i id, name string) call {
	dirs := w.spots((*node).isDir)
	dir := dirs[slices.IndexFunc(dirs, func(s spot) bool { return s.id == i })]
	return call{
		text: fmt.Sprintf("delete snapshot %s of %v", name, dir), confirms: true, refusal: w.model.deleteSnapshot(i, name),
		do: w.onNode(dir, func(ctx context.Context, ref client.Node) error { return w.client.DeleteSnapshot(ctx, ref, name) }),
	}
}

func (w *worker) planReadSnapshot() call {
	dir := w.someDir()
	holders := w.model.holders(dir.id)
	if len(holders) == 0 {
		return call{}
	}
	s := pick(w.random, holders...)
	return call{
		text: fmt.Sprintf("read %v in snapshot %s of %d", dir, s.name, s.dir),
		do:   func(ctx context.Context) error { return w.compareSnapshot(ctx, w.client, dir, s) },
	}
}
