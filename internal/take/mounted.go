package take

import (
	"errors"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Mounted returns a directory of a mount, in one of the snapshots that hold it or else live. It is good until it is released.
// The caller need not be able to list the directories above it. Those end at the nearest mount point, such as a task's live directory.
func Mounted(dir string, snapshot client.Snapshot) (_ Subject, release func(), err error) {
	var opened []*Shot
	closeAll := func() {
		for _, each := range opened {
			each.Close()
		}
	}
	defer func() {
		if err != nil {
			closeAll()
		}
	}()
	resolved, err := workdir.Resolve(dir)
	if err != nil {
		return Subject{}, nil, err
	}
	s := Subject{Name: resolved, Snapshot: snapshot}
	var below unix.Statx_t
	var heldBelow *Shot
	isHeld := snapshot.Sequence != 0
	for at, child := resolved, ""; child != "/"; at, child = path.Dir(at), path.Base(at) {
		live, stat, err := openWay(at)
		if err != nil {
			return Subject{}, nil, err
		} else if opened = append(opened, live); child != "" && stat.Mnt_id != below.Mnt_id {
			break
		}
		above := Ancestor{Child: child, Source: live.source, IsSticky: stat.Mode&unix.S_ISVTX != 0}
		if isHeld = isHeld && below.Ino != snapshot.Dir; isHeld {
			in, err := live.inWay(snapshot, stat.Ino)
			if isHeld = err == nil; isHeld {
				above.Source, above.IsHeld, above.HasOther = in.source, true, child != "" && !in.leadsTo(child, heldBelow)
				opened, heldBelow = append(opened, in), in
			} else if child == "" || !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.EACCES) {
				return Subject{}, nil, err
			}
		}
		if below = stat; child == "" {
			s.Ino, s.Source = stat.Ino, above.Source
		} else {
			s.Above = append(s.Above, above)
		}
	}
	s.Survey = func(options frames.Options) (*frames.Report, error) {
		return control.Subject{Dir: opened[0].self(), Ino: s.Ino}.Survey(snapshot, options)
	}
	return s, closeAll, nil
}

// openWay opens a directory only to reach what is below it.
func openWay(dir string) (_ *Shot, stat unix.Statx_t, _ error) {
	file, err := os.OpenFile(dir, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, stat, err
	} else if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE|unix.STATX_INO|unix.STATX_MNT_ID, &stat); err != nil {
		return nil, stat, errors.Join(err, file.Close())
	}
	return newShot(dir, file), stat, nil
}

// inWay is In for a result of openWay. The snapshot may have been found from a directory below.
func (s *Shot) inWay(snapshot client.Snapshot, ino uint64) (*Shot, error) {
	if ino == snapshot.Dir {
		snapshot.Name = snapshot.OwnName()
	}
	way := realm.SnapDir + "/" + snapshot.EntryName()
	dir, err := s.open(way, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	return newShot(s.path+"/"+way, dir), nil
}

func (s *Shot) leadsTo(name string, dir *Shot) bool {
	var found, wanted unix.Stat_t
	return errors.Join(unix.Fstatat(int(s.dir.Fd()), name, &found, unix.AT_SYMLINK_NOFOLLOW), unix.Fstat(int(dir.dir.Fd()), &wanted)) == nil && found.Ino == wanted.Ino
}
