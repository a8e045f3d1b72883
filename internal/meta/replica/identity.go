package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A data directory holds:
//
//	LOCK
//	raft/identity   whose it is, and the roster
//	raft/log/       the Raft log of all groups (log.go)
//	raft/synced     how far the log is known to be durable (stamp.go)
//	raft/state/     their state (apply.go)
//	raft/archive/N/ older log of tenure N, while some member lacks it (truncation.go)
//	raft/incoming/  state transfers under way; emptied at each start
//	raft/former-N/  the first four as they were when tenure N ended (drain_source.go)
//	raft/inherited/ a copy of another node's, until it takes their place (drain_target.go)
//	raft/DAMAGED    if present: why the next start must set raft/ aside
//	raft/UNREADABLE the same after a refused read, but only if the others have their data (refill.go)
//	raft/LEFT-OUT   the same for sound data, and removed as that is set aside (left_out.go)
//	damaged-N/      a former raft/, which only an operator removes or puts back
//	replaced-N/     likewise, from before a backup was restored (rebuild.go)
//	restoring/      the next raft/, while a backup is being restored
//	FOUND           if present: a new cluster may be founded (founding.go)
//
// The identity file's version covers all of it. Every version keeps this frame,
// so that a newer format is never taken for damage:
//
//	| version (4) | pb.MetaIdentity | CRC-32 of all before it (4) |
const (
	// Format is that version. It keeps out the releases that know no level.
	Format = 9

	dataDir        = "raft"
	identityFile   = "identity"
	damagedFile    = "DAMAGED"
	unreadableFile = "UNREADABLE"
	leftOutFile    = "LEFT-OUT"
	incomingDir    = "incoming"
	archiveDir     = "archive"

	maxFileBytes = 256 << 20 // More than the largest write-ahead log.
)

// olderFormats are those of the releases that stored no level. Their files have today's layout.
var olderFormats = map[uint32]level.Level{5: level.Disk5, 6: level.Disk6, 8: level.One}

// Origin is the group's level.Origin. A member knows it before it is sent any command.
func (g *Group) Origin() level.Level {
	if origin, older := olderFormats[g.host.identity().FirstFormat]; older {
		return origin
	}
	return level.One
}

// ErrDamaged marks data that cannot be used, and that the others can replace. If
// it ends Run, the caller may close the host and open another, which starts empty.
var ErrDamaged = errors.New("the data is unusable")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

func encodeIdentity(id *pb.MetaIdentity) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, Format), id)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), err
}

func decodeIdentity(data []byte) (*pb.MetaIdentity, error) {
	end := len(data) - 4
	if end < 4 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, damaged("the identity file fails its checksum")
	}
	version := binary.BigEndian.Uint32(data)
	_, older := olderFormats[version]
	if version != Format && !older {
		return nil, fmt.Errorf("it has format version %d, which this program does not know: run the release that wrote it", version)
	}
	id := &pb.MetaIdentity{}
	undecoded := proto.Unmarshal(data[4:end], id)
	if err := roster.Level(id.Roster).Check(); err != nil { // First, since a later roster may make no sense to this program.
		return nil, err
	}
	if undecoded != nil || id.Roster == nil || id.Roster.Version != 0 && roster.Check(id.Roster) != nil {
		return nil, damaged("the identity file makes no sense")
	}
	if older && id.Cluster != 0 {
		id.FirstFormat = version
	}
	return id, nil
}

// disagreement says why two nodes cannot be of one cluster, if they cannot.
func disagreement(own, other *pb.Cluster) error {
	switch {
	case own.Id != 0 && other.GetId() != 0 && own.Id != other.Id:
		return fmt.Errorf("it belongs to cluster %016x, not %016x", other.Id, own.Id)
	case own.Version != roster.Founding || other.GetVersion() != roster.Founding:
	case !slices.Equal(own.Metas, other.Metas):
		return fmt.Errorf("its list of meta nodes is %v, not %v", other.Metas, own.Metas)
	case own.Shards != other.Shards:
		return fmt.Errorf("it has %d shards, not %d", other.Shards, own.Shards)
	case own.Id == other.Id && !sameCrewSize(own, other):
		// A cluster that has formed keeps its crews. The release that founded it may have had another default.
		return errors.New("its crews are of another size (--seats)")
	}
	return nil
}

func sameCrewSize(a, b *pb.Cluster) bool {
	return len(roster.CrewOf(a, realm.Timeline).GetSeats()) == len(roster.CrewOf(b, realm.Timeline).GetSeats())
}

// loadIdentity checks that the directory is this member's, or makes it so if
// it is nobody's.
func (d *disk) loadIdentity(want *pb.MetaIdentity) error {
	names, err := d.fs.List(d.dir)
	if err != nil {
		return err
	}
	if !slices.Contains(names, identityFile) {
		if slices.Contains(names, "log") || slices.Contains(names, "state") {
			return damaged("the identity file is missing")
		}
		return d.storeIdentity(want)
	}
	id, err := readIdentity(d.fs, d.dir)
	if err != nil {
		return err
	}
	if was := id.Roster; id.Cluster == 0 && was.Id == 0 && slices.Equal(was.Metas, want.Roster.Metas) && was.Shards == want.Roster.Shards {
		id.Roster = want.Roster // It holds nothing yet, and may have waited under another default size of crews.
	}
	if err := disagreement(want.Roster, id.Roster); err != nil {
		return fmt.Errorf("%w: start the node as it was first started, or give it another directory", err)
	}
	if id.Address != want.Address {
		return fmt.Errorf("it belongs to meta node %s, not %s: give each node its own directory", id.Address, want.Address)
	}
	if err := cmp.Or(d.checkDamagedMark(names), d.takeLeftOutMark(names)); err != nil {
		return err
	}
	if slices.Contains(names, unreadableFile) {
		d.watchdog.refused.Store(true)
		reason, _ := d.readFile(unreadableFile) // Only for the log.
		return damaged("an earlier run found that %s", reason)
	}
	d.identity.Store(id)
	return d.shutOutOlderReleases()
}

