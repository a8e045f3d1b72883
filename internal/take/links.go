package take

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin"
)

// A task sees a take's links whatever the live tree has, so a false one could replace anybody's software. A link counts only if
// the live tree still has it, or if a mount saw it when the take began. A cluster keeps no such word from before level 5, and a copy has none.
// There a link may also stand for a live one if its declaration's owner is root, the caller or that link's owner.

// checkLinks fails if one of a take's links may be false.
func (s *Shot) checkLinks(ctx context.Context, t *Take) error {
	return each(ctx, len(t.Links), func(i int) error {
		link := t.Links[i]
		if isTrue, err := s.isTrue(link, t); isTrue {
			return nil
		} else if err != nil && !isAbsent(err) {
			return fmt.Errorf("the link %q: %w", link.Path, err)
		}
		return fmt.Errorf("%q is not the link that take %q has declared, and nothing shows that it was: begin a fix that names its inputs", link.Path, t.Name)
	})
}

func (s *Shot) isTrue(link Link, t *Take) (bool, error) {
	dir, name, err := s.placeOf(link)
	if err != nil {
		return false, err
	}
	defer dir.Close()
	if target, _ := os.Readlink(pathTo(dir) + "/" + name); target == link.Target {
		return true, nil
	}
	ino, err := pin.InodeOf(dir)
	if err != nil || link.Dir != 0 && link.Dir != ino {
		return false, err
	} else if isKept, err := control.KeepsLink(s.dir, t.ID, client.LinkTo(link.Target, ino, name)); isKept || err != nil {
		return isKept, err
	}
	var live unix.Stat_t
	if err := unix.Fstatat(int(dir.Fd()), name, &live, unix.AT_SYMLINK_NOFOLLOW); err != nil || live.Mode&syscall.S_IFMT != syscall.S_IFLNK {
		return false, err
	}
	author, declared, err := s.authorOf(t)
	return err == nil && slices.Contains(declared.Links, link) && isTrusted(author, live.Uid), err
}

// placeOf returns a descriptor with O_PATH, which no other link has led to.
func (s *Shot) placeOf(link Link) (dir *os.File, name string, _ error) {
	above, name := path.Split(path.Join(s.path, link.Path))
	dir, err := pin.OpenPlain(above, unix.O_PATH)
	return dir, name, err
}

// authorOf returns the owner of a take's file, and what that file declares.
func (s *Shot) authorOf(t *Take) (uid uint32, declared *Take, _ error) {
	file, err := s.open(Declarations+"/"+t.Name, unix.O_NONBLOCK)
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	var stat unix.Stat_t
	declared = &Take{}
	err = errors.Join(unix.Fstat(int(file.Fd()), &stat), declared.decode(file))
	return stat.Uid, declared, err
}

// isTrusted reports whether a declaration's owner is root, the caller or a link's owner. A user namespace gives all strangers one number.
func isTrusted(author, linkOwner uint32) bool {
	const stranger = 65534
	return author != stranger && slices.Contains([]uint32{0, uint32(os.Geteuid()), linkOwner}, author)
}
