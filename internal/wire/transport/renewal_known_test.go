package transport

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
)

func TestTheLargestCredentialIsRenewedWhileItsNodeRuns(t *testing.T) {
	known.Bug(t, "large-credential-is-not-renewed", func(t *testing.T) {
		issue, address, grant := newIssuer(t), freeAddress(t), as(credential.Render)
		serveOn(t, issue(as(credential.Server)), address, echo)
		grant.Subtrees, grant.Paths = []realm.Ino{7}, []string{strings.Repeat("a", 32<<10-100)}
		node, next := issue(grant), issue(grant)
		if err := errors.Join(os.Rename(next.trust.path, node.trust.path), node.trust.reload(), hello(t.Context(), node, address)); err != nil {
			t.Error(err)
		}
	})
}
