package local

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const (
	tlsDir    = "tls"
	cacheFile = "cache.pem"
)

// makeAuthority keeps one that is there.
func makeAuthority(dir string) error {
	if err := credential.Init(filepath.Join(dir, tlsDir)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// secret returns the path of a file that credential.Init made, or "" without TLS.
func (c *Cluster) secret(name string) string {
	if !c.Layout.TLS {
		return ""
	}
	return filepath.Join(c.Dir, tlsDir, name)
}

// Authority returns the file of the cluster's authority, or "" without TLS.
func (c *Cluster) Authority() string { return c.secret(credential.AuthorityFile) }

// Credential returns the file of an administrator's credential, or "" without TLS.
func (c *Cluster) Credential() string { return c.secret(credential.AdministratorFile) }

// Network returns an administrator's way to the cluster, for the caller to close.
func (c *Cluster) Network() (*transport.Network, error) { return transport.Open(c.Credential()) }

func (c *Cluster) credentialOf(node Node) string {
	if node.Kind == Meta || node.Kind == Store {
		return c.secret(credential.ServerFile)
	}
	if node.Kind == Cache {
		return c.secret(cacheFile)
	}
	return c.Credential()
}

// CacheCredential returns the file of a site cache's credential, or "" without TLS. It issues that on first use.
func (c *Cluster) CacheCredential() (path string, err error) {
	if !c.Layout.TLS {
		return "", nil
	}
	path = c.secret(cacheFile)
	unlock, err := lockDir(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	defer unlock()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	authority, err := credential.LoadAuthority(c.Authority())
	if err == nil {
		_, err = authority.Issue(credential.Grant{Holder: credential.Holder{Name: "local-cache", Role: credential.Cache}}, path)
	}
	return path, err
}
