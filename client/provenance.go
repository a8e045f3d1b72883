package client

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Provenance says where a regular file's committed contents have come from.
type Provenance struct {
	Stamp      Stamp      `json:",omitzero"`
	Acceptance Acceptance `json:",omitzero"`
}

// Stamp says who changed the contents last. It is zero if that was before format level 4.
type Stamp struct {
	Host   string
	UID    uint32
	HasUID bool
	TakeTask
	// Mixed says that the take does not answer for all the bytes. Spoilt adds that one of its tasks wrote some after Task.Spoil.
	Mixed, Spoilt bool
	Copied        bool // It has been set by SetProvenance.
}

// Acceptance says that a take counts the contents as one of its files. Any change to them clears it.
type Acceptance struct {
	Receipt uint64 // It stands for the take and the file's path, and is not 0.
	UID     uint32
	ByHand  bool
	Shape   uint32 // It stands for a picture's size and channels, and is 0 for other files.
}

// Provenance includes this client's uncommitted changes, as Size and Mtime do. See Dirty.
func (a Attr) Provenance() Provenance { return a.provenance }

func provenanceOf(n *inode) (p Provenance) {
	if s := writelog.LatestStamp(n); s != nil {
		p.Stamp = Stamp{string(s.Host), s.GetUid(), s.Uid != nil, TakeTask{Take: s.Take, Step: s.Step, Task: s.Task}, s.ForeignFrom < s.ForeignTo, s.Spoilt, s.Copied}
	}
	if a := n.Record().Acceptance; a != nil && len(*n.Uncommitted()) == 0 {
		p.Acceptance = Acceptance{a.Receipt, a.Uid, a.ByHand, a.Shape}
	}
	return p
}

func (s Stamp) encode(size uint64) *pb.Stamp {
	if s == (Stamp{}) {
		return nil
	}
	stamp := &pb.Stamp{Host: []byte(s.Host), Take: s.Take, Step: s.Step, Task: s.Task, Spoilt: s.Spoilt}
	if s.HasUID {
		stamp.Uid = &s.UID
	}
	if s.Mixed {
		stamp.ForeignTo = size
	}
	return stamp
}

func (a Acceptance) encode() *pb.Acceptance {
	if a.Receipt == 0 {
		return nil
	}
	return &pb.Acceptance{Receipt: a.Receipt, Uid: a.UID, ByHand: a.ByHand, Shape: a.Shape}
}

// Accept records the acceptance of the contents that the caller has seen, and forgets that a
// writer of them has died. The error is EAGAIN if they have changed since.
func (c *Client) Accept(ctx context.Context, seen Attr, acceptance Acceptance) error {
	return c.commitProvenance(ctx, seen, &pb.SetAttr_Provenance{Acceptance: acceptance.encode()})
}

// SetProvenance gives a copy that of its original. The error is EAGAIN if its contents are no longer those that the caller has seen.
func (c *Client) SetProvenance(ctx context.Context, seen Attr, original Provenance) error {
	return c.commitProvenance(ctx, seen, &pb.SetAttr_Provenance{
		ForCopy: true, Stamp: original.Stamp.encode(seen.Size), Acceptance: original.Acceptance.encode(),
	})
}

func (c *Client) commitProvenance(ctx context.Context, seen Attr, op *pb.SetAttr_Provenance) error {
	if err := c.checkLive(seen.Node); err != nil {
		return err
	}
	op.Generation = seen.Generation - seen.version.Era
	options := optionsOf(ctx)
	return c.committer.SetAttr(ctx, options.by, &pb.SetAttr{Ino: seen.Node.Ino, Owner: options.owner, Provenance: op}, seen.Node.Tag)
}
