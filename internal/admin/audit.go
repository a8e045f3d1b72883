package admin

import (
	"context"
	"strings"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Deed is one line of the record of who did what to snapshots.
type Deed struct {
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	// Action is create, delete, hold, release, rollback, clone, add-schedule or remove-schedule.
	Action   string `json:"action"`
	Path     string `json:"path"` // As it was then.
	Snapshot string `json:"snapshot,omitempty"`
	Undo     string `json:"undo,omitempty"`    // The snapshot that a rollback took first.
	Source   string `json:"source,omitempty"`  // Of a clone.
	Refused  string `json:"refused,omitempty"` // Why a rollback or a clone came to nothing.
	Schedule string `json:"schedule,omitempty"`

	// The credential is proven, and empty for the work of a schedule. The user and
	// the client are its holder's word.
	Credential string  `json:"credential,omitempty"`
	Serial     string  `json:"serial,omitempty"`
	Role       string  `json:"role,omitempty"`
	UID        *uint32 `json:"uid,omitempty"`
	Client     string  `json:"client,omitempty"`
}

// Audit lists the deeds that the cluster still remembers, oldest first.
func Audit(ctx context.Context, network wire.Network, metas []string) ([]Deed, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	deeds := []Deed{}
	for request := (&pb.DeedsRequest{}); ; {
		page, err := ask(ctx, router, wire.Deeds, realm.Timeline, request)
		if err != nil {
			return nil, err
		}
		for _, deed := range page.Deeds {
			deeds = append(deeds, describeDeed(deed))
		}
		if request.From = page.Next; page.Next == 0 {
			return deeds, nil
		}
	}
}

func describeDeed(d *pb.Deed) Deed {
	deed := Deed{
		Number: d.Number, Time: time.Unix(0, d.Time), Action: strings.ReplaceAll(strings.ToLower(d.Action.String()), "_", "-"),
		Path: string(d.Path), Snapshot: string(d.Snapshot), Undo: string(d.Undo), Source: string(d.Source), Schedule: d.Schedule,
		UID: d.User, Client: d.Client,
	}
	if d.Errno != 0 {
		deed.Refused = syscall.Errno(d.Errno).Error()
	}
	if d.Credential != nil {
		deed.Credential = d.Credential.Name
	}
	if holder := wire.DecodeHolder(d.Credential); holder.Serial != 0 {
		deed.Serial, deed.Role = credential.FormatSerial(holder.Serial), holder.Role.String()
	}
	return deed
}
