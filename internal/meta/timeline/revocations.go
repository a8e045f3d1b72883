package timeline

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire"
)

// A recovery may have lost a revocation that only the stores remember (see adoptNote). Until most
// of them have joined, any caller may be the revoked one. That includes administrators, who could
// remove those stores. Only a server's credential is served: whoever has had one has the cluster's secret anyway.

// checkRevocationsKnown fails from the beginning of a recovery until most stores have joined its era.
func (l *leader) checkRevocationsKnown() error {
	if l.machine.halted.Load() {
		return errRecovering
	}
	return l.checkMostStoresJoined()
}

// guardRevocations leaves the others only the status, which says why they wait.
func (l *leader) guardRevocations(ctx context.Context, method uint16) error {
	if method == wire.TimelineStatus.ID || wire.Trusted(wire.Caller(ctx)) {
		return nil
	}
	err := l.checkRevocationsKnown()
	if err != nil && method == wire.ArrangeStores.ID { // This caller would wait for the very stores that it wants to remove.
		return wire.Denied(syscall.EACCES, "most stores have not joined since the recovery, and only they may know that this credential is revoked; start them, or repeat this with a server's credential")
	}
	return err
}
