package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A codec that is older than its .proto file would drop a field without a word. If this
// fails after a merge, run go generate ./internal/wire/pb.
func TestGeneratedCodecsAgreeWithTheLibrary(t *testing.T) {
	random, checked := rand.New(rand.NewPCG(1, 2)), map[protoreflect.FullName]bool{}
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		if _, ok := kind.New().Interface().(generated); !ok {
			continue
		}
		checked[kind.Descriptor().FullName()] = true
		for range 200 {
			message := kind.New()
			fill(t, random, message)
			want, _ := proto.MarshalOptions{}.MarshalAppend([]byte("head"), message.Interface())
			got := Encode([]byte("head"), message.Interface())
			if !bytes.Equal(got, want) {
				t.Fatalf("the %s {%v} is encoded as\n%x, want\n%x", kind.Descriptor().Name(), message, got, want)
			}
			back := kind.New().Interface()
			err := back.(generated).UnmarshalVT(got[len("head"):])
			clear(got) // Pebble uses its buffer again.
			if err != nil || !proto.Equal(back, message.Interface()) {
				t.Fatalf("the %s {%v} is decoded as {%v}, %v", kind.Descriptor().Name(), message, back, err)
			}
		}
	}
	if inode := proto.MessageName(&pb.Inode{}); !checked[inode] {
		t.Errorf("%s has no codec", inode)
	}
}

// fill sets about half of a message's fields, and sometimes one that has been given up.
func fill(t *testing.T, random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case random.IntN(2) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range 1 + random.IntN(3) {
				list.Append(randomValue(t, random, field, list.NewElement()))
			}
		default:
			message.Set(field, randomValue(t, random, field, message.NewField(field)))
		}
	}
	if random.IntN(4) == 0 {
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99999, protowire.VarintType), random.Uint64()))
	}
}

func randomValue(t *testing.T, random *rand.Rand, field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	n := random.Uint64() >> (8 * random.IntN(9))
	switch empty.Interface().(type) {
	case protoreflect.Message:
		fill(t, random, empty.Message())
		return empty
	case bool:
		return protoreflect.ValueOf(n%2 == 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case int32:
		return protoreflect.ValueOf(int32(n))
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case int64:
		return protoreflect.ValueOf(int64(n))
	case uint64:
		return protoreflect.ValueOf(n)
	case []byte:
		return protoreflect.ValueOf(bytes.Repeat([]byte{byte(n >> 8)}, int(n%200)))
	}
	t.Fatalf("%s is a %s, which this test cannot make. Note that a generated codec does not check a string for UTF-8.", field.FullName(), field.Kind())
	return empty
}
