package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A drain must leave no fewer copies than it found, so the heir takes over the very
// disk of the node that is drained:
//
//  1. As a spare it copies the state's tables, while that node works on.
//  2. The seat moves. The node stops, and its files become a legacy (drain_source.go).
//  3. The heir copies what has changed, and only then sits down. It now has all that
//     the node ever acknowledged, and to the crew it is a member that has restarted.
//
// None of this needs a leader, so it goes on if the crew loses a disk meanwhile. The heir of a
// silent node begins at 3, until the timeline says that the rest of the crew has all (roster.Settle).

const (
	inheritedDir = "inherited"

	// pieceTimeout counts only silence, since a slow link may need longer for one piece.
	pieceTimeout = 10 * time.Second
	// copyAgainAfter keeps the copy recent while the seat cannot move yet.
	copyAgainAfter = 10 * time.Second
)

// CopyAhead has a spare copy a seat that it is likely to be given. Nil ends that.
func (h *Host) CopyAhead(seat *pb.Seat) {
	if h.ahead.Swap(seat).GetTenure() != seat.GetTenure() {
		ring(h.succession)
	}
}

// Copying returns the tenure that is being copied ahead, or 0, and whether most of it is here.
func (h *Host) Copying() (tenure uint64, done bool) {
	tenure = h.ahead.Load().GetTenure()
	return tenure, tenure != 0 && h.copied.Load() == tenure
}

// Stranded reports whether this heir has failed for ReplaceAfter to fetch its seat's data. It tries
// on all the same, since only the timeline can tell whether the rest of the crew has all of that.
func (h *Host) Stranded() bool { return h.stranded.Load() }

// inheritance returns the seat that the node has been given and must copy first, or nil.
func inheritance(id *pb.MetaIdentity) *pb.Seat {
	if crew, place := roster.Seat(id.Roster, id.Address); crew != nil && id.Tenure == 0 && crew.Seats[place].Source != "" {
		return crew.Seats[place]
	}
	return nil
}

// tendSuccession does whatever copying and dropping the roster and the timeline call for.
func (h *Host) tendSuccession() {
	for h.life.Err() == nil {
		var again <-chan time.Time
		var err error
		if seat := inheritance(h.identity()); seat != nil {
			err = h.inherit(seat)
		} else if seat := h.ahead.Load(); seat != nil && h.seats == 0 {
			err, again = h.copyAhead(seat), time.After(copyAgainAfter)
		} else {
			h.copied.Store(0)
			err = h.config.FS.RemoveAll(h.disk.path(inheritedDir))
		}
		if errors.Is(err, errSource) {
			err, again = nil, time.After(pollPause)
		}
		if err = errors.Join(err, h.dropLegacies()); err != nil {
			h.stop(err)
		}
		select {
		case <-again:
		case <-h.succession:
		case <-h.life.Done():
		}
	}
}

// errSource marks a failure of the other node or of the network, and not of this disk.
var errSource = errors.New("the seat's data cannot be fetched")

func (h *Host) copyAhead(seat *pb.Seat) error {
	legacy, err := h.listLegacy(seat.Address, seat.Tenure)
	if err == nil {
		err = h.copyLegacy(seat.Address, seat.Tenure, legacy)
	}
	if err == nil {
		h.copied.Store(seat.Tenure)
	}
	return err
}

// inherit ends the host's time as a spare. The next one finds a whole copy, or word that there will be none.
func (h *Host) inherit(seat *pb.Seat) error {
	former, err := h.fetchLegacy(seat)
	if err != nil {
		return err
	}
	id := &pb.MetaIdentity{
		Roster: h.Roster(), Address: seat.Address, Tenure: seat.Tenure, Cluster: former.GetCluster(), Blank: former.GetBlank(), Era: former.GetEra(),
		FirstFormat: former.GetFirstFormat(),
	}
	dir := h.disk.path(inheritedDir)
	if err := errors.Join(makeDir(h.config.FS, dir), writeIdentity(h.config.FS, dir, id)); err != nil {
		return err
	}
	return ErrReseated
}

// fetchLegacy returns the former occupant's identity once its files are all here, or nil if they are lost.
func (h *Host) fetchLegacy(seat *pb.Seat) (*pb.MetaIdentity, error) {
	// What has been inherited and then set aside would only be set aside again.
	if slices.ContainsFunc(h.setAside, func(id *pb.MetaIdentity) bool { return id.GetTenure() == seat.Tenure }) {
		return nil, nil
	}
	tenure := seat.Formers[len(seat.Formers)-1]
	defer h.stranded.Store(false)
	for began := time.Now(); ; h.stranded.Store(time.Since(began) > h.config.ReplaceAfter) {
		legacy, err := h.listLegacy(seat.Source, tenure)
		if legacy.GetIdentity() != nil {
			if err = h.copyLegacy(seat.Source, tenure, legacy); err == nil {
				return legacy.Identity, nil
			}
		}
		switch {
		case err != nil && !errors.Is(err, errSource):
			return nil, err
		case wire.Is(err, pb.Failure_REFUSED):
			h.log.Warn("the seat's former occupant cannot hand over its data, so the rest of the crew must", "reason", err)
			return nil, nil
		case wire.Sleep(h.life, pollPause) != nil, inheritance(h.identity()).GetTenure() != seat.Tenure: // The seat may go to another.
			return nil, errSource
		}
	}
}

