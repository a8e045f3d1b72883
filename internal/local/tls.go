package local

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const tlsDir = "tls"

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
	return c.Credential()
}
