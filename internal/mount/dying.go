package mount

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/wire"
)

// A caller that has been killed cannot end until its request has an answer, and during an
// outage that answer waits for the servers. The kernel reports every signal alike, and
// programs expect no EINTR from a file system. So a request that has waited for a while
// looks in procfs whether its caller is dying. That ends a wait whose answer nobody will
// see, and changes no answer to a living caller.
// A caller that procfs does not show may be alive, so its request waits for the servers.

// killPoll is how often a request that waits looks whether its caller is dying.
const killPoll = 500 * time.Millisecond

// awaitDeath returns once the caller is dying or the context has ended.
func awaitDeath(ctx context.Context, thread uint32) {
	for !caller.IsDying(thread) && wire.Sleep(ctx, killPoll) == nil {
	}
}
