package mount

import (
	"os"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// keeper implements control.Keeper, and checks the permissions.
type keeper struct{ reviewer }

func (k keeper) here() client.Ref { return client.Ref{Node: k.node.id} }

func (k keeper) isRootOr(uid uint32) bool { return k.caller.Uid == 0 || k.caller.Uid == uid }

func (k keeper) Hold(name string) (client.Snapshot, error) {
	if _, err := k.dir(fuse.W_OK | fuse.X_OK); err != nil {
		return client.Snapshot{}, err
	}
	return k.client.Hold(k.ctx, k.here(), name, k.caller.Uid)
}

// Release takes more than the right to write, or a hold would keep nobody from deleting.
func (k keeper) Release(name string) (client.Snapshot, error) {
	dir, err := k.dir(fuse.X_OK)
	if err != nil {
		return client.Snapshot{}, err
	}
	snapshot, err := k.FindSnapshot(name)
	if err != nil || !snapshot.Held {
		return snapshot, err
	}
	if !k.isRootOr(dir.UID) && !k.isRootOr(snapshot.HeldBy) {
		return client.Snapshot{}, syscall.EPERM
	}
	return k.client.Release(client.AsUser(k.ctx, k.caller.Uid), k.here(), name)
}

func (k keeper) AddSchedule(s client.Schedule) (client.Schedule, error) {
	dir, err := k.dir(fuse.W_OK | fuse.X_OK)
	if err != nil {
		return client.Schedule{}, err
	} else if s.Pattern != "" && !k.isRootOr(dir.UID) {
		return client.Schedule{}, syscall.EPERM
	}
	s.UID = k.caller.Uid
	return k.client.AddSchedule(k.ctx, k.here(), s)
}

func (k keeper) RemoveSchedule(id uint64) error {
	all, err := k.Schedules()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(all, func(s client.Schedule) bool { return s.ID == id && k.isRootOr(s.UID) }) {
		return k.client.RemoveSchedule(client.AsUser(k.ctx, k.caller.Uid), id)
	}
	return syscall.EPERM
}

func (k keeper) Schedules() ([]client.Schedule, error) { return k.client.Schedules(k.ctx) }

func (k keeper) Exclusive(sequences []uint64) ([]uint64, error) {
	return k.client.Exclusive(k.ctx, sequences)
}

// SetQuota is for root, and for the user of a mount that serves nobody else. The
// timeline also demands that the mount has an administrator's credential.
func (k keeper) SetQuota(bytes, files uint64) error {
	if !k.isRootOr(uint32(os.Geteuid())) {
		return syscall.EPERM
	}
	return k.client.SetQuota(k.ctx, k.here(), bytes, files)
}

func (k keeper) Quotas() ([]client.Quota, error) { return k.client.Quotas(k.ctx, k.node.id) }

func (k keeper) QuotasBelow(after uint64) ([]client.Quota, bool, error) {
	return k.client.QuotasBelow(k.ctx, k.node.id, after)
}

// List asks for what stat would.
func (k keeper) List(after string, limit int) (client.Page, error) {
	page, err := k.client.List(k.ctx, k.here(), after, limit, true)
	if err == nil && !mayAccess(k.caller, page.Dir, fuse.X_OK) {
		return client.Page{}, syscall.EACCES
	}
	return page, err
}
