package e2e

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestTheAdvisedRepeatOfARevocationSparesTheReplacement(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, TLS: true})
	issue := func() {
		succeeds(t, "credential", "issue", "ann", "--role", "render", "--out", filepath.Join(t.TempDir(), "ann.pem"), "--dir", cluster.Dir)
	}
	issue()
	for index := range 2 {
		check(t, cluster.Kill(local.Node{Kind: local.Store, Index: index}))
	}
	_, complaint, _ := run(t, "credential", "revoke", "ann", "--dir", cluster.Dir)
	advised := regexp.MustCompile(`'realmfs credential revoke (\w+)'`).FindStringSubmatch(complaint)
	if advised == nil {
		t.Fatalf("it says %q", complaint)
	}
	issue()
	check(t, cluster.Up(t.Context()))
	succeeds(t, "credential", "revoke", advised[1], "--dir", cluster.Dir)
	listed, _, _ := run(t, "credential", "list", "--dir", cluster.Dir)
	if revoked := regexp.MustCompile(`ann .*revoked`).FindAllString(listed, -1); len(revoked) != 1 {
		t.Errorf("the credentials are:\n%s", listed)
	}
}
