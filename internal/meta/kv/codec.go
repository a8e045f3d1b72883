package kv

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// generated is a message that has a codec of its own (see wire/pb/buf.gen.yaml). That gives
// the same bytes as the library's, which goes through a table of all the message's fields.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT(into []byte) (int, error)
	UnmarshalVT(value []byte) error
}

// Encode appends a message to head.
func Encode(head []byte, message proto.Message) []byte {
	own, ok := message.(generated)
	if !ok {
		value, err := proto.MarshalOptions{}.MarshalAppend(head, message)
		must(err)
		return value
	}
	size := own.SizeVT()
	value := slices.Grow(head, size)[:len(head)+size]
	_, err := own.MarshalToSizedBufferVT(value[len(head):])
	must(err)
	return value
}

// Decode reads what Encode wrote.
func Decode[M any](value []byte) *M {
	message := new(M)
	if own, ok := any(message).(generated); ok {
		must(own.UnmarshalVT(value))
	} else {
		must(proto.Unmarshal(value, any(message).(proto.Message)))
	}
	return message
}
