package tree

import (
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// InodeState is what another program needs of an open Inode.
type InodeState struct {
	Record                               []byte // A pb.Inode.
	Era, Inherited, Edited, Inheritances uint64
}

// Save returns the state of an open inode.
func (n *Inode) Save() InodeState {
	record, _ := proto.Marshal(n.record) // It has been through the wire.
	return InodeState{record, n.era, n.inherited, n.edited, n.inheritances}
}

// Restore undoes Save. The record does not count as recent.
func (n *Inode) Restore(state InodeState) error {
	*n = Inode{record: &pb.Inode{}, era: state.Era, inherited: state.Inherited, edited: state.Edited, inheritances: state.Inheritances}
	err := proto.Unmarshal(state.Record, n.record)
	n.Objects = objectmap.Map{Size: n.record.Size}
	return err
}

// ResumeAt makes a new Table go on from another's tick and era.
func (t *Table[I]) ResumeAt(tick, era uint64) { t.ticks, t.era = tick, era }
