package reader

import (
	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A handle that has read more than streamAfter bytes in a row fetches whole objects, and reads ahead. So does one that
	// has read kernelRead bytes from the file's start. Others fetch blocks, so that a random read moves little.
	streamAfter = 2 * kernelRead
	// kernelRead is how much the kernel reads at a time, ahead of a stream or around a page fault.
	kernelRead = 128 << 10
	blockSize  = wire.ChecksumBlock
)

// Pattern tells a handle's streaming reads from its random ones. The handle's lock guards it.
type Pattern struct {
	NoReadAhead bool
	next, run   uint64
	page        uint64 // The latest that PageAhead has returned.
}

// Request is one read of a handle.
type Request struct {
	offset, length uint64
	run            uint64 // How many bytes the handle has read in a row, with these.
	noReadAhead    bool
}

// Next notes a read. The kernel's own read-ahead arrives a little out of order, so a large read
// continues a run if it is merely near.
func (p *Pattern) Next(offset, length uint64) Request {
	near := length >= kernelRead && max(offset, p.next)-min(offset, p.next) <= min(2*p.run, 2*realm.ObjectSize)
	if offset != p.next && !near {
		p.run = 0
	}
	p.next, p.run = offset+length, p.run+length
	return Request{offset: offset, length: length, run: p.run, noReadAhead: p.NoReadAhead}
}

// PageAhead returns the start of a page of the object map that a stream will soon need, once for each page.
func (p *Pattern) PageAhead(plan *Plan) (index uint64, wanted bool) {
	if plan.unmapped == 0 || plan.unmapped == p.page {
		return 0, false
	}
	p.page = plan.unmapped
	return p.page, true
}

func (q Request) streams() bool {
	return q.run > streamAfter || q.run >= max(kernelRead, q.offset+q.length)
}

// looksAhead spares most of a stream's small reads the search for what to fetch next.
func (q Request) looksAhead() bool {
	return q.streams() && !q.noReadAhead && q.run/kernelRead != (q.run-q.length)/kernelRead
}

// File is the state of a file. It must not change during a call of Reader.Plan.
type File struct {
	CommittedSize uint64
	Objects       *objectmap.Map
	Changes       writelog.Changes // The client's own, which are not committed yet.
	Size          uint64           // With those.
}

// Plan is a read as of one moment. Carrying it out needs no more metadata.
type Plan struct {
	Dir    uint64  // See Config.Count.
	Length int     // How many bytes the read gives.
	Source *Source // May be nil.

	parts  []part
	stream bool
	window uint64 // How many objects may be on their way beyond the one that is being copied.
	// ahead is the objects to fetch: those of the parts, and then some.
	ahead []*pb.Object
	// unmapped is the start of the page at which the look ahead ended because the map lacks it, or 0.
	unmapped uint64
	// neighbours is the objects of the small files that are likely to be read next.
	neighbours []*pb.Object
}

// part is one object's share of a read.
type part struct {
	oplog.View
	base *pb.Object // Nil if no committed byte shows.
}

// Plan decides what a read needs, without any I/O. If the object map lacks a page, it returns
// nil and an index in that page.
func (r *Reader) Plan(file File, request Request) (plan *Plan, missing uint64) {
	length := min(request.length, max(file.Size, request.offset)-request.offset)
	plan = &Plan{Length: int(length), stream: request.streams()}
	missing, known := plan.divide(file, request.offset)
	if !known {
		return nil, missing
	}
	if request.looksAhead() && len(plan.parts) > 0 {
		if plan.window = r.link.window(); len(file.Changes) == 0 {
			plan.lookAhead(file, min(2*request.run, r.maxAheadBytes())/realm.ObjectSize)
		}
		r.dropBehind(file, request)
	}
	return plan, 0
}

// dropBehind keeps a long scan of a file that is larger than the cache from pushing everything else out.
// What it has passed goes first, since a second scan would not find that any more.
func (r *Reader) dropBehind(file File, request Request) {
	const lag = 2 // The kernel's reads come a little out of order.
	if file.Size <= uint64(r.memory.Limit()) || request.run <= r.maxAheadBytes() {
		return
	}
	for index := max(request.offset/realm.ObjectSize, lag); index < min(request.offset+request.length, file.Size)/realm.ObjectSize; index++ {
		if object, _ := file.Objects.Get(index - lag); object != nil {
			r.memory.Demote(wholeKey(object))
		}
	}
}

// maxAheadBytes keeps what is read ahead from pushing everything else out of the cache.
func (r *Reader) maxAheadBytes() uint64 { return uint64(r.memory.Limit()) / 4 }

// divide finds the parts of a read, or else the index whose page it lacks.
func (plan *Plan) divide(file File, offset uint64) (missing uint64, known bool) {
	end := offset + uint64(plan.Length)
	for index := offset / realm.ObjectSize; plan.Length > 0 && index*realm.ObjectSize < end; index++ {
		p := part{View: oplog.View{Index: index, From: oplog.Share(offset, index), To: oplog.Share(end, index)}}
		p.Keep = oplog.Share(file.CommittedSize, index)
		for _, ch := range file.Changes {
			p.Apply(ch.Delta)
		}
		if p.NeedsBase() {
			object, known := file.Objects.Get(index)
			if !known {
				return index, false
			}
			p.Keep = min(p.Keep, int(object.GetLength()))
			if p.NeedsBase() {
				p.base = object
			}
		}
		plan.parts, plan.ahead = append(plan.parts, p), append(plan.ahead, p.base)
	}
	return 0, true
}

func (plan *Plan) lookAhead(file File, objects uint64) {
	last := plan.parts[len(plan.parts)-1].Index
	for i := range min(objects, plan.window) {
		object, known := file.Objects.Get(last + 1 + i)
		if !known {
			plan.unmapped = objectmap.PageStart(last + 1 + i)
			return
		}
		if object != nil {
			plan.ahead = append(plan.ahead, object)
		}
	}
}
