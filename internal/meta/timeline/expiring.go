package timeline

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// inUseFor is how long a credential counts as in use after a node has called in with it.
	inUseFor = 10 * time.Second
	// maxExpiring is how many credentials a status names.
	maxExpiring = 16
)

// expiringCredentials remembers the credentials that running nodes use and that will soon expire.
// The authority bounds their number.
type expiringCredentials struct {
	mu   sync.Mutex
	uses map[uint64]credentialUse // By serial.
}

type credentialUse struct {
	holder credential.Holder
	at     time.Time
}

// note records the caller of a heartbeat or a report.
func (e *expiringCredentials) note(ctx context.Context) {
	caller, now := wire.Caller(ctx), time.Now()
	if !caller.ExpiresSoon(now) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.uses == nil {
		e.uses = map[uint64]credentialUse{}
	}
	e.uses[caller.Serial] = credentialUse{caller, now}
}

// list returns those that expire first. A caller who is no administrator sees only its own.
func (e *expiringCredentials) list(caller credential.Holder) (expiring []*pb.ExpiringCredential) {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.uses, func(_ uint64, use credentialUse) bool { return time.Since(use.at) > inUseFor })
	for serial, use := range e.uses {
		if caller.Role >= credential.Administrator || caller.Serial == serial {
			expiring = append(expiring, &pb.ExpiringCredential{Name: use.holder.Name, Serial: serial, Expires: use.holder.Expires.Unix()})
		}
	}
	slices.SortFunc(expiring, func(a, b *pb.ExpiringCredential) int {
		return cmp.Or(cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.Serial, b.Serial))
	})
	return expiring[:min(len(expiring), maxExpiring)]
}
