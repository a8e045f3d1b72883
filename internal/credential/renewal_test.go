package credential

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
)

func issue(t *testing.T, a *Authority, holder Holder) *Credential {
	holder.Name = "node"
	c, err := a.Issue(Grant{Holder: holder, Paths: make([]string, len(holder.Subtrees))}, filepath.Join(t.TempDir(), rand.Text()))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func renewalChain(t *testing.T, first, next *Credential) []*x509.Certificate {
	renewed, err := first.Renewed(next)
	if err != nil {
		t.Fatal(err)
	}
	chain, err := x509.ParseCertificates(bytes.Join(renewed.Certificate.Certificate, nil))
	if err != nil {
		t.Fatal(err)
	}
	return chain
}

func TestOnlyAnEqualCredentialRenewsAnother(t *testing.T) {
	a, _ := newAuthority(t)
	other, _ := newAuthority(t)
	first := issue(t, a, Holder{Role: Render, Subtrees: []realm.Ino{7, 9}})
	for name, c := range map[string]struct {
		next *Credential
		want error
	}{
		"equal":     {issue(t, a, Holder{Role: Render, Subtrees: []realm.Ino{9, 7}}), nil},
		"role":      {issue(t, a, Holder{Role: Supervisor, Subtrees: first.Subtrees}), errOtherLimits},
		"read-only": {issue(t, a, Holder{Role: Render, Subtrees: first.Subtrees, ReadOnly: true}), errOtherLimits},
		"narrower":  {issue(t, a, Holder{Role: Render, Subtrees: []realm.Ino{7}}), errOtherLimits},
		"foreign":   {issue(t, other, first.Holder), ErrForeign},
	} {
		if _, err := first.Renewed(c.next); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestARenewalNeedsTheKeyOfTheFirstCredential(t *testing.T) {
	a, _ := newAuthority(t)
	render := Holder{Role: Render}
	first, next, stranger := issue(t, a, render), issue(t, a, render), issue(t, a, render)
	honest := renewalChain(t, first, next)
	grant, err := stranger.VerifyChain(honest)
	if err != nil || grant.Serial != next.Serial || grant.FirstSerial() != first.Serial {
		t.Errorf("an honest renewal gave %+v, %v", grant, err)
	}
	for name, chain := range map[string][]*x509.Certificate{
		"another holder's endorsement":  {stranger.Certificate.Leaf, honest[1], honest[2]},
		"an endorsement by another key": {honest[0], honest[1], renewalChain(t, stranger, next)[2]},
	} {
		if _, err := first.VerifyChain(chain); !errors.Is(err, errNotEndorsed) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestACredentialIsReadAsWindowsSavesIt(t *testing.T) {
	_, dir := newAuthority(t)
	path := filepath.Join(dir, ServerFile)
	text, _ := os.ReadFile(path)
	os.WriteFile(path, append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...), 0o600)
	if c, err := Load(path); err != nil || c.Role != Server {
		t.Errorf("got %+v, %v", c, err)
	}
}
