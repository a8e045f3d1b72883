package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	reloadEvery = 3 * time.Second
	remindEvery = time.Hour
	// handshakeFraming is more than a handshake needs beside its certificates.
	handshakeFraming = 4 << 10
)

var (
	errLapsed    = errors.New("it has expired or been revoked")
	errLongChain = errors.New("its subtrees' paths are too long for it to be taken up while running")
)

// Identity is what another program needs to pass for the same node: its first credential, to which
// its warrants are bound, and its present one. It is a secret, and is zero without TLS.
type Identity struct{ First, Present credential.Saved }

// Identity may be called on nil.
func (n *Network) Identity() Identity {
	if n == nil || n.trust == nil {
		return Identity{}
	}
	return Identity{n.trust.first.Save(), n.trust.own.Load().Save()}
}

// Reopen is Open for a program that takes over from another. Without an identity it reads the file.
func Reopen(path string, earlier Identity) (*Network, error) {
	if earlier.First.Key == nil {
		return Open(path)
	}
	first, firstErr := earlier.First.Restore()
	own, err := earlier.Present.Restore()
	if err = errors.Join(firstErr, err); err == nil && own.Serial != first.Serial {
		own, err = first.Renewed(own)
	}
	if err != nil {
		return nil, fmt.Errorf("taking the credential over: %w", err)
	}
	return openWith(path, first, own)
}

// watchFile takes up a credential that replaces this node's in its file, and warns if none has
// come shortly before the expiry. It returns when ctx ends.
func (t *trust) watchFile(ctx context.Context) {
	var reminded time.Time
	var refusal string
	for wire.AwaitTick(ctx, reloadEvery) == nil {
		err := t.reload()
		if err == nil {
			refusal = ""
		} else if err.Error() != refusal {
			refusal = err.Error()
			slog.Warn("the credential's file cannot be used, so this node keeps the credential that it has", "file", t.path, "cause", err)
		}
		own := t.own.Load()
		if own.ExpiresSoon(time.Now()) && time.Since(reminded) > remindEvery {
			reminded = time.Now()
			slog.Warn("this node's credential expires: put a new one in its file", "file", t.path, "expires", own.Expires)
		}
	}
}

// reload reads the credential's file. If it has changed, all connections are made anew, so that
// nothing depends on the former credential any longer.
func (t *trust) reload() error {
	next, err := credential.Load(t.path)
	if err != nil || next.Serial == t.own.Load().Serial {
		return err
	}
	renewed, err := t.first.Renewed(next)
	if err != nil {
		return err
	}
	if total(renewed.Certificate.Certificate) > handshakeBytes-handshakeFraming {
		return errLongChain
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.revoked[next.Serial] || next.HasExpired(time.Now()) {
		return errLapsed
	}
	t.own.Store(renewed)
	t.tickets.Store(newTickets())
	for end := range t.open {
		(*end)(errClosed)
	}
	slog.Info("took up a new credential", "name", next.Name, "serial", credential.FormatSerial(next.Serial))
	return nil
}
