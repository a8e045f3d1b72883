//go:build knownbugs

package timeline

import (
	"net/netip"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// No address tells these reports apart.
func TestAStuckMountIsListedWhateverItsFellowsReport(t *testing.T) {
	known.Bug(t, "stuck-client-is-not-listed", func(t *testing.T) {
		l := &leader{stuck: map[realm.Session]*stuckClient{}, stuckShare: share.Ledger{Common: 2}}
		const honest = 3
		for _, session := range []uint64{1, 2, honest, 1, 2} {
			_, _ = l.noteStuckLocked(credential.Holder{Serial: 7}, netip.Addr{}, &pb.HeartbeatRequest{Session: session}) // Only the list counts.
		}
		if l.stuck[honest] == nil {
			t.Error("two reports have kept the third out")
		}
	})
}
