package load

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// featureScenarios lists those of holes, unnamed files, the sizes of directories and ACLs.
func featureScenarios() []func(*scenario) {
	all := []func(*scenario){punchHoles, linkUnnamed, countSizes}
	if possibleWays()[history.ViaUser] {
		all = append(all, changeACLs)
	}
	return all
}

func digest(data []byte) string {
	return fmt.Sprintf("%d bytes with CRC %08x", len(data), crc32.ChecksumIEEE(data))
}

// readDigest is read for a large file.
func (t step) readDigest() {
	t.ask(func(p place) (string, error) {
		data, err := p.readFile(p.at(t.e.Path))
		return digest(data), err
	})
}

// noise returns random bytes, of which none is zero.
func (s *scenario) noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(1 + s.random.IntN(255))
	}
	return data
}

// someRange returns a part of a file. It may start or end within a page, and may span objects.
func (s *scenario) someRange(size int) (offset, length int) {
	offset = s.random.IntN(size)
	offset -= offset % pick(s.random, []int{1, 4096, 1 << 20})
	return offset, min(size-offset, pick(s.random, []int{7, 5000, 70_000, 1 << 20}))
}

// punchHoles writes one range of a file, punches or zeroes another, and takes a snapshot before the close.
func punchHoles(s *scenario) {
	model := s.noise(pick(s.random, []int{3000, 200_000, 2_300_000}))
	s.save("f", string(model))
	var states []string
	for i := range 3 {
		writeAt, length := s.someRange(len(model))
		written := s.noise(length)
		holeAt, length := s.someRange(len(model))
		mode := unix.FALLOC_FL_KEEP_SIZE | pick(s.random, []uint32{unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE})
		copy(model[writeAt:], written)
		clear(model[holeAt : holeAt+length])
		states = append(states, digest(model))
		s.change(history.Save, "f").holding(func(p place, meanwhile func() bool) (string, error) {
			return "", p.withFile(p.at("f"), unix.O_RDWR, func(fd int) error {
				err := writeAtOffset(fd, written, int64(writeAt))
				if err == nil {
					err = again(func() error { return unix.Fallocate(fd, mode, int64(holeAt), int64(length)) })
				}
				if err == nil {
					meanwhile()
				}
				return err
			})
		}, func() { s.snapshot(fmt.Sprint(i)) })
		s.step(history.Peek, "f").want("S56", states[i]).readDigest()
	}
	for i, state := range states {
		s.step(history.Review, inSnapshot(fmt.Sprint(i), "f")).want("S56", state).readDigest()
	}
}

// linkUnnamed writes an O_TMPFILE file, and links it after a snapshot.
func linkUnnamed(s *scenario) {
	const linked = "linked"
	data, syncs := s.noise(pick(s.random, []int{10, 5000, 400_000})), s.random.IntN(2) == 0
	writer := s.change(history.Save, "f")
	writer.holding(func(p place, meanwhile func() bool) (answer string, err error) {
		err = p.withFile(p.dir, unix.O_TMPFILE|unix.O_RDWR, func(fd int) error {
			err := writeAtOffset(fd, data, 0)
			if err == nil && syncs {
				err = again(func() error { return unix.Fsync(fd) })
			}
			if err != nil || !meanwhile() {
				return err
			}
			answer = linked
			return again(func() error {
				return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", fd), unix.AT_FDCWD, p.at("f"), unix.AT_SYMLINK_FOLLOW)
			})
		})
		return answer, err
	}, func() {
		s.snapshot("before")
		s.step(history.Stat, ".").want("S57", history.Amount{}.String()).size()
	})
	s.step(history.Review, inSnapshot("before", "")).want("S57", "").describe()
	if writer.e.Data == linked {
		s.snapshot("after")
		s.step(history.Review, inSnapshot("after", "f")).want("S57", digest(data)).readDigest()
		s.step(history.Stat, ".").want("S57", history.Amount{Bytes: uint64(len(data)), Files: 1}.String()).size()
	}
}

// describe reads all files of the step's directory.
func (t step) describe() string {
	return t.ask(func(p place) (string, error) { return p.describe(t.e.Path) })
}

