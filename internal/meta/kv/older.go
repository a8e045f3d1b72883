package kv

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Omissions are the fields and keys that an older format lacks. While a machine replays that
// format's log it leaves them out, so that it gets the very state which the other replicas have on their disks.
type Omissions struct {
	Fields []protoreflect.FullName
	Keys   []Key // Prefixes.
}

// Omit makes later changes leave out some fields and keys, or none if it is given nil.
func (s *State) Omit(omissions *Omissions) { s.omissions = omissions }

func (o *Omissions) has(key Key) bool {
	return o != nil && slices.ContainsFunc(o.Keys, func(prefix Key) bool { return bytes.HasPrefix(key, prefix) })
}

// Strip clears the omitted fields in a message that is about to be stored, and returns it.
// It changes the message itself, since the machine may keep that in memory.
func (s *State) Strip(message proto.Message) proto.Message {
	if s.omissions != nil {
		s.omissions.strip(message.ProtoReflect())
	}
	return message
}

func (o *Omissions) strip(message protoreflect.Message) {
	for field := range message.Range {
		if slices.Contains(o.Fields, field.FullName()) {
			message.Clear(field)
		} else if field.Message() != nil {
			for _, value := range valuesOf(message, field) {
				o.strip(value.Message())
			}
		}
	}
}

// Retired decodes the fields that a message no longer declares, as an M.
func Retired[M any](message proto.Message) *M { return Decode[M](message.ProtoReflect().GetUnknown()) }
