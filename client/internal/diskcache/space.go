package diskcache

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// The file "usage" says how much each bucket holds. A process changes it, and creates or evicts
// entries, only while it has the lock on the directory. A count may be too high, since a file
// is replaced, or removed as damaged, without the lock. Eviction counts afresh whatever it looks at.

const (
	usageFile = "usage"
	buckets   = 256
	// diskBlock is the unit in which a file is taken to use the disk.
	diskBlock = 4096
	// Eviction looks at one bucket after another until it has seen sampleSize entries. It then
	// removes the least recently used one in evictOneIn, and no more than maxEvicted.
	sampleSize = 512
	evictOneIn = 16
	maxEvicted = 4096
	// The cache shrinks so as to leave the disk this share of its blocks, up to maxReserve bytes.
	reserveOneIn  = 20
	maxReserve    = 1 << 30
	reserveInodes = 1024
)

var errNoRoom = fmt.Errorf("the cache is empty, and its disk is still nearly full: %w", syscall.ENOSPC)

// usage is stored little-endian, followed by its CRC-32C.
type usage struct {
	Bytes [buckets]int64
	Next  uint8 // The bucket at which eviction goes on.
}

func (u *usage) total() (sum int64) {
	for _, bytes := range u.Bytes {
		sum += bytes
	}
	return sum
}

func onDisk(size int64) int64 { return (size + diskBlock - 1) / diskBlock * diskBlock }

// space is the directory, while this process has its lock.
type space struct {
	usage
	root *os.Root
	lock *os.File
}

// withSpace runs a change under the lock, and saves the counts even if the change fails.
func withSpace(root *os.Root, change func(*space) error) error {
	lock, err := root.Open(".")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	file, err := root.OpenFile(usageFile, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	s := &space{root: root, lock: lock}
	if !s.load(file) {
		for bucket := range buckets {
			if err := s.recount(uint8(bucket), func(candidate) {}); err != nil {
				return err
			}
		}
	}
	err = change(s)
	return errors.Join(err, s.save(file))
}

// load reports whether the file was sound.
func (u *usage) load(file *os.File) bool {
	size := binary.Size(u)
	encoded := make([]byte, size+4)
	_, err := file.ReadAt(encoded, 0)
	if err != nil || binary.LittleEndian.Uint32(encoded[size:]) != crc32.Checksum(encoded[:size], castagnoli) {
		return false
	}
	_, err = binary.Decode(encoded, binary.LittleEndian, u)
	return err == nil
}

func (u *usage) save(file *os.File) error {
	encoded, err := binary.Append(nil, binary.LittleEndian, u)
	if err == nil {
		_, err = file.WriteAt(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli)), 0)
	}
	return err
}

// create makes room for a file, and makes it. The file has its full size from the start, so that it
// is counted correctly while it is written without the lock. A file may be returned even with an error.
func (c *Cache) create(root *os.Root, bucket uint8, name string, size int64) (file *os.File, err error) {
	err = withSpace(root, func(s *space) (err error) {
		if err := s.shrinkTo(c.limit - onDisk(size) - diskBlock); err != nil {
			return err
		}
		if err := root.Mkdir(bucketPath(bucket), 0o700); err == nil {
			s.Bytes[bucket] = diskBlock
		}
		if file, err = root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		s.Bytes[bucket] += onDisk(size)
		return file.Truncate(size)
	})
	return file, err
}

// recountAll corrects counts that a power cut has left too low, and applies a size that has
// been reduced. It takes the lock for one bucket at a time, so that writes go on.
func (c *Cache) recountAll(root *os.Root) error {
	step := func(change func(*space) error) error {
		defer c.gate.enter()()
		return withSpace(root, change)
	}
	for bucket := 0; bucket < buckets && !c.closing.Load(); bucket++ {
		if err := step(func(s *space) error { return s.recount(uint8(bucket), func(candidate) {}) }); err != nil {
			return err
		}
	}
	return step(func(s *space) error { return s.shrinkTo(c.limit) })
}

// shrinkTo evicts until the cache holds no more than a limit, and the disk has its reserve.
func (s *space) shrinkTo(limit int64) error {
	tight := func() bool { return s.total() > limit || s.diskIsFull() }
	for tight() {
		victims, err := s.leastRecentlyUsed()
		if err != nil || !tight() { // The counts may only have been too high.
			return err
		}
		if len(victims) == 0 {
			return errNoRoom
		}
		for _, victim := range victims {
			if err := s.root.RemoveAll(path.Join(bucketPath(victim.bucket), victim.name)); err != nil {
				return err
			}
			s.Bytes[victim.bucket] -= victim.bytes
		}
	}
	return nil
}

func (s *space) diskIsFull() bool {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(s.lock.Fd()), &disk) != nil || disk.Blocks == 0 {
		return false
	}
	reserve := min(disk.Blocks/reserveOneIn, maxReserve/uint64(disk.Bsize))
	return disk.Bavail < reserve || disk.Ffree < min(disk.Files/reserveOneIn, reserveInodes)
}

// candidate is a file that could be evicted.
type candidate struct {
	bucket      uint8
	name        string
	used, bytes int64
}

// leastRecentlyUsed returns the oldest entries of the next few buckets. Entries fall into
// buckets at random, so those buckets are a fair sample of the whole cache.
func (s *space) leastRecentlyUsed() (oldest []candidate, err error) {
	keep := func(count int) {
		slices.SortFunc(oldest, func(a, b candidate) int { return cmp.Compare(a.used, b.used) })
		oldest = oldest[:min(count, len(oldest))]
	}
	seen := 0
	for visited := 0; visited < buckets && seen < sampleSize && err == nil; visited++ {
		err = s.recount(s.Next, func(c candidate) {
			seen++
			oldest = append(oldest, c)
			if len(oldest) == 2*maxEvicted {
				keep(maxEvicted)
			}
		})
		s.Next++
	}
	keep(min(seen/evictOneIn+1, maxEvicted))
	return oldest, err
}

// recount reads a bucket a little at a time, and shows each of its files to visit.
func (s *space) recount(bucket uint8, visit func(candidate)) error {
	dir, err := s.root.Open(bucketPath(bucket))
	if errors.Is(err, fs.ErrNotExist) {
		s.Bytes[bucket] = 0
		return nil
	} else if err != nil {
		return err
	}
	defer dir.Close()
	info, err := dir.Stat()
	if err != nil {
		return err
	}
	if !info.IsDir() {
		s.Bytes[bucket] = 0
		return s.root.Remove(bucketPath(bucket))
	}
	for bytes := onDisk(info.Size()); ; {
		files, err := dir.Readdir(sampleSize)
		for _, file := range files {
			bytes += onDisk(file.Size())
			visit(candidate{bucket, file.Name(), file.ModTime().UnixNano(), onDisk(file.Size())})
		}
		if errors.Is(err, io.EOF) {
			s.Bytes[bucket] = bytes
			return nil
		} else if err != nil {
			return err
		}
	}
}
