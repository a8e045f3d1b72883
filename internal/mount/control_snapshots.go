package mount

import (
	"cmp"
	"errors"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func (r controlled) here() client.Node { return r.node.ID }

func (r controlled) isRootOr(uid uint32) bool { return r.caller.Uid == 0 || r.caller.Uid == uid }

func (r controlled) DeleteSnapshot(name string, sequence uint64) error {
	return r.DeleteSnapshotBelow(name, sequence, nil)
}

// DeleteSnapshotBelow asks for what rmdir in .snap does, unless a process ends its own reservation.
func (r controlled) DeleteSnapshotBelow(name string, sequence uint64, below *client.Subtree) error {
	switch dir, err := r.dir(fuse.W_OK | fuse.X_OK); {
	case slices.Contains(r.receivers.heldBy(r.caller.Pid), client.Reservation{Dir: r.here().Ino, Sequence: sequence}):
	case err != nil:
		return err
	case dir.Mode&syscall.S_ISVTX != 0 && !r.isRootOr(dir.UID):
		return syscall.EPERM
	}
	return r.client.DeleteSnapshotIf(client.OnlySnapshot(client.AsUser(r.ctx, r.caller.Uid), sequence), r.here(), name, below)
}

func (r controlled) Hold(name string, sequence uint64) (client.Snapshot, error) {
	if _, err := r.dir(fuse.W_OK | fuse.X_OK); err != nil {
		return client.Snapshot{}, err
	}
	return r.client.Hold(client.OnlySnapshot(r.ctx, sequence), r.here(), name, r.caller.Uid)
}

// Release takes more than the right to write, or a hold would keep nobody from deleting.
func (r controlled) Release(name string, sequence uint64) (client.Snapshot, error) {
	dir, err := r.dir(fuse.X_OK)
	if err != nil {
		return client.Snapshot{}, err
	}
	ctx := client.OnlySnapshot(r.ctx, sequence)
	if r.isRootOr(dir.UID) {
		return r.client.Release(client.AsUser(ctx, r.caller.Uid), r.here(), name)
	}
	return r.client.ReleaseOwn(ctx, r.here(), name, r.caller.Uid)
}

// SetHoldOf lets a program that runs as root keep a hold apart from root's own.
func (r controlled) SetHoldOf(uid uint32, name string, sequence uint64, held bool) error {
	if _, err := r.dir(fuse.X_OK); err != nil {
		return err
	}
	if r.caller.Uid != 0 {
		return syscall.EPERM
	}
	change := r.client.ReleaseOwn
	if held {
		change = r.client.Hold
	}
	_, err := change(client.OnlySnapshot(r.ctx, sequence), r.here(), name, uid)
	return err
}

func (r controlled) AddSchedule(s client.Schedule) (client.Schedule, error) {
	dir, err := r.dir(fuse.W_OK | fuse.X_OK)
	if err != nil {
		return client.Schedule{}, err
	} else if s.Pattern != "" && !r.isRootOr(dir.UID) {
		return client.Schedule{}, syscall.EPERM
	}
	s.UID = r.caller.Uid
	return r.client.AddSchedule(r.ctx, r.here(), s)
}

func (r controlled) RemoveSchedule(id uint64) error {
	s, err := r.NextSchedule(id - 1)
	if err != nil {
		return err
	}
	if s.ID == id && r.isRootOr(s.UID) {
		return r.client.RemoveSchedule(client.AsUser(r.ctx, r.caller.Uid), id)
	}
	return syscall.EPERM
}

// hiddenPath stands for the path of a user's own schedule, if that user can no longer walk it.
const hiddenPath = "(hidden)"

// NextSchedule leaves out those of other users whose paths the caller could not walk.
func (r controlled) NextSchedule(after uint64) (client.Schedule, error) {
	for finder := r.newPathFinder(); ; {
		page, more, err := r.client.SchedulesAfter(r.ctx, after)
		for _, s := range page {
			dir := s.Path
			if s.Pattern == "" {
				dir = path.Dir(dir)
			}
			if s.Path == "" || finder.maySearch(dir) {
				return s, nil
			} else if s.UID == r.caller.Uid {
				s.Path, s.Pattern = hiddenPath, ""
				return s, nil
			}
			after = s.ID
		}
		if !more {
			return client.Schedule{}, err
		}
	}
}

// Exclusive answers for the snapshots that the caller can list here. Any other gets 0, like
// one that has just been deleted.
func (r controlled) Exclusive(sequences []uint64) ([]uint64, error) {
	listed, err := r.listedAmong(sequences)
	if err != nil {
		return nil, err
	}
	found, err := r.client.Exclusive(r.ctx, listed)
	if err != nil {
		return nil, err
	}
	bytes := make([]uint64, len(sequences))
	for i, sequence := range sequences {
		if at, ok := slices.BinarySearch(listed, sequence); ok {
			bytes[i] = found[at]
		}
	}
	return bytes, nil
}

// listedAmong returns them in order. It reads only those pages of the list that may have one.
func (r controlled) listedAmong(sequences []uint64) (listed []uint64, _ error) {
	for rest := slices.Sorted(slices.Values(sequences)); len(rest) > 0; {
		page, more, err := r.Snapshots(max(rest[0], 1)-1, len(rest))
		if err != nil {
			return nil, err
		}
		for _, s := range page {
			if slices.Contains(rest, s.Sequence) {
				listed = append(listed, s.Sequence)
			}
			rest = slices.DeleteFunc(rest, func(sequence uint64) bool { return sequence <= s.Sequence })
		}
		if !more {
			break
		}
	}
	return listed, nil
}

// SetQuota is for root, and for the user of a mount that serves nobody else. The
// timeline also demands that the mount has an administrator's credential.
func (r controlled) SetQuota(bytes, files uint64) error {
	if !r.isRootOr(uint32(os.Geteuid())) {
		return syscall.EPERM
	}
	return r.client.SetQuota(r.ctx, r.here(), bytes, files)
}

func (r controlled) QuotasAbove(after uint64) ([]client.Quota, bool, error) {
	return r.client.QuotasAbove(r.ctx, r.node.ID, after)
}

// QuotasBelow leaves out those whose paths the caller could not walk. It returns an empty
// page only at the end, since the caller goes on from the last quota that it was shown.
func (r controlled) QuotasBelow(after uint64) ([]client.Quota, bool, error) {
	for finder := r.newPathFinder(); ; {
		page, more, err := r.client.QuotasBelow(r.ctx, r.node.ID, after)
		if len(page) > 0 {
			after = page[len(page)-1].Dir
		}
		page = slices.DeleteFunc(page, func(q client.Quota) bool { return !finder.maySearch(path.Dir(q.Path)) })
		if len(page) > 0 || !more || err != nil {
			return page, more, err
		}
	}
}

// Past is client.Client.PastAfter. It also answers for a directory in a snapshot, wherever that is now.
func (r controlled) Past(checked, parent, after uint64, limit int) ([]client.Snapshot, bool, error) {
	if dir, err := r.client.Stat(r.ctx, r.here(), client.Recent); err != nil {
		return nil, false, err
	} else if !mayAccess(r.caller, dir, fuse.X_OK) {
		return nil, false, syscall.EACCES
	}
	page, more, err := r.client.PastAfter(r.searching(r.ctx), r.node.ID.Live(), checked, parent, after, limit)
	if r.node.ID.Snapshot != 0 && (errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.ENOENT)) {
		return nil, false, nil // It has been removed since, which a directory with snapshots cannot be.
	}
	return page, more, err
}

