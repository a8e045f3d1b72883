package credential

import (
	"bytes"
	"crypto/x509"
	"errors"
	"io/fs"
	"math/big"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

func newAuthority(t *testing.T) (a *Authority, dir string) {
	dir = t.TempDir()
	err := Init(dir)
	if err == nil {
		a, err = LoadAuthority(filepath.Join(dir, AuthorityFile))
	}
	if err != nil {
		t.Fatal(err)
	}
	return a, dir
}

func TestAGrantComesBackFromItsFileAndFromTheRecord(t *testing.T) {
	a, dir := newAuthority(t)
	want := Grant{
		Holder: Holder{Name: "vendor", Role: Supervisor, Subtrees: []realm.Ino{1 << 62, 1025}, ReadOnly: true},
		Paths:  []string{"/shows/a&role=server:é #", "/b"},
	}
	want.Expires = time.Date(2100, 1, 2, 3, 4, 5, 0, time.UTC)
	path := filepath.Join(dir, "vendor.pem")
	c, err := a.Issue(want, path)
	if err != nil {
		t.Fatal(err)
	}
	if want.Serial = c.Serial; !reflect.DeepEqual(c.Grant, want) || c.Serial == 0 {
		t.Errorf("got %+v, want %+v", c.Grant, want)
	}
	if info, _ := os.Stat(path); info.Mode() != 0o600 {
		t.Errorf("the file has mode %v", info.Mode())
	}
	if _, err := a.Issue(want, path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("issuing over a credential: %v", err)
	}
	if err := Init(dir); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second authority: %v", err)
	}
	issued, err := a.Issued()
	if err != nil || len(issued) != 3 || !reflect.DeepEqual(issued[2], want) {
		t.Fatalf("the record is %+v: %v", issued, err)
	}
	if server := issued[1]; server.Role != Server || !server.Expires.IsZero() {
		t.Errorf("the first server's grant is %+v", server)
	}
}

func TestOnlyTheAuthorityGrants(t *testing.T) {
	a, dir := newAuthority(t)
	other, _ := newAuthority(t)
	own, err := Load(filepath.Join(dir, AdministratorFile))
	if err != nil {
		t.Fatal(err)
	}
	holder, key, _ := readSecret(filepath.Join(dir, AdministratorFile))
	for _, c := range []struct {
		signer    *Authority
		uri, want string
	}{
		{a, "realmfs:1?role=server", ""},
		{other, "realmfs:1?role=server", "another cluster"},
		{&Authority{certificate: holder[0], key: key}, "realmfs:1?role=server", "another cluster"},
		{a, "realmfs:2?role=server", "format"},
		{a, "realmfs:1?role=king", "format"},
		{a, "realmfs:1?role=render&weekdays=1", "format"},
		{a, "realmfs:1?role=render&subtree=x%3A%2Fa", "format"},
	} {
		uri, _ := url.Parse(c.uri)
		certificate, _, err := certify(&x509.Certificate{SerialNumber: big.NewInt(1), URIs: []*url.URL{uri}}, c.signer.certificate, c.signer.key)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := own.Verify(certificate); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.uri, err, c.want)
		}
	}
}

func TestSenselessGrantsAreRefused(t *testing.T) {
	a, dir := newAuthority(t)
	for _, grant := range []Grant{
		{Holder: Holder{Name: "../x", Role: Render}},
		{Holder: Holder{Name: "0123456789abcdef", Role: Render}},
		{Holder: Holder{Name: "x"}},
		{Holder: Holder{Name: "x", Role: Server, ReadOnly: true}},
		{Holder: Holder{Name: "x", Role: Administrator, Subtrees: []realm.Ino{1}}, Paths: []string{"/"}},
		{Holder: Holder{Name: "x", Role: Render}, Paths: []string{"/unresolved"}},
	} {
		if _, err := a.Issue(grant, filepath.Join(dir, "x")); err == nil {
			t.Fatalf("issued %+v", grant)
		}
	}
}

func TestBadFilesAreNamed(t *testing.T) {
	_, dir := newAuthority(t)
	server, _ := os.ReadFile(filepath.Join(dir, ServerFile))
	administrator, _ := os.ReadFile(filepath.Join(dir, AdministratorFile))
	at := func(file []byte) int { return bytes.Index(file, []byte("-----BEGIN "+keyIn)) }
	for _, c := range []struct {
		text string
		mode os.FileMode
		want string
	}{
		{string(server), 0o644, "chmod"},
		{"", 0o600, "damaged"},
		{string(server[:at(server)]), 0o600, "lacks the key"},
		{string(server[:at(server)]) + string(administrator[at(administrator):]), 0o600, "lacks the key"},
	} {
		path := filepath.Join(t.TempDir(), "file")
		os.WriteFile(path, []byte(c.text), 0o600)
		os.Chmod(path, c.mode)
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	if _, err := LoadAuthority(filepath.Join(dir, ServerFile)); err == nil {
		t.Error("a credential passed for an authority")
	}
}
