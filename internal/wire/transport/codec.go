package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A call is one gRPC message each way, with numbers in big-endian order:
//
//	request  | version (1) | lane (1) | method (2) | cluster (8) | n (4) | message (n) | bulk |
//	reply    | failed (1) | n (4) | message (n) | bulk |
//
// Every later version keeps a request's first byte and the whole reply, so that
// any two programs can tell each other that they differ.
const (
	version       = 1
	requestHeader = 16
	replyHeader   = 5
	maxFrame      = requestHeader + wire.MaxMessage + wire.MaxBulk
)

// incoming is a request at the server.
type incoming struct {
	wire.Request
	invalid error   // Why it cannot be served.
	pooled  *[]byte // Holds the bulk.
}

func (c *incoming) release() {
	if c.pooled != nil {
		buffers.Put(c.pooled)
	}
}

type codec struct{}

func (codec) Name() string { return "realmfs" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	if request, ok := v.(*wire.Request); ok {
		return encodeRequest(request), nil
	}
	return encodeReply(v.(*wire.Reply)), nil
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	reader := data.Reader()
	defer reader.Close()
	if call, ok := v.(*incoming); ok {
		call.invalid = decodeRequest(reader, call)
		return nil
	}
	return decodeReply(reader, v.(*wire.Reply))
}

// encodeRequest copies the bulk, because gRPC may still be sending it after a
// cancelled call has returned, when the caller is free to change it.
func encodeRequest(request *wire.Request) mem.BufferSlice {
	head := append(make([]byte, 0, requestHeader+len(request.Message)), version, byte(request.Lane))
	head = binary.BigEndian.AppendUint16(head, request.Method)
	head = binary.BigEndian.AppendUint64(head, request.Cluster)
	head = binary.BigEndian.AppendUint32(head, uint32(len(request.Message)))
	frame := mem.BufferSlice{mem.SliceBuffer(append(head, request.Message...))}
	if size := total(request.Bulk); size > 0 {
		bulk := buffers.Get(size)
		rest := *bulk
		for _, piece := range request.Bulk {
			rest = rest[copy(rest, piece):]
		}
		frame = append(frame, mem.NewBuffer(bulk, &buffers))
	}
	return frame
}

func decodeRequest(reader *mem.Reader, call *incoming) error {
	var head [requestHeader]byte
	n, _ := reader.Read(head[:])
	if n > 0 && head[0] != version {
		return fmt.Errorf("this node speaks version %d of the realmfs protocol, and the caller version %d", version, head[0])
	}
	if n < len(head) || wire.Lane(head[1]) > wire.Bulk {
		return errors.New("the request has no valid header")
	}
	call.Lane = wire.Lane(head[1])
	call.Method = binary.BigEndian.Uint16(head[2:])
	call.Cluster = binary.BigEndian.Uint64(head[4:])
	var err error
	if call.Message, err = readMessage(reader, binary.BigEndian.Uint32(head[12:])); err != nil {
		return err
	}
	if size := reader.Remaining(); size > 0 {
		call.pooled = buffers.Get(size)
		call.Bulk = [][]byte{fill(reader, (*call.pooled)[:size:size])}
	}
	return nil
}

func encodeReply(reply *wire.Reply) mem.BufferSlice {
	head := make([]byte, 1, replyHeader+len(reply.Message))
	if reply.Failed {
		head[0] = 1
	}
	head = binary.BigEndian.AppendUint32(head, uint32(len(reply.Message)))
	frame := mem.BufferSlice{mem.SliceBuffer(append(head, reply.Message...))}
	if len(reply.Bulk) > 0 {
		frame = append(frame, mem.SliceBuffer(reply.Bulk))
	}
	return frame
}

func decodeReply(reader *mem.Reader, reply *wire.Reply) (err error) {
	var head [replyHeader]byte
	if n, _ := reader.Read(head[:]); n < len(head) || head[0] > 1 {
		return errors.New("the reply has no valid header")
	}
	reply.Failed = head[0] == 1
	if reply.Message, err = readMessage(reader, binary.BigEndian.Uint32(head[1:])); err != nil {
		return err
	}
	if size := reader.Remaining(); size > 0 {
		reply.Bulk = fill(reader, make([]byte, size))
	}
	return nil
}

// readMessage also checks the size of the bulk that follows.
func readMessage(reader *mem.Reader, length uint32) ([]byte, error) {
	if int64(length) > int64(reader.Remaining()) {
		return nil, fmt.Errorf("a message of %d bytes was cut off at %d", length, reader.Remaining())
	}
	if err := checkSizes(int(length), reader.Remaining()-int(length)); err != nil {
		return nil, err
	}
	return fill(reader, make([]byte, length)), nil
}

// fill relies on the reader having enough left, and then it cannot fail.
func fill(reader *mem.Reader, into []byte) []byte {
	_, _ = reader.Read(into)
	return into
}

func checkSizes(message, bulk int) error {
	if message > wire.MaxMessage || bulk > wire.MaxBulk {
		return fmt.Errorf("a message of %d bytes with %d of file data is over the limits of %d and %d",
			message, bulk, wire.MaxMessage, wire.MaxBulk)
	}
	return nil
}

// refusal is a final answer, so that the caller does not try again.
func refusal(why error) wire.Reply {
	message, _ := proto.Marshal(&pb.Failure{Code: pb.Failure_MALFORMED, Message: why.Error()}) // The text is ours, and valid.
	return wire.Reply{Failed: true, Message: message}
}

func total(pieces [][]byte) (size int) {
	for _, piece := range pieces {
		size += len(piece)
	}
	return size
}

// pool keeps buffers by powers of two. gRPC's own clears each buffer that it
// hands out, and rounds everything above 32 KiB up to 1 MiB.
type pool [bits.UintSize]sync.Pool

var buffers pool

func (p *pool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, 1) - 1))
	buffer, _ := p[class].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, 1<<class))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (p *pool) Put(buffer *[]byte) {
	if size := cap(*buffer); size > 0 {
		p[bits.Len(uint(size))-1].Put(buffer)
	}
}
