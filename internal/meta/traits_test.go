package meta

import (
	"fmt"
	"math/bits"
	"regexp"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var kindOfCommand = regexp.MustCompile(`^realmfs\.(TimelineCommand|ShardCommand|Event|RecoveryStep)\.[a-z_]+$`)

func (r *run) decode(s step) proto.Message {
	command := s.command
	if s.skipped { // It is the replica's own.
		command = nil
	}
	if r.group == realm.Timeline {
		return kv.Decode[pb.TimelineCommand](command)
	}
	return kv.Decode[pb.ShardCommand](command)
}

// traits lists the fields that a run's commands and records use, and about how many keys each kind of command has changed.
func (r *run) traits() map[string]bool {
	traits := map[string]bool{}
	for _, s := range r.steps[1:] {
		command, kind := r.decode(s).ProtoReflect(), ""
		if what := command.WhichOneof(command.Descriptor().Oneofs().ByName("what")); what != nil {
			kind = string(what.FullName())
		}
		addFields(traits, "", command)
		traits[fmt.Sprintln(kind, bits.Len(uint(len(s.changes))))] = true
		for _, c := range s.changes {
			key := kv.Key(c.key[len(replica.Prefix(r.group)):])
			letters := string(key[:1])
			if letters == "r" && r.group != realm.Timeline {
				letters = string(key[:2])
			}
			if traits[fmt.Sprintln(kind, letters, c.deleted)] = true; !c.deleted {
				_, messages := schemaOf(r.group).Decode(key, c.value)
				for _, message := range messages {
					addFields(traits, "stored ", message.ProtoReflect())
				}
			}
		}
	}
	return traits
}

func addFields(traits map[string]bool, prefix string, message protoreflect.Message) {
	for field, value := range message.Range {
		switch traits[prefix+string(field.FullName())] = true; {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				addFields(traits, prefix, value.List().Get(i).Message())
			}
		default:
			addFields(traits, prefix, value.Message())
		}
	}
}
