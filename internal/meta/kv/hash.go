package kv

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Schema says which message the keys of a machine hold, by the one or two letters that
// follow the machine's prefix. The values of all other keys are plain bytes.
type Schema map[string]Kind

// Kind describes values that hold a message.
type Kind struct {
	Head    int           // So many plain bytes come first.
	Message proto.Message // Only its type counts.
	// Unpack, if set, takes an encoded message out of a field of the first, and returns it.
	Unpack func(proto.Message) proto.Message
}

// Decode splits a value into plain bytes and messages. The key is without the machine's prefix.
func (s Schema) Decode(key Key, value []byte) (plain []byte, messages []proto.Message) {
	kind, found := s[string(key[:min(2, len(key))])]
	if !found {
		kind, found = s[string(key[:1])]
	}
	if !found {
		return value, nil
	}
	message := kind.Message.ProtoReflect().New().Interface()
	must(proto.Unmarshal(value[kind.Head:], message))
	if messages = append(messages, message); kind.Unpack != nil {
		messages = append(messages, kind.Unpack(message))
	}
	return value[:kind.Head], messages
}

// Canonical appends a form of a value that depends only on what it decodes to. Protobuf's own
// bytes may differ between builds, and may hold fields that have been given up.
func (s Schema) Canonical(out []byte, key Key, value []byte) []byte {
	plain, messages := s.Decode(key, value)
	out = protowire.AppendBytes(out, plain)
	for _, message := range messages {
		out = appendMessage(out, message.ProtoReflect())
	}
	return out
}

// Records yields a machine's keys from one on, without its prefix. Each comes with a canonical
// form of the key and its value. Both last until the next step.
func (s Schema) Records(state pebble.Reader, prefix, from Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		var record []byte
		for key, value := range Range(state, prefix.Bytes(from), prefix.End()) {
			record = s.Canonical(protowire.AppendBytes(record[:0], key), key[len(prefix):], value)
			if !yield(key[len(prefix):], record) {
				return
			}
		}
	}
}

// Hash returns the SHA-256 of all the decoded records under a machine's prefix. Replicas that
// have applied the same commands have the same hash. The state may be a frozen one.
func (s Schema) Hash(state pebble.Reader, prefix Key) [sha256.Size]byte {
	hash := sha256.New()
	for _, record := range s.Records(state, prefix, nil) {
		hash.Write(record)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// appendMessage writes each value behind its field's number, in rising order, and then a zero.
func appendMessage(out []byte, message protoreflect.Message) []byte {
	var fields []protoreflect.FieldDescriptor
	for field := range message.Range {
		fields = append(fields, field)
	}
	slices.SortFunc(fields, func(a, b protoreflect.FieldDescriptor) int { return cmp.Compare(a.Number(), b.Number()) })
	for _, field := range fields {
		for _, value := range valuesOf(message, field) {
			out = binary.AppendUvarint(out, uint64(field.Number()))
			switch field.Kind() {
			case protoreflect.MessageKind:
				out = appendMessage(out, value.Message())
			case protoreflect.BytesKind:
				out = protowire.AppendBytes(out, value.Bytes())
			default:
				out = protowire.AppendString(out, value.String()) // Numbers and enums are in decimal.
			}
		}
	}
	return append(out, 0)
}

// valuesOf returns the elements of a repeated field, or the one value of another. No record has a map.
func valuesOf(message protoreflect.Message, field protoreflect.FieldDescriptor) []protoreflect.Value {
	value := message.Get(field)
	if !field.IsList() {
		return []protoreflect.Value{value}
	}
	values := make([]protoreflect.Value, value.List().Len())
	for i := range values {
		values[i] = value.List().Get(i)
	}
	return values
}
