package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Pin is a hidden snapshot that tasks read.
type Pin struct {
	Sequence   uint64    `json:"sequence"`
	Dir        uint64    `json:"dir"`
	Path       string    `json:"path"` // Empty if the directory has been removed.
	Created    time.Time `json:"created"`
	Credential string    `json:"credential,omitempty"` // The one that took it.
	// Clients is how many hold it. Fenced is how many of those have lost their sessions, and hold it for wire.PinGrace.
	Clients uint32 `json:"clients"`
	Fenced  uint32 `json:"fenced"`
}

// Pins lists them all, oldest first.
func Pins(ctx context.Context, network wire.Network, metas []string) ([]Pin, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	return pins(ctx, router)
}

func pins(ctx context.Context, router *wire.Router) ([]Pin, error) {
	list := []Pin{}
	for request, more := (&pb.PinsRequest{}), true; more; more = request.After != 0 {
		page, err := ask(ctx, router, wire.Pins, realm.Timeline, request)
		if err != nil {
			return nil, err
		}
		for _, pin := range page.Pins {
			s := pin.Snapshot
			list = append(list, Pin{
				Sequence: s.GetSequence(), Dir: s.GetDir(), Path: string(pin.Path), Created: time.Unix(0, s.GetCreated()),
				Credential: s.GetHidden().GetCredential(), Clients: pin.Sessions, Fenced: pin.Ended,
			})
		}
		request.After = page.Resume
	}
	return list, nil
}

// BreakPin deletes a pin, whoever holds it. The tasks that read it get errors.
func BreakPin(ctx context.Context, network wire.Network, metas []string, sequence uint64) (Pin, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return Pin{}, err
	}
	list, err := pins(ctx, router)
	if err != nil {
		return Pin{}, err
	}
	i := slices.IndexFunc(list, func(pin Pin) bool { return pin.Sequence == sequence })
	if i < 0 {
		return Pin{}, fmt.Errorf("there is no pin %d: 'realmfs pins list' shows those that there are", sequence)
	}
	_, err = ask(ctx, router, wire.BreakPin, realm.Timeline, &pb.BreakPinRequest{Sequence: sequence})
	return list[i], err
}

// checkPins makes sure that each pin is held, and is known to the shard of its directory.
func (f *fsck) checkPins(ctx context.Context) error {
	list, err := pins(ctx, f.router)
	if err != nil {
		return err
	}
	unknown := map[uint64]bool{}
	for _, pin := range list {
		if pin.Clients == 0 {
			f.problem("pin %d of %q is held by no client, and so would stay for good", pin.Sequence, pin.Path)
		}
		if _, _, err := f.stat(ctx, pin.Sequence, pin.Dir, pin.Sequence); errors.Is(err, syscall.ENOENT) {
			unknown[pin.Sequence] = true
		} else if err != nil {
			return err
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	list, err = pins(ctx, f.router) // Those that are no longer listed have gone meanwhile.
	for _, pin := range list {
		if unknown[pin.Sequence] {
			f.problem("pin %d of %q is unknown to shard %d", pin.Sequence, pin.Path, realm.Ino(pin.Dir).Shard())
		}
	}
	return err
}
