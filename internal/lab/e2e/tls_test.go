package e2e

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// allRefuse fails unless every server says that a credential is revoked.
func allRefuse(ctx context.Context, cluster *local.Cluster, credential string) error {
	network, err := transport.Open(credential)
	if err != nil {
		return err
	}
	defer network.Close()
	for _, node := range cluster.Nodes(local.Meta, local.Store) {
		if _, err := wire.Hello.Call(ctx, wire.NewNode(network), cluster.Address(node), &pb.Empty{}); !errors.Is(err, syscall.EKEYREVOKED) {
			return errors.Join(fmt.Errorf("%s does not say that it is revoked", node), err)
		}
	}
	return nil
}

func TestACredentialWorksUntilItIsRevokedAndNeverAfter(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	dir, mount, file := labtest.Dir(t), labtest.Dir(t), filepath.Join(t.TempDir(), "node17.pem")
	labtest.Adopt(t, dir)
	succeeds(t, "up", "--dir", dir, "--tls", "--stores", "3", "--shards", "2", "--mounts", "1", "--detach")
	cluster, err := local.Open(dir)
	check(t, err)
	metas := strings.Join(cluster.MetaAddresses(), ",")

	succeeds(t, "credential", "issue", "node17", "--role", "render", "--out", file, "--dir", dir)
	_, log := background(t, "mount", mount, "--metas", metas, "--credential", file)
	awaitText(t, "/proc/self/mounts", mount)
	saved := saveShot(t, mount, "shot")
	saved.verify(t, mount, cluster.MountPath(0))
	succeeds(t, "credential", "issue", "vendor", "--role", "render", "--subtree", "shot", "--read-only", "--out", file+"2", "--dir", dir)
	fails(t, "not a live directory", "credential", "issue", "x", "--role", "render", "--subtree", "/shot/frame", "--dir", dir)
	fails(t, "--subtree is empty", "credential", "issue", "x", "--role", "render", "--subtree", "", "--dir", dir)
	fails(t, "takes the role administrator", "credential", "revoke", "0123456789abcdef", "--metas", metas, "--credential", file)
	fails(t, "cannot revoke itself", "credential", "revoke", "administrator", "--dir", dir)
	fails(t, "uses that credential", "credential", "revoke", "server", "--dir", dir)

	if sessions := succeeds(t, "clients", "--dir", dir); !strings.Contains(sessions, mount) {
		t.Fatalf("the mount has no session:\n%s", sessions)
	}
	check(t, os.WriteFile(cluster.MountPath(0)+"/asset", saved.old, 0o644))
	unread, err := os.Open(mount + "/asset")
	check(t, err)
	defer unread.Close()
	succeeds(t, "credential", "revoke", "node17", "--dir", dir)
	labtest.Eventually(t, patience, func() error { return allRefuse(t.Context(), cluster, file) })
	labtest.Eventually(t, patience, func() error {
		if !slices.ContainsFunc(cluster.Nodes(local.Meta), func(node local.Node) bool {
			return strings.Contains(cluster.LogTail(node, 1000), "its credential was revoked")
		}) {
			return errors.New("its session has not been fenced for that")
		}
		return nil
	})
	awaitText(t, log, "shut this client out")
	if err := os.WriteFile(mount+"/shot/frame", nil, 0o644); !errors.Is(err, syscall.EKEYREVOKED) {
		t.Errorf("a write with a revoked credential got %v", err)
	}
	if _, err := unread.ReadAt(make([]byte, 1), frameSize-1); err == nil {
		t.Error("a file that was open before could still be read")
	}

	succeeds(t, "down", "--dir", dir)
	succeeds(t, "up", "--dir", dir, "--detach")
	labtest.Eventually(t, patience, func() error { return allRefuse(t.Context(), cluster, file) })
	fails(t, "has been revoked", "mount", t.TempDir(), "--metas", metas, "--credential", file)
	saved.verify(t, cluster.MountPath(0))
	awaitHealth(t, "--metas", metas, "--credential", cluster.Credential())
	var list []struct {
		Name, State string
		Subtrees    []string
	}
	check(t, json.Unmarshal([]byte(succeeds(t, "credential", "list", "--json", "--dir", dir)), &list))
	if got := fmt.Sprint(list); got != "[{administrator valid []} {node17 revoked []} {server valid []} {vendor valid [/shot]}]" {
		t.Errorf("the list is %s", got)
	}
}

func TestMistakesWithTLSAreExplained(t *testing.T) {
	t.Parallel()
	secure := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Shards: 1, TLS: true})
	plain, err := local.Prepare(local.Options{Dir: labtest.Dir(t)})
	check(t, err)
	keys, data, metas := t.TempDir(), t.TempDir(), secure.Address(meta0)
	succeeds(t, "init", keys)
	fails(t, "needs a new directory", "init", keys)
	fails(t, "requires TLS", "status", "--metas", metas)
	fails(t, "requires TLS", "store", "--data", data, "--listen", plain.Address(store0), "--metas", metas)
	fails(t, "another cluster's authority", "mount", data, "--metas", metas, "--credential", keys+"/administrator.pem")
	fails(t, "is not a credential", "status", "--metas", metas, "--credential", keys+"/authority.pem")
	fails(t, "with the role server", "store", "--data", data, "--listen", plain.Address(store0), "--metas", metas, "--credential", secure.Credential())
	fails(t, "--insecure", "store", "--data", data, "--listen", ":7200", "--advertise", "store1:7200", "--metas", metas)
	fails(t, "--insecure", "meta", "--data", data, "--listen", "meta1:7100", "--metas", "meta1:7100")
	fails(t, "--https-cert", "console", "--dir", secure.Dir, "--listen", ":0")
	fails(t, "made without TLS", "up", "--dir", plain.Dir, "--tls", "--detach")
}

func TestTheConsoleServesHTTPSForAClusterWithTLS(t *testing.T) {
	t.Parallel()
	cluster, dir := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Shards: 1, TLS: true}), t.TempDir()
	lender := httptest.NewTLSServer(nil) // Of a certificate for 127.0.0.1, and a client that trusts it.
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	check(t, err)
	check(t, os.WriteFile(dir+"/pair", slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	background(t, "console", "--metas", cluster.Address(meta0), "--credential", cluster.Credential(),
		"--https-cert", dir+"/pair", "--https-key", dir+"/pair", "--url-file", dir+"/url")
	awaitText(t, dir+"/url", "\n")
	text, _ := os.ReadFile(dir + "/url")
	printed, err := url.Parse(strings.TrimSpace(string(text)))
	check(t, err)
	if printed.Scheme != "https" || printed.Hostname() != lender.Certificate().DNSNames[0] {
		t.Errorf("the address is %s", printed)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://127.0.0.1:"+printed.Port()+"/api/shots", nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+strings.TrimPrefix(printed.Fragment, "token="))
	response, err := lender.Client().Do(request)
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("the console says %s", response.Status)
	}
}
