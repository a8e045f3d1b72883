package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// guardedFile is the file of an ACL area.
const guardedFile = "guarded"

// aclFor encodes an ACL that gives the ordinary user some rights, and others none. Its mask is
// always the same, so the mode says nothing of a change.
func aclFor(rights uint16) []byte {
	const version, owner, user, group, mask, others, noID = 2, 0x01, 0x02, 0x04, 0x10, 0x20, 1<<32 - 1
	acl := binary.LittleEndian.AppendUint32(nil, version)
	for _, entry := range []struct {
		tag, rights uint16
		id          uint32
	}{{owner, 7, noID}, {user, rights, ordinaryUser}, {group, 0, noID}, {mask, 5, noID}, {others, 0, noID}} {
		acl = binary.LittleEndian.AppendUint16(acl, entry.tag)
		acl = binary.LittleEndian.AppendUint16(acl, entry.rights)
		acl = binary.LittleEndian.AppendUint32(acl, entry.id)
	}
	return acl
}

// guard changes the ACLs of a file and of its directory through any mount. Just before and
// after each change, an ordinary user tries the file through every mount. See history.SetACL.
func guard(ctx context.Context, c *client, random *rand.Rand) {
	const changes = 16
	a := newArea(history.ACLArea)
	ok := c.makeArea(a) && c.change(&history.Event{Kind: history.Open, Area: a.name, Path: guardedFile}, func() error {
		return c.withFile(a.path(guardedFile), unix.O_CREAT|unix.O_WRONLY, func(int) error { return nil })
	}) && c.setACL(a, ".", true) && c.setACL(a, guardedFile, true)
	tryAll := func(snapshot string) {
		for _, m := range c.load.mounts {
			if other := m.attach(ctx); other != nil {
				other.enter(a, snapshot)
			}
		}
	}
	var snapshots []string
	for i := 0; ok && i < changes && ctx.Err() == nil; i++ {
		// After the longer rest, the mounts get read leases.
		rest(ctx, pick(random, []time.Duration{0, pace, 1500 * time.Millisecond}))
		tryAll("")
		tryAll("")
		if random.IntN(5) == 0 {
			snapshots = append(snapshots, fmt.Sprint("s", i))
			ok = c.snapshotArea(a, snapshots[len(snapshots)-1])
		}
		ok = ok && c.anyMount(ctx, random).setACL(a, pick(random, []string{".", guardedFile}), random.IntN(3) > 0)
		if ok {
			tryAll("")
		}
		if ok && len(snapshots) > 0 {
			tryAll(pick(random, snapshots))
		}
	}
	c.leave(ctx, a, !ok)
}

func (c *client) setACL(a area, name string, admit bool) bool {
	e, acl := &history.Event{Kind: history.SetACL, Area: a.name, Path: name, Data: history.Refused}, aclFor(0)
	if admit {
		e.Data, acl = history.Admitted, aclFor(5)
	}
	return c.change(e, func() error {
		return c.withFile(a.path(name), unix.O_RDONLY, func(fd int) error {
			return again(func() error { return unix.Fsetxattr(fd, "system.posix_acl_access", acl, 0) })
		})
	})
}

// enter opens the file as the ordinary user. The way to a snapshot is root's, since it leads
// through the live directory, whose ACL may have changed.
func (c *client) enter(a area, snapshot string) {
	c.observe(&history.Event{Kind: history.Enter, Area: a.name, Name: snapshot, Path: guardedFile, Via: history.ViaUser}, func() error {
		dir, name := ".", a.path(guardedFile)
		if snapshot != "" {
			dir, name = a.path(snapDir, snapshot), guardedFile
		}
		return c.withFile(dir, unix.O_PATH|unix.O_DIRECTORY, func(top int) error {
			return asUser(func() error {
				fd, err := open(top, name, unix.O_RDONLY)
				if err != nil {
					return err
				}
				return unix.Close(fd)
			})
		})
	})
}
