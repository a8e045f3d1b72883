package client

import (
	"context"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// SessionKey lets another client with the same credential, or a renewal of it, end a session. It is a secret. See Config.OnSession.
type SessionKey struct {
	Cluster uint64 `json:"cluster"`
	Session uint64 `json:"session"`
	Pass    []byte `json:"pass"`
}

// EndDeadSession fences the session of a client that is known to have died, so that nobody
// need wait for its leases and locks. It does nothing if the session is another cluster's, or has ended.
func (c *Client) EndDeadSession(ctx context.Context, key SessionKey) error {
	if key.Cluster != c.router.Node.Cluster() {
		return nil
	}
	request := &pb.EndSessionRequest{Session: key.Session, Pass: key.Pass, Reason: "its client died, and has been replaced"}
	if _, err := ask(ctx, c, wire.EndSession, realm.Timeline, request); !wire.Is(err, pb.Failure_FENCED) {
		return err
	}
	return nil
}

// Cluster returns the id of the cluster that the client has joined.
func (c *Client) Cluster() uint64 { return c.router.Node.Cluster() }
