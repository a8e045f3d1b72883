package transport

import (
	"errors"
	"os"
	"sort"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
)

func TestTheLargestCredentialIsRenewedWhileItsNodeRuns(t *testing.T) {
	issue, address := newIssuer(t), freeAddress(t)
	serveOn(t, issue(as(credential.Server)), address, echo)
	withPath := func(length int) credential.Grant {
		grant := as(credential.Render)
		grant.Name, grant.Subtrees, grant.Paths = strings.Repeat("n", 64), []realm.Ino{7}, []string{strings.Repeat("a", length)}
		return grant
	}
	refused := sort.Search(32<<10-100, func(length int) bool { return withPath(length).CheckRenewable() != nil })
	if refused < 20<<10-100 {
		t.Fatalf("a path of %d bytes is refused", refused)
	}
	node, next := issue(withPath(refused-1)), issue(withPath(refused-1))
	if err := errors.Join(os.Rename(next.trust.path, node.trust.path), node.trust.reload(), hello(t.Context(), node, address)); err != nil {
		t.Error(err)
	}
}
