package control

import (
	"encoding/binary"
	"math"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A command and its mount may be of levels 3 and 4. So a history travels in the counts of
// level 3, and the layouts here are fixed. Their fields are those of pb.Inode.

type listedStat struct {
	Ino, Size, Generation      uint64
	Atime, Mtime, Ctime        int64
	ReplacedSize, WrittenIndex uint64
	Mode, Rewrites             uint32
	Writing                    bool
}

type listedCounts struct {
	Removals        uint32
	_               uint64
	RemovedTime     int64
	PreviousMtime   int64
	EarlierSize     uint64
	WrittenMtime    int64
	Patches         uint32
	_, PatchedIndex uint64
}

func (m *message) setEntries(listed client.Page, withCounts bool) (err error) {
	page := frames.PageOf(listed)
	m.More = page.More
	for _, e := range append([]frames.Entry{page.Dir}, page.Entries...) {
		if len(m.Entries)+len(m.Removals)+len(m.Left)+len(m.Saves) > chunkSize || err != nil {
			m.More = true
			break
		}
		c := &pb.Inode{Mode: e.Mode, Ctime: e.Ctime}
		e.History.FillCounts(c)
		m.Entries, err = binary.Append(m.Entries, binary.LittleEndian, listedStat{
			Ino: e.Ino, Size: e.Size, Generation: e.Generation, Atime: e.Atime, Mtime: e.Mtime, Ctime: e.Ctime,
			ReplacedSize: c.ReplacedSize, WrittenIndex: c.WrittenIndex, Rewrites: c.Rewrites, Mode: e.Mode, Writing: e.Writing,
		})
		m.Entries = append(append(m.Entries, byte(len(e.Name))), e.Name...)
		m.Left, _ = binary.Append(m.Left, binary.LittleEndian, e.Abandoned) // These sizes are fixed.
		if withCounts {
			m.Saves = binary.LittleEndian.AppendUint32(m.Saves, e.History.Saves)
			m.Removals, _ = binary.Append(m.Removals, binary.LittleEndian, listedCounts{
				Removals: c.Removals, RemovedTime: c.RemovedTime, PreviousMtime: c.PreviousMtime, WrittenMtime: c.WrittenMtime, Patches: c.Patches,
			})
		}
	}
	return err
}

func (m *message) entries() (frames.Page, error) {
	var all []frames.Entry
	for rest, counts := m.Entries, m.Removals; len(rest) > 0 || len(all) == 0; {
		var s listedStat
		var c listedCounts
		statBytes, err := binary.Decode(rest, binary.LittleEndian, &s)
		countsBytes, otherErr := binary.Decode(counts, binary.LittleEndian, &c)
		rest, counts = rest[statBytes:], counts[countsBytes:]
		if err != nil || otherErr != nil && len(m.Removals) > 0 || len(rest) == 0 || len(rest) <= int(rest[0]) {
			return frames.Page{}, syscall.EPROTO
		}
		all = append(all, frames.Entry{
			Name: string(rest[1:][:rest[0]]),
			Stat: frames.Stat{
				Ino: s.Ino, Size: s.Size, Generation: s.Generation, Atime: s.Atime, Mtime: s.Mtime, Ctime: s.Ctime,
				Mode: s.Mode, Writing: s.Writing, Abandoned: len(all) < len(m.Left) && m.Left[len(all)] == 1,
			},
			History: wire.HistoryOf(&pb.Inode{
				Mtime: s.Mtime, Ctime: s.Ctime, Rewrites: s.Rewrites, Removals: c.Removals, ReplacedSize: s.ReplacedSize, EarlierSize: c.EarlierSize,
				PreviousMtime: c.PreviousMtime, WrittenMtime: c.WrittenMtime, Patches: c.Patches, PatchedIndex: c.PatchedIndex, WrittenIndex: s.WrittenIndex,
			}),
		})
		if last := len(all) - 1; 4*len(all) <= len(m.Saves) {
			all[last].History.Saves = binary.LittleEndian.Uint32(m.Saves[4*last:])
		}
		rest = rest[1:][rest[0]:]
	}
	return frames.Page{Dir: all[0], Entries: all[1:], More: m.More}, nil
}

// counts is the history in a request to set one.
type counts struct {
	Rewrites, Removals        uint32
	ReplacedSize, EarlierSize uint64
	RemovedTime, Previous     int64
	Amendments                struct {
		WrittenMtime                int64
		Patches                     uint32
		UnpatchedSize, PatchedIndex uint64
	}
	Unordered bool
}

func countsOf(history client.History) counts {
	c := history.Counts()
	all := counts{Rewrites: c.Rewrites, Removals: c.Removals, ReplacedSize: c.ReplacedSize, RemovedTime: c.RemovedTime, Previous: c.PreviousMtime, Unordered: c.Unordered}
	all.Amendments.WrittenMtime, all.Amendments.Patches = c.WrittenMtime, c.Patches
	return all
}

func (c counts) history(now int64) client.History {
	return wire.HistoryOf(&pb.Inode{
		Mtime: math.MaxInt64, Ctime: now, Rewrites: c.Rewrites, Removals: c.Removals, ReplacedSize: c.ReplacedSize, EarlierSize: c.EarlierSize,
		PreviousMtime: c.Previous, WrittenMtime: c.Amendments.WrittenMtime, Patches: c.Amendments.Patches,
	})
}