// shutOutOlderReleases comes before anything else in their directory is changed. It is all that a
// member converts by itself, and takes one atomic write.
func (d *disk) shutOutOlderReleases() error {
	data, err := d.readFile(identityFile)
	if err != nil || bytes.HasPrefix(data, binary.BigEndian.AppendUint32(nil, Format)) {
		return err
	}
	return d.storeIdentity(d.identity.Load())
}

func (d *disk) storeIdentity(id *pb.MetaIdentity) error {
	if err := writeIdentity(d.fs, d.dir, id); err != nil {
		return err
	}
	d.identity.Store(id)
	return nil
}

func writeIdentity(files vfs.FS, dir string, id *pb.MetaIdentity) error {
	data, err := encodeIdentity(id)
	if err == nil {
		err = durable.WriteFile(files, dir, identityFile, data)
	}
	if err != nil {
		return fmt.Errorf("writing the identity file: %w", err)
	}
	return nil
}

func readIdentity(files vfs.FS, dir string) (*pb.MetaIdentity, error) {
	data, err := readFile(files, files.PathJoin(dir, identityFile))
	if err != nil {
		return nil, err
	}
	return decodeIdentity(data)
}

// changeIdentity stores what change makes of a copy of the identity, unless
// change fails. A failure to store it stops the host.
func (d *disk) changeIdentity(change func(*pb.MetaIdentity) error) error {
	if _, open := <-d.identityTurn; !open {
		return errStopped
	}
	defer func() { d.identityTurn <- struct{}{} }()
	id := proto.CloneOf(d.identity.Load())
	if err := change(id); err != nil || proto.Equal(id, d.identity.Load()) {
		return err
	}
	err := d.storeIdentity(id)
	if err != nil {
		d.fail(err)
	}
	return err
}

// condemn stops the host, and makes its next start an empty one.
func (d *disk) condemn(reason string) error { return d.condemnAs(d.damageMark(), reason) }

func (d *disk) condemnAs(mark, reason string) error {
	err := d.recordDamage(mark, reason)
	d.fail(err)
	return err
}

// damageMark names the file that records rot. Once a read has been refused, what looks like rot may be only that.
func (d *disk) damageMark() string {
	if d.watchdog.refused.Load() {
		return unreadableFile
	}
	return damagedFile
}

// recordDamage returns ErrDamaged once the directory says so, whoever wrote that.
func (d *disk) recordDamage(mark, reason string) error {
	if !d.condemned.Swap(true) {
		d.unrecorded = durable.WriteFile(d.fs, d.dir, mark, []byte(reason))
		close(d.recorded)
	}
	if <-d.recorded; d.unrecorded != nil {
		return fmt.Errorf("%s, and that cannot be recorded: %w", reason, d.unrecorded)
	}
	return damaged("%s", reason)
}

func setAside(config Config, reason error) error {
	if crew, _ := roster.Seat(config.Founding, config.Self); len(crew.GetSeats()) == 1 {
		return fmt.Errorf("%w; there is no other meta node to recover from, so restore the directory from a backup", reason)
	}
	aside, err := moveAside(config.FS, config.Dir, "damaged-")
	advice := "remove it when that is done"
	if errors.Is(reason, errLeftOutDisk) {
		advice = "it is sound, and may have changes that they lack: keep it until the recovery is accepted"
	}
	config.Log.Error("setting this node's data aside, to recover from the others; "+advice, "reason", reason, "aside", aside)
	return err
}

// moveAside gives a directory's data the first free name with a prefix, and returns its path.
func moveAside(files vfs.FS, dir, prefix string) (string, error) {
	for n := 1; ; n++ {
		aside := files.PathJoin(dir, fmt.Sprint(prefix, n))
		if _, err := files.Stat(aside); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if err := files.Rename(files.PathJoin(dir, dataDir), aside); err != nil {
			return "", err
		}
		return aside, durable.SyncDir(files, dir)
	}
}

// readSetAside returns the identity of each directory that was set aside, or nil where it cannot be read.
func readSetAside(config Config) (ids []*pb.MetaIdentity, err error) {
	names, err := config.FS.List(config.Dir)
	for _, name := range names {
		if strings.HasPrefix(name, "damaged-") {
			id, _ := readIdentity(config.FS, config.FS.PathJoin(config.Dir, name))
			ids = append(ids, id)
		}
	}
	return ids, err
}

func lockDir(files vfs.FS, dir string) (io.Closer, error) {
	if err := makeDir(files, dir); err != nil {
		return nil, err
	}
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		own := slices.Contains([]string{"LOCK", "lost+found", roster.FoundFile, restoringDir}, name) ||
			strings.HasPrefix(name, "damaged-") || strings.HasPrefix(name, replacedPrefix)
		if !own && !slices.Contains(names, dataDir) {
			return nil, fmt.Errorf("%s holds %q, and is not a meta node's data directory: give an empty one", dir, name)
		}
	}
	lock, err := files.Lock(files.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is it in use by another process? %w", dir, err)
	}
	return lock, nil
}

// makeDir makes a directory and its parents, so that they survive a crash.
func makeDir(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if _, err := files.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := makeDir(files, parent); err != nil {
		return err
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.SyncDir(files, parent)
}

func (d *disk) readFile(name string) ([]byte, error) { return readFile(d.fs, d.path(name)) }

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	return data, errors.Join(err, file.Close())
}
