package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire"
)

// Pebble takes rot near the end of its write-ahead log or of its manifest for a
// torn write, and opens without what follows. So each write of the Raft log carries
// a stamp, under stampKey:
//
//	| salt (8) | number of the write (8) | shape of the logs (8) | CRC-32 (4) |
//
// A write begins only when the one before is synced, so a whole stamp anywhere in
// the files proves that much. For the last write, the mark file gets a copy of its
// stamp once the log is at rest. A log that opens with less than is proven, or in
// another shape than its stamp says, is damaged. The salt keeps a client's bytes
// from passing for a stamp.
type stamp struct{ salt, number, shape uint64 }

const (
	stampSize = 28
	markFile  = "synced"
	// The mark is written after restAfter without a write, and once in markEvery in
	// any case. More often would put its syncs in the way of the log's.
	restAfter = time.Second
	markEvery = time.Minute
)

func stampKey() []byte { return groupKey(0, stampKind) }

func (s stamp) encode() []byte {
	data := binary.BigEndian.AppendUint64(encodePair(s.salt, s.number), s.shape)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// decodeStamp reads the stamp with which the data begins.
func decodeStamp(data []byte) (s stamp, ok bool) {
	be := binary.BigEndian
	if len(data) < stampSize || be.Uint32(data[stampSize-4:]) != crc32.ChecksumIEEE(data[:stampSize-4]) {
		return stamp{}, false
	}
	return stamp{be.Uint64(data), be.Uint64(data[8:]), be.Uint64(data[16:])}, true
}

// shape is a log's share of the sum in a stamp.
func (a entryID) shape() uint64 { return a.term<<40 + a.index }

func (h *Host) shape() (sum uint64) {
	for _, g := range h.groups {
		sum += g.log.last().shape()
	}
	return sum
}

// proveSynced returns how far the log is known to have been synced. It leaves that
// in the mark file, because opening the log destroys the evidence.
func (d *disk) proveSynced() (stamp, error) {
	data, err := d.readFile(markFile)
	if errors.Is(err, fs.ErrNotExist) {
		mark := stamp{salt: nonce()}
		return mark, durable.WriteFile(d.fs, d.dir, markFile, mark.encode())
	} else if err != nil {
		return stamp{}, err
	}
	mark, ok := decodeStamp(data)
	if !ok {
		return stamp{}, damaged("the file %q fails its checksum", markFile)
	}
	names, err := d.fs.List(d.path("log"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stamp{}, err
	}
	marked, salt := mark.number, data[:8]
	for _, name := range names {
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		rest, err := d.readFile(path.Join("log", name))
		if err != nil {
			return stamp{}, err
		}
		for at := bytes.Index(rest, salt); at >= 0; at = bytes.Index(rest, salt) {
			if found, ok := decodeStamp(rest[at:]); ok && found.number > mark.number {
				mark.number = found.number - 1
			}
			rest = rest[at+1:]
		}
	}
	if mark.number == marked {
		return mark, nil
	}
	return mark, durable.WriteFile(d.fs, d.dir, markFile, mark.encode())
}

// readStamp returns the open log's last stamp, with the salt for the next.
func (d *disk) readStamp(proven stamp) (stamp, error) {
	value, closer, err := d.log.Get(stampKey())
	var last stamp
	if err == nil {
		last, _ = decodeStamp(value) // Pebble has checked it.
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return stamp{}, err
	}
	if last.number < proven.number {
		return stamp{}, damaged("the Raft log ends at write %d, though %d had been synced", last.number, proven.number)
	}
	last.salt = proven.salt
	return last, nil
}

// checkShape finds a log that has its end, but has lost a table before it.
func (h *Host) checkShape() error {
	var found uint64
	for _, g := range h.groups {
		found += g.log.found.shape()
	}
	if last := h.disk.opened; last.number != 0 && found != last.shape {
		return damaged("the Raft log has lost entries from before its last write")
	}
	return nil
}

func (d *disk) writeMark(synced uint64) error {
	return durable.WriteFile(d.fs, d.dir, markFile, stamp{salt: d.opened.salt, number: synced}.encode())
}

// keepMark lets the mark file follow the log.
func (h *Host) keepMark() {
	var marked, seen uint64
	for last := time.Now(); wire.Sleep(h.life, restAfter) == nil; {
		synced := h.disk.synced.Load()
		if synced > marked && (synced == seen || time.Since(last) >= markEvery) {
			if err := h.disk.writeMark(synced); err != nil {
				h.stop(err)
			}
			marked, last = synced, time.Now()
		}
		seen = synced
	}
}