// FrameRule gives no other attributes than those of frames, since it asks for no right to read the ancestors.
func (r controlled) FrameRule(attribute string, sequence, forerunner uint64, kept bool) (declared []byte, err error) {
	if attribute != frames.RangeAttribute && attribute != frames.IgnoreAttribute {
		return nil, syscall.EINVAL
	}
	var snapshot client.Snapshot
	_, err = r.dir(fuse.X_OK)
	if err == nil && kept && forerunner != 0 {
		if snapshot, err = r.client.Forerunner(r.searching(r.ctx), r.node.ID, sequence, forerunner); err == nil {
			err = r.checkGuards(snapshot)
		}
	} else if err == nil && sequence != 0 {
		snapshot, err = r.snapshot(sequence)
	}
	if err != nil {
		return nil, err
	} else if kept {
		return r.client.KeptXattr(r.ctx, client.Node{Ino: cmp.Or(snapshot.Forerunner, r.node.ID.Ino)}, snapshot, attribute)
	}
	return r.client.InheritedXattr(r.ctx, r.node.ID, snapshot, attribute)
}

// GivenUp asks for what reading the file would.
func (r controlled) GivenUp(name string) (bool, error) {
	file, err := r.openToRead(name)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close(r.ctx) }() // Nothing was written.
	return file.GivenUp(r.ctx)
}

// Probe asks for what reading the file would.
func (r controlled) Probe(name string, offset uint64) error {
	file, err := r.openToRead(name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close(r.ctx) }() // Nothing was written.
	return file.Probe(r.ctx, offset)
}

// Warm asks for what reading the file would.
func (r controlled) Warm(name string, offset uint64) (bytes uint64, err error) {
	file, err := r.openToRead(name)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close(r.ctx) }() // Nothing was written.
	return file.Warm(r.ctx, offset)
}

func (r controlled) openToRead(name string) (*client.File, error) {
	if dir, err := r.client.Stat(r.ctx, r.here(), client.Recent); err != nil {
		return nil, err
	} else if !mayAccess(r.caller, dir, fuse.X_OK) {
		return nil, syscall.EACCES
	}
	readable := func(_ *client.File, attr client.Attr) error {
		if !mayAccess(r.caller, attr, fuse.R_OK) {
			return syscall.EACCES
		}
		return nil
	}
	return r.client.Open(r.ctx, client.Place{Dir: r.here(), Name: name}, client.OpenOptions{Check: readable})
}

// List asks for what stat would.
func (r controlled) List(after string, limit int) (client.Page, error) {
	page, err := r.client.List(r.ctx, r.here(), after, limit, true)
	if err == nil && !mayAccess(r.caller, page.Dir, fuse.X_OK) {
		return client.Page{}, syscall.EACCES
	}
	return page, err
}
