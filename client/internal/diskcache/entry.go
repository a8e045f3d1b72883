package diskcache

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// An entry is one file. Its name is the SHA-256 of its key, and the first byte of that
// chooses one of 256 directories, the buckets.
//
//	+-----------------------------------+---------------------+
//	| 16 checksums, one for each 64 KiB | up to 1 MiB of data |
//	+-----------------------------------+---------------------+
//
// A checksum is a CRC-32C, little-endian. Besides its block, it covers the entry's name, the block's
// number and the length of the data. So a file that is cut short, or has another's contents, fails too.
type entry [sha256.Size]byte

const (
	blockSize  = wire.ChecksumBlock
	headerSize = 4 * realm.ObjectSize / blockSize
	// A file's mtime tells when it was last used, to within touchAfter.
	touchAfter = time.Minute
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the file does not match its checksums")
)

func entryOf(key Key) entry {
	encoded, err := binary.Append(nil, binary.LittleEndian, key)
	if err != nil {
		panic(err) // A key has only numbers of fixed size.
	}
	return sha256.Sum256(encoded)
}

func (e entry) bucket() uint8 { return e[0] }

func (e entry) path() string { return fmt.Sprintf("%s/%x", bucketPath(e.bucket()), e[1:]) }

func bucketPath(bucket uint8) string { return fmt.Sprintf("%02x", bucket) }

// checksums returns the encoded checksums of some blocks, given the first one's number and the length of all the data.
func (e entry) checksums(data []byte, first, total uint32) (sums []byte) {
	for block := range slices.Chunk(data, blockSize) {
		place := binary.LittleEndian.AppendUint64(e[:], uint64(first)<<32|uint64(total))
		sums = binary.LittleEndian.AppendUint32(sums, crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, block))
		first++
	}
	return sums
}

func (e entry) write(file *os.File, data []byte) error {
	header := make([]byte, headerSize)
	copy(header, e.checksums(data, 0, uint32(len(data))))
	if _, err := file.Write(header); err != nil {
		return err
	}
	_, err := file.Write(data)
	return err
}

// read returns whole blocks, of which the last may be short.
func (e entry) read(root *os.Root, offset, length uint32) ([]byte, error) {
	file, err := root.Open(e.path())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	total := info.Size() - headerSize
	if total <= int64(offset) || total > realm.ObjectSize {
		return nil, errDamaged
	}
	header, data := make([]byte, headerSize), make([]byte, min(length, uint32(total)-offset))
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	}
	if _, err := file.ReadAt(data, headerSize+int64(offset)); err != nil {
		return nil, err
	}
	first := offset / blockSize
	sums := e.checksums(data, first, uint32(total))
	if !slices.Equal(sums, header[4*first:][:len(sums)]) {
		return nil, errDamaged
	}
	if now := time.Now(); now.Sub(info.ModTime()).Abs() > touchAfter {
		_ = root.Chtimes(e.path(), now, now) // At worst it is evicted early.
	}
	return data, nil
}
