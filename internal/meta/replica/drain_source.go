package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A node that loses its seat closes its log and its state, and keeps them as a
// legacy until the roster says that the seat's new occupant has caught up. That
// occupant, the heir, copies them before it takes part (drain_target.go).

const (
	legacyPrefix = "former-"
	pieceBytes   = 512 << 10
)

// seatParts are the files and directories that belong to a seat.
var seatParts = []string{"log", "state", markFile}

func legacyDir(tenure uint64) string { return fmt.Sprint(legacyPrefix, tenure) }

// linkParts gives a directory the seat's parts that another has, in place of its own. A rename
// between the two might lose them in a power cut, whereas this can be repeated.
func (d *disk) linkParts(from, to string) error {
	all := &pb.Legacy{Files: []*pb.Legacy_File{{Name: markFile}}}
	logDir, stateDir := d.fs.PathJoin(to, "log"), d.fs.PathJoin(to, "state")
	if err := errors.Join(d.dropParts(to), makeDir(d.fs, logDir), makeDir(d.fs, stateDir),
		d.listFiles(all, from, "log"), d.listFiles(all, from, "state")); err != nil {
		return err
	}
	for _, f := range all.Files {
		// A seat that was never opened has no mark.
		if err := vfs.LinkOrCopy(d.fs, d.fs.PathJoin(from, f.Name), d.fs.PathJoin(to, f.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(durable.SyncDir(d.fs, logDir), durable.SyncDir(d.fs, stateDir), durable.SyncDir(d.fs, to))
}

func (d *disk) dropParts(dir string) (err error) {
	for _, name := range seatParts {
		err = errors.Join(err, d.fs.RemoveAll(d.fs.PathJoin(dir, name)))
	}
	return errors.Join(err, durable.SyncDir(d.fs, dir))
}

// leaveSeat makes a legacy of the data, and the node a spare. A legacy that has its identity is whole.
func (d *disk) leaveSeat() error {
	old := d.identity.Load()
	legacy := d.path(legacyDir(old.Tenure))
	_, err := d.fs.Stat(d.fs.PathJoin(legacy, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(makeDir(d.fs, legacy), d.linkParts(d.dir, legacy)); err == nil {
			err = writeIdentity(d.fs, legacy, old)
		}
	}
	// What is left of an inheritance shares its files with the legacy, so nothing may be copied over it.
	if err == nil {
		err = errors.Join(durable.SyncDir(d.fs, legacy), d.fs.RemoveAll(d.path(inheritedDir)))
	}
	if err == nil {
		err = d.dropParts(d.dir)
	}
	if err != nil {
		return err
	}
	return d.storeIdentity(&pb.MetaIdentity{Roster: old.Roster, Address: old.Address})
}

// dropLegacies removes those that no seat needs any more.
func (h *Host) dropLegacies() error {
	d := h.disk
	names, err := d.fs.List(d.dir)
	for _, name := range names {
		number, isLegacy := strings.CutPrefix(name, legacyPrefix)
		if tenure, _ := strconv.ParseUint(number, 10, 64); isLegacy && !roster.Needs(h.Roster(), tenure) {
			h.log.Info("dropping the data of a former seat, whose occupant has caught up", "tenure", tenure)
			// Without its identity, what a crash leaves is never taken for the whole.
			if err := errors.Join(d.fs.RemoveAll(d.path(name, identityFile)), durable.SyncDir(d.fs, d.path(name))); err != nil {
				return err
			}
			err = errors.Join(err, d.fs.RemoveAll(d.path(name)))
		}
	}
	return err
}

// answerLegacy lists the files of a tenure. While that lasts, they are only the state's
// tables, which never change once they are written.
func (h *Host) answerLegacy(ctx context.Context, request *pb.LegacyRequest) (*pb.Legacy, error) {
	if err := h.Learn(ctx, request.Roster); err != nil {
		return nil, err
	}
	d, legacy := h.disk, &pb.Legacy{Run: h.run}
	if h.identity().Tenure == request.Tenure {
		err := d.listFiles(legacy, d.dir, "state")
		legacy.Files = slices.DeleteFunc(legacy.Files, func(f *pb.Legacy_File) bool { return !isTable(f.Name) })
		return legacy, err
	}
	dir := d.path(legacyDir(request.Tenure))
	id, err := readIdentity(d.fs, dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) && !errors.Is(err, errUnreadable) || err == nil && id.Cluster == 0 {
		return nil, wire.Denied(syscall.ENODATA, "%s has lost the data of that seat", h.config.Self)
	} else if err != nil {
		return nil, err
	}
	legacy.Identity = id
	legacy.Files = []*pb.Legacy_File{{Name: markFile, Size: stampSize}}
	return legacy, errors.Join(d.listFiles(legacy, dir, "log"), d.listFiles(legacy, dir, "state"))
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// listFiles adds the files of one part. A part or a file that is not there is no error.
func (d *disk) listFiles(legacy *pb.Legacy, dir, part string) error {
	names, err := d.fs.List(d.fs.PathJoin(dir, part))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		info, err := d.fs.Stat(d.fs.PathJoin(dir, part, name))
		if err == nil {
			legacy.Files = append(legacy.Files, &pb.Legacy_File{Name: part + "/" + name, Size: info.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// isSeatFile keeps a name that came from another node within a seat's parts.
func isSeatFile(name string) bool {
	part, _, _ := strings.Cut(name, "/")
	return fs.ValidPath(name) && slices.Contains(seatParts, part)
}

// answerPiece refuses only what is gone for good, since the heir then does without the whole legacy.
// But a spare that copies ahead only passes over the file, and a bad sector must not hold up the drain.
func (h *Host) answerPiece(_ context.Context, request *pb.LegacyPieceRequest) (*pb.LegacyPiece, error) {
	path := h.disk.path(legacyDir(request.Tenure), request.Name)
	lasts := h.identity().Tenure == request.Tenure
	switch {
	case !isSeatFile(request.Name) || lasts && !isTable(request.Name) || request.Offset < 0 || request.Length > pieceBytes:
		return nil, wire.Malformed("there is no such piece")
	case request.Run != h.run: // A crash may have cut the files since they were listed.
		return nil, wire.Unavailable("%s has started again", h.config.Self)
	case lasts:
		path = h.disk.path(request.Name)
	}
	data := make([]byte, request.Length)
	switch err := h.disk.readAt(path, data, request.Offset); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, wire.Refused(syscall.ENOENT)
	case errors.Is(err, io.EOF), err != nil && lasts:
		return nil, wire.Denied(syscall.EIO, "reading %s: %v", path, err)
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	if sum := sha256.Sum256(data); bytes.Equal(sum[:], request.Held) {
		data = nil
	}
	return &pb.LegacyPiece{Data: data}, nil
}

// readAt fills data from a file.
func (d *disk) readAt(path string, data []byte, offset int64) error {
	file, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if n, err := file.ReadAt(data, offset); n < len(data) {
		return err
	}
	return nil
}
