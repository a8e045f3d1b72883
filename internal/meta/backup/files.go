// Package backup writes the metadata of a running cluster to a directory, and rebuilds
// meta nodes from it. File data is not copied: the stores keep what a backup names until
// that backup expires.
//
// A backup is one cut, which is the state of every Raft group as it applied one event of
// the timeline. The destination holds a directory for each:
//
//	20270105T003000Z-1234/           the time and the position of the cut
//	    manifest                     | format (4) | pb.BackupManifest | SHA-256 of all before it |
//	    group-0, group-1, ...        gzip of pb.CutPage messages, each after its length
//	20270106T003000Z-5678.partial/   one that is being written, or was interrupted
//
// The manifest has the checksums of the other files, and is written last. A directory gets
// its final name only once the timeline has recorded that the backup is complete.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

const (
	format        = 1
	manifestFile  = "manifest"
	lockFile      = "LOCK"
	partialSuffix = ".partial"
)

var namePattern = regexp.MustCompile(`^\d{8}T\d{6}Z-(\d+)(\.partial)?$`)

func nameOf(backup *pb.Backup) string {
	return fmt.Sprintf("%s-%d", time.Unix(0, backup.Time).UTC().Format("20060102T150405Z"), backup.Position)
}

func partName(group realm.Shard) string { return fmt.Sprint("group-", group) }

// entry is the directory of one backup in a destination.
type entry struct {
	path     string
	position uint64
	partial  bool
}

// list returns the backups in a destination, oldest first. It ignores all other names.
func list(files vfs.FS, destination string) ([]entry, error) {
	names, err := files.List(destination)
	var entries []entry
	for _, name := range slices.Sorted(slices.Values(names)) {
		match := namePattern.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		position, _ := strconv.ParseUint(match[1], 10, 64) // One that overflows is merely the newest.
		entries = append(entries, entry{files.PathJoin(destination, name), position, match[2] != ""})
	}
	// Positions rise even if the clock is put back.
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.position, b.position) })
	return entries, err
}

func encodeManifest(manifest *pb.BackupManifest) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, format), manifest)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...), err
}

func readManifest(files vfs.FS, dir string) (*pb.BackupManifest, error) {
	file, err := files.Open(files.PathJoin(dir, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the backup in %s is incomplete: it has no manifest", dir)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, wire.MaxMessage))
	if err != nil {
		return nil, err
	}
	end := max(len(data)-sha256.Size, 0)
	if sum := sha256.Sum256(data[:end]); end < 4 || !bytes.Equal(sum[:], data[end:]) {
		return nil, damaged(dir, "its manifest fails its checksum")
	}
	if version := binary.BigEndian.Uint32(data); version != format {
		return nil, fmt.Errorf("the backup in %s has format %d, and this program knows only %d: use the release that wrote it", dir, version, format)
	}
	manifest := &pb.BackupManifest{}
	err = proto.Unmarshal(data[4:end], manifest)
	if err != nil || manifest.Backup == nil || roster.Check(manifest.Roster) != nil || len(manifest.Parts) != int(manifest.Roster.Shards)+1 {
		return nil, damaged(dir, "its manifest makes no sense")
	}
	return manifest, nil
}

func damaged(dir, reason string) error {
	return fmt.Errorf("the backup in %s is damaged: %s", dir, reason)
}

// Backup is one whose files have been read and found sound.
type Backup struct {
	Path     string
	Manifest *pb.BackupManifest
	files    vfs.FS
}

// Open reads a backup through, and checks every byte. The path is the directory of one
// backup, or a destination, of which it takes the newest that is complete.
func Open(files vfs.FS, path string) (*Backup, error) {
	entries, err := list(files, path)
	if err != nil {
		return nil, fmt.Errorf("there is no backup to read: %w", err)
	}
	if len(entries) > 0 {
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.partial })
		if len(entries) == 0 {
			return nil, fmt.Errorf("every backup in %s is incomplete", path)
		}
		path = entries[len(entries)-1].path
	}
	b, err := openOne(files, path, func() error { return nil })
	if err != nil && len(entries) > 1 {
		err = fmt.Errorf("%w; the one before it is %s", err, entries[len(entries)-2].path)
	}
	return b, err
}

func openOne(files vfs.FS, dir string, afterPage func() error) (*Backup, error) {
	manifest, err := readManifest(files, dir)
	if err != nil {
		return nil, err
	}
	if needs := level.Level(manifest.Backup.Level); needs > level.Highest {
		return nil, fmt.Errorf("the backup in %s has format level %d, and this program knows only up to %d: use the release that wrote it", dir, needs, level.Highest)
	}
	b := &Backup{dir, manifest, files}
	for group := range realm.Shard(len(manifest.Parts)) {
		for _, err := range b.pages(group) {
			if err := errors.Join(err, afterPage()); err != nil {
				return nil, err
			}
		}
	}
	return b, nil
}

// pages yields the state of a group. The checksum is compared after the last page, so
// what was read counts only if no error follows.
func (b *Backup) pages(group realm.Shard) iter.Seq2[*pb.CutPage, error] {
	return func(yield func(*pb.CutPage, error) bool) {
		if err := b.readPart(group, func(page *pb.CutPage) bool { return yield(page, nil) }); err != nil {
			yield(nil, damaged(b.Path, fmt.Sprintf("%s: %v", partName(group), err)))
		}
	}
}

func (b *Backup) readPart(group realm.Shard, use func(*pb.CutPage) bool) error {
	file, err := b.files.Open(b.files.PathJoin(b.Path, partName(group)))
	if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	unpacked, err := gzip.NewReader(io.TeeReader(file, sum))
	if err != nil {
		return err
	}
	for reader := bufio.NewReader(unpacked); ; {
		page := &pb.CutPage{}
		err := protodelim.UnmarshalOptions{MaxSize: wire.MaxMessage}.UnmarshalFrom(reader, page)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil || !use(page) {
			return err
		}
	}
	if !bytes.Equal(sum.Sum(nil), b.Manifest.Parts[group].Sha256) {
		return errors.New("it fails its checksum")
	}
	return nil
}
