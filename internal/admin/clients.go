package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Client is one session.
type Client struct {
	Session       uint64    `json:"session"`
	Name          string    `json:"name"`
	Opened        time.Time `json:"opened"`
	SilentSeconds uint32    `json:"silent_seconds"`
	// Release and Level describe its program. They are zero if it is stuck.
	Release string `json:"release"`
	Level   int32  `json:"level"`
	// Credential and Serial say whom to revoke. They are empty without TLS.
	Credential string `json:"credential,omitempty"`
	Serial     string `json:"serial,omitempty"`
	// Stuck means that the client refuses changes
	// until the writes and locks that it lost have been reported (R14).
	Stuck bool `json:"stuck"`
	// HeldUpBy names the first few files that it lost those of.
	HeldUpBy []string `json:"held_up_by,omitempty"`

	resets uint64 // How many a stuck client has carried out.
}

// ErrIncomplete comes with a list of clients from which some stuck ones are missing.
var ErrIncomplete = errors.New("the list of stuck clients is incomplete")

func incomplete(overflowing []*pb.Holder) error {
	var failures []error
	for _, holder := range overflowing {
		failures = append(failures, fmt.Errorf("%w: the credential %q (serial %s) reports more than the list can hold. "+
			"Run 'realmfs clients reset MOUNTPOINT' on its machines, and revoke it if one of them is hostile",
			ErrIncomplete, holder.Name, credential.FormatSerial(holder.Serial)))
	}
	return errors.Join(failures...)
}

// Clients lists the live sessions and the stuck clients, oldest first. With ErrIncomplete it returns those that it has.
func Clients(ctx context.Context, network wire.Network, metas []string) ([]Client, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	return clients(ctx, router)
}

func clients(ctx context.Context, router *wire.Router) ([]Client, error) {
	var states []*pb.SessionsReply_State
	var missing error
	for request, more := (&pb.SessionsRequest{}), true; more; more = request.After != 0 {
		page, err := ask(ctx, router, wire.Sessions, realm.Timeline, request)
		if err != nil {
			return nil, err
		}
		states, request.After = append(states, page.Sessions...), page.Resume
		missing = cmp.Or(missing, incomplete(page.Overflowing))
	}
	list := []Client{}
	for _, state := range states {
		session := state.GetSession()
		client := Client{
			Session: session.GetId(), Name: session.GetClient(), Opened: time.Unix(0, session.GetOpened()),
			SilentSeconds: state.GetSilentSeconds(), Stuck: state.GetStuck(), HeldUpBy: state.GetHoldUps(), resets: state.GetResets(),
		}
		client.Release, client.Level = session.GetProgram().GetRelease(), session.GetProgram().GetLevel()
		if holder := session.GetHolder(); holder.GetSerial() != 0 {
			client.Credential, client.Serial = holder.Name, credential.FormatSerial(holder.Serial)
		}
		list = append(list, client)
	}
	slices.SortFunc(list, func(a, b Client) int { return cmp.Compare(a.Session, b.Session) })
	return list, missing
}

// Fence ends a session now: its leases end, and what it has not committed is lost.
// Once it has succeeded, no shard accepts another commit of that session.
func Fence(ctx context.Context, network wire.Network, metas []string, session uint64) (Client, error) {
	router, client, err := find(ctx, network, metas, session)
	if router != nil {
		request := &pb.EndSessionRequest{Session: session, Reason: "an operator fenced it", AwaitShards: true}
		if _, err = ask(ctx, router, wire.EndSession, realm.Timeline, request); wire.Passing(err) {
			err = fmt.Errorf("some shard may not have heard of the fence yet: %w", err)
		}
	}
	return client, err
}

// Reset lets a stuck client accept changes again, though some program has yet
// to hear that its writes or locks were lost. It succeeds once the client has confirmed that.
func Reset(ctx context.Context, network wire.Network, metas []string, session uint64) (Client, error) {
	router, client, err := find(ctx, network, metas, session)
	if !client.Stuck {
		return client, cmp.Or(err, fmt.Errorf("session %d is not stuck, so there is nothing to reset", session))
	}
	return client, reset(ctx, router, client)
}

func reset(ctx context.Context, router *wire.Router, client Client) error {
	if _, err := ask(ctx, router, wire.Reset, realm.Timeline, &pb.ResetRequest{Session: client.Session, Resets: client.resets}); err != nil {
		return fmt.Errorf("session %d has not confirmed the reset; 'realmfs clients list' shows whether it is still stuck, once it is heard again: %w", client.Session, err)
	}
	return nil
}

// resetsAtOnce bounds the calls of ResetAll. Each lasts until its client's next heartbeat.
const resetsAtOnce = 256

// ResetAll resets every client that is stuck now. It returns those that have confirmed it, also with an error about the others.
func ResetAll(ctx context.Context, network wire.Network, metas []string) ([]Client, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	stuck, missing := clients(ctx, router)
	if stuck == nil {
		return nil, missing
	}
	stuck = slices.DeleteFunc(stuck, func(client Client) bool { return !client.Stuck })
	var resetting errgroup.Group
	resetting.SetLimit(resetsAtOnce)
	failures := make([]error, len(stuck))
	for i, client := range stuck {
		resetting.Go(func() error {
			failures[i] = reset(ctx, router, client)
			return nil
		})
	}
	_ = resetting.Wait() // The errors are in failures.
	done := []Client{}
	for i, client := range stuck {
		if failures[i] == nil {
			done = append(done, client)
		}
	}
	return done, errors.Join(append(failures, missing)...)
}

// find returns a router if it has found the session. It may then return ErrIncomplete too.
func find(ctx context.Context, network wire.Network, metas []string, session uint64) (*wire.Router, Client, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, Client{}, err
	}
	list, err := clients(ctx, router)
	i := slices.IndexFunc(list, func(c Client) bool { return c.Session == session })
	if i < 0 {
		return nil, Client{}, cmp.Or(err, fmt.Errorf("there is no session %d: 'realmfs clients list' shows those that there are", session))
	}
	return router, list[i], err
}
