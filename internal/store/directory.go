package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/store/engine"
)

// stamp says whose a directory is. It is one line of text, the same in every
// format, and kept three times, since nothing else can be trusted without it:
//
//	realmfs store format 2 cluster 9f0c... id 3 salt 51e2... crc 1c291ca3
type stamp struct {
	Format  uint32
	Cluster uint64
	Store   uint32 // 0 until it has joined.
	Salt    uint64
}

const (
	stampLine = "realmfs store format %d cluster %016x id %d salt %016x"
	lockFile  = "LOCK"
	stampFile = "STORE"
	stampCopy = stampFile + ".copy"
	// farStamp outlasts damage to the directory in which the other two lie side by side.
	farStamp = engine.IndexDir + "/" + stampFile
	// asideSuffix and a number end the names of data that had no stamp.
	asideSuffix = ".unstamped-"
)

func (s stamp) encode() []byte {
	line := fmt.Appendf(nil, stampLine, s.Format, s.Cluster, s.Store, s.Salt)
	return fmt.Appendf(line, " crc %08x\n", crc32.ChecksumIEEE(line))
}

func decodeStamp(line []byte) (s stamp, ok bool) {
	_, err := fmt.Sscanf(string(line), stampLine, &s.Format, &s.Cluster, &s.Store, &s.Salt)
	return s, err == nil && bytes.Equal(line, s.encode())
}

// directory is a store's locked data directory.
type directory struct {
	fs     vfs.FS
	path   string
	lock   io.Closer
	stamp  stamp // Zero if there is none.
	copies int   // Of stampFile and stampCopy, that are sound and agree.
}

// openDirectory changes nothing in a directory that it refuses.
func openDirectory(disk vfs.FS, path string) (*directory, error) {
	if path == "" {
		return nil, errors.New("no data directory was given")
	}
	if err := disk.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("making the data directory: %w", err)
	}
	d := &directory{fs: disk, path: path}
	err := d.checkOwn()
	if err != nil {
		return nil, err
	}
	if d.lock, err = disk.Lock(disk.PathJoin(path, lockFile)); errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("locking the data directory: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the data directory %s is in use by another process: %w", path, err)
	}
	if err := d.readStamp(); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

// checkOwn refuses a directory that holds things but was never a store's.
func (d *directory) checkOwn() error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return fmt.Errorf("reading the data directory: %w", err)
	}
	if far, _ := d.readStampFile(farStamp); far != (stamp{}) || slices.Contains(names, stampFile) || slices.Contains(names, stampCopy) {
		return nil
	}
	for _, name := range names {
		base, _, _ := strings.Cut(name, asideSuffix)
		known := slices.Contains(engine.Files(), base) || name == probeFile || strings.HasPrefix(name, stampFile+".")
		// A store makes its lock first, so its other files never come without one.
		if own := known && slices.Contains(names, lockFile); !own && name != lockFile && name != "lost+found" {
			return fmt.Errorf("%s holds %q, and is not a store's data directory: give an empty one", d.path, name)
		}
	}
	return nil
}

// readStampFile returns zero if the file is missing or unsound.
func (d *directory) readStampFile(name string) (stamp, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return stamp{}, nil
	} else if err != nil {
		return stamp{}, err
	}
	line, err := io.ReadAll(io.LimitReader(file, 256))
	if err := errors.Join(err, file.Close()); err != nil {
		return stamp{}, fmt.Errorf("reading %s in %s: %w", name, d.path, err)
	}
	if s, ok := decodeStamp(line); ok {
		return s, nil
	}
	return stamp{}, nil
}

func (d *directory) readStamp() error {
	var unread error
	for _, name := range []string{stampFile, stampCopy, farStamp} {
		s, err := d.readStampFile(name)
		unread, d.stamp = errors.Join(unread, err), cmp.Or(d.stamp, s)
		if s != (stamp{}) && s == d.stamp && name != farStamp {
			d.copies++
		}
	}
	if d.stamp == (stamp{}) {
		return unread
	}
	if d.stamp.Format != engine.Format {
		return fmt.Errorf("%s has format %d, and this version of realmfs knows only format %d: "+
			"run the release that wrote it, since it may have the last copy of some data",
			d.path, d.stamp.Format, engine.Format)
	}
	return nil
}

// setAside moves data that has no stamp out of the way. It cannot be used, since it may be another
// cluster's, under the same version numbers. It cannot be deleted, since it may be a last copy.
func (d *directory) setAside(log *slog.Logger) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	for _, name := range engine.DataFiles() {
		if !slices.Contains(names, name) {
			continue
		}
		aside := name + asideSuffix + "1"
		for n := 2; slices.Contains(names, aside); n++ {
			aside = fmt.Sprint(name, asideSuffix, n)
		}
		if err := d.fs.Rename(d.fs.PathJoin(d.path, name), d.fs.PathJoin(d.path, aside)); err != nil {
			return fmt.Errorf("setting aside data whose stamp is lost: %w", err)
		}
		log.Error("set aside data whose stamp is lost; repair will refill the store: delete it once 'realmfs fsck' finds nothing lost",
			"path", d.fs.PathJoin(d.path, aside))
	}
	return nil
}

// claim stamps the directory for a cluster, unless it has a stamp.
func (d *directory) claim(cluster uint64, log *slog.Logger) error {
	if d.stamp != (stamp{}) {
		if d.copies == 0 {
			return d.writeStamp(d.stamp) // A rebuild of the index would take the last one with it.
		}
		return nil
	}
	if err := d.setAside(log); err != nil {
		return err
	}
	// These may tell of another cluster too, and this one would take that for a history that it has lost.
	for _, name := range []string{witnessFile, eraFile, restoresFile} {
		if err := d.fs.RemoveAll(d.fs.PathJoin(d.path, name)); err != nil {
			return err
		}
	}
	// The directory itself, and those above it, may be new too.
	for path := d.path; ; path = d.fs.PathDir(path) {
		if err := durable.SyncDir(d.fs, path); err != nil && path == d.path {
			return err
		} else if path == d.fs.PathDir(path) {
			break
		}
	}
	return d.writeStamp(stamp{Format: engine.Format, Cluster: cluster, Salt: rand.Uint64()})
}

func (d *directory) setStore(id uint32) error {
	if d.stamp.Store == id && d.copies == 2 {
		return nil
	}
	s := d.stamp
	s.Store = id
	return d.writeStamp(s)
}

// keepFarStamp needs an engine that is open.
func (d *directory) keepFarStamp() error {
	if far, _ := d.readStampFile(farStamp); far == d.stamp {
		return nil
	}
	return durable.WriteFile(d.fs, d.fs.PathJoin(d.path, engine.IndexDir), stampFile, d.stamp.encode())
}

func (d *directory) writeStamp(s stamp) error {
	for _, name := range []string{stampFile, stampCopy} {
		if err := durable.WriteFile(d.fs, d.path, name, s.encode()); err != nil {
			return fmt.Errorf("stamping %s: %w", d.path, err)
		}
	}
	d.stamp, d.copies = s, 2
	return nil
}

// writeMessage replaces a file by a message and its checksum.
func (d *directory) writeMessage(name string, message proto.Message) error {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.fs, d.path, name, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// readMessage reads what writeMessage wrote. It leaves the message empty if there is no such file.
func (d *directory) readMessage(name string, message proto.Message) error {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // The checksum tells.
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return fmt.Errorf("%s in %s is damaged", name, d.path)
	}
	return proto.Unmarshal(data[:end], message)
}