func (h *Host) listLegacy(source string, tenure uint64) (*pb.Legacy, error) {
	ctx, cancel := wire.WithSilenceLimit(h.life, pieceTimeout)
	defer cancel()
	legacy, err := askLegacy.Call(ctx, h.config.Node, source, &pb.LegacyRequest{Roster: h.Roster(), Tenure: tenure})
	if err == nil && slices.ContainsFunc(legacy.Files, func(f *pb.Legacy_File) bool { return !isSeatFile(f.Name) }) {
		err = wire.Malformed("it lists a file that no seat has")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSource, err)
	}
	return legacy, nil
}

// copyLegacy makes the inherited directory hold the listed files, and no others.
func (h *Host) copyLegacy(source string, tenure uint64, legacy *pb.Legacy) error {
	d, files, dir := h.disk, h.config.FS, h.disk.path(inheritedDir)
	held := &pb.Legacy{}
	if err := errors.Join(makeDir(files, d.path(inheritedDir, "log")), makeDir(files, d.path(inheritedDir, "state")),
		d.listFiles(held, dir, "log"), d.listFiles(held, dir, "state")); err != nil {
		return err
	}
	sizes, kept := map[string]int64{}, map[string]bool{}
	for _, f := range legacy.Files {
		sizes[f.Name] = f.Size
	}
	for _, f := range held.Files {
		if size, listed := sizes[f.Name]; listed && size >= f.Size {
			kept[f.Name] = size == f.Size
		} else if err := files.Remove(d.path(inheritedDir, f.Name)); err != nil {
			return err
		}
	}
	for _, f := range legacy.Files {
		// Only the last pass must be exact. Until then, a table may also go while it is copied.
		final := legacy.Identity != nil
		if kept[f.Name] && !final {
			continue
		}
		err := h.copyFile(source, &pb.LegacyPieceRequest{Run: legacy.Run, Tenure: tenure, Name: f.Name}, f.Size)
		if err != nil && (final || !wire.Is(err, pb.Failure_REFUSED)) {
			return err
		}
	}
	return errors.Join(durable.SyncDir(files, d.path(inheritedDir, "log")), durable.SyncDir(files, d.path(inheritedDir, "state")), durable.SyncDir(files, dir))
}

// copyFile is sent only the pieces that differ from those that are here.
func (h *Host) copyFile(source string, request *pb.LegacyPieceRequest, size int64) (err error) {
	file, err := h.config.FS.OpenReadWrite(h.disk.path(inheritedDir, request.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	buffer := make([]byte, min(size, pieceBytes))
	for ; request.Offset < size; request.Offset += pieceBytes {
		held := buffer[:min(size-request.Offset, pieceBytes)]
		n, _ := file.ReadAt(held, request.Offset) // What cannot be read differs.
		sum := sha256.Sum256(held[:n])
		request.Length, request.Held = uint32(len(held)), sum[:]
		ctx, cancel := wire.WithSilenceLimit(h.life, pieceTimeout)
		piece, err := askPiece.Call(ctx, h.config.Node, source, request)
		if cancel(); err != nil {
			return fmt.Errorf("%w: %w", errSource, err)
		}
		if len(piece.Data) == 0 {
			continue
		}
		if _, err := file.WriteAt(piece.Data, request.Offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// takeSeat makes the directory hold the data of the roster's seat, or none. After a crash it begins
// again, since the roster is stored. An heir that has yet to copy stays a spare.
func (d *disk) takeSeat(log *slog.Logger) error {
	old := d.identity.Load()
	tenure := roster.Tenure(old.Roster, old.Address)
	if old.Tenure == tenure {
		return nil
	}
	if old.Tenure != 0 {
		log.Warn("this node's seat has gone to another, and its data will be dropped when that has caught up")
		if err := d.leaveSeat(); err != nil || tenure == 0 {
			return err
		}
	}
	id, err := readIdentity(d.fs, d.path(inheritedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return err
	}
	switch decided := id.GetTenure() == tenure; {
	case !decided && inheritance(d.identity.Load()) != nil:
		return nil
	case decided && id.Cluster != 0:
		id.Roster, err = old.Roster, d.linkParts(d.path(inheritedDir), d.dir)
	default:
		id, err = &pb.MetaIdentity{Roster: old.Roster, Address: old.Address, Tenure: tenure, Blank: true}, d.dropParts(d.dir)
	}
	if err != nil {
		return err
	}
	return d.storeIdentity(id)
}