// size asks what "realmfs du" does about the step's directory.
func (t step) size() {
	t.ask(func(p place) (string, error) {
		size, err := t.load.Keeper.Size(p.at(t.e.Path))
		return size.String(), err
	})
}

// countSizes links, moves, rewrites and rolls back. After each change, every directory's size must equal a walk.
func countSizes(s *scenario) {
	check := func() {
		for _, dir := range []string{".", "a", "b"} {
			walked := s.step(history.Readdir, dir).ask(func(p place) (string, error) {
				var sum history.Amount
				err := p.measure(p.at(dir), map[uint64]bool{}, &sum)
				return sum.String(), err
			})
			s.step(history.Stat, dir).want("D1", walked).size()
		}
	}
	save := func(name string) { s.save(name, strings.Repeat("x", s.random.IntN(20_000))) }
	s.makeDirs("a", "b", "a/d")
	save("a/d/f")
	save("b/g")
	s.change(history.Link, "a/alias").do(func(p place) error {
		return again(func() error { return unix.Link(p.at("a/d/f"), p.at("a/alias")) })
	})
	s.snapshot("old")
	changes := []func(){
		func() { s.change(history.Rename, "a/d").rename("b/d", 0) },
		func() { s.change(history.Rename, "b/g").rename("a/alias", 0) },
		func() { save("a/alias") },
	}
	for _, i := range s.random.Perm(len(changes)) {
		changes[i]()
		check()
	}
	s.step(history.Rollback, ".").rollBack(nil)
	check()
}

// auditSizes compares the size of the whole tree with a walk, once nothing changes it.
func (c *client) auditSizes() error {
	var walked history.Amount
	if err := c.measure(".", map[uint64]bool{}, &walked); err != nil {
		return err
	}
	e := &history.Event{Kind: history.Stat, Area: "audit" + history.ScenarioArea, Path: ".", Promise: "D1", Want: []string{walked.String()}}
	c.observe(e, func() error {
		size, err := c.load.Keeper.Size(c.Dir)
		e.Data = size.String()
		return err
	})
	return nil
}

// aclFor returns an access ACL, as Linux encodes it, that gives all but the ordinary user the right to read and search.
func aclFor(userMayRead bool) []byte {
	const version, owner, user, group, mask, others, readAndSearch = 2, 0x01, 0x02, 0x04, 0x10, 0x20, 5
	acl := binary.LittleEndian.AppendUint32(nil, version)
	for _, tag := range []uint32{owner, user, group, mask, others} {
		rights, id := uint32(readAndSearch), uint32(math.MaxUint32)
		if tag == user {
			if id = ordinaryUser; !userMayRead {
				rights = 0
			}
		}
		acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, tag|rights<<16), id)
	}
	return acl
}

// changeACLs shuts a user out of a file or its directory and lets them in again, with snapshots in between, and rolls back.
func changeACLs(s *scenario) {
	const attribute = "system.posix_acl_access"
	try := func(name, answer string) {
		for _, m := range s.load.mounts {
			s.step(history.Peek, name).on(m).want("S55", answer).ask(func(p place) (string, error) {
				var data []byte
				err := asUser(func() (err error) { data, err = p.readFile(s.area.path(name)); return err })
				return string(data), err
			})
		}
	}
	subject := pick(s.random, []string{"d", "d/f"})
	set := func(userMayRead bool) {
		s.change(history.Chmod, subject).call(func(path string) error { return unix.Setxattr(path, attribute, aclFor(userMayRead), 0) })
	}
	s.makeDirs("d")
	s.chmod("d", 0o755)
	if s.publish("d/f"); s.random.IntN(2) == 0 {
		set(true) // The next ACL then leaves the mode as it is.
	}
	rest(s.ctx, about(s.random, 25*pace)) // After a second of quiet, a mount may take a read lease.
	try("d/f", "old")
	set(false)
	try("d/f", "EACCES")
	if s.snapshot("old"); s.random.IntN(2) == 0 {
		set(true)
	} else {
		s.change(history.Chmod, subject).call(func(path string) error { return unix.Removexattr(path, attribute) })
	}
	try("d/f", "old")
	try(inSnapshot("old", "d/f"), "EACCES")
	s.step(history.Rollback, ".").rollBack(nil)
	try("d/f", "EACCES")
}
