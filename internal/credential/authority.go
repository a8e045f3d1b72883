package credential

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// What Init puts in its directory.
const (
	AuthorityFile     = "authority.pem"
	AdministratorFile = "administrator.pem"
	ServerFile        = "server.pem"
	// issuedDir has the certificate, without the key, of all that was issued.
	issuedDir = "issued"
)

// A certificate must fit in a handshake, and a holder in a session's record.
const (
	maxSubtrees = 64
	maxURI      = 32 << 10
	// maxRenewableURI lets two fit, since a node that has been renewed also shows its first credential.
	maxRenewableURI = 20 << 10
)

var validName = regexp.MustCompile(`^[[:alnum:]][[:alnum:]._@-]{0,63}$`)

// Authority issues a cluster's credentials. No node needs it.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
	issued      string
}

// Init makes an authority in a directory, with a credential for an administrator
// and one for the servers. It fails with fs.ErrExist if there is one.
func Init(dir string) error {
	if err := os.MkdirAll(filepath.Join(dir, issuedDir), 0o700); err != nil {
		return err
	}
	for _, name := range []string{AuthorityFile, AdministratorFile, ServerFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s: %w", filepath.Join(dir, name), fs.ErrExist)
		}
	}
	serial := newSerial()
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetUint64(serial), Subject: pkix.Name{CommonName: "realmfs authority " + FormatSerial(serial)},
		NotBefore: always, NotAfter: never,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	certificate, key, err := certify(template, template, nil)
	if err != nil {
		return err
	}
	if err := writeFile(filepath.Join(dir, AuthorityFile), key, certificate); err != nil {
		return err
	}
	a := &Authority{certificate, key, filepath.Join(dir, issuedDir)}
	for name, role := range map[string]Role{AdministratorFile: Administrator, ServerFile: Server} {
		if _, err := a.Issue(Grant{Holder: Holder{Name: role.String(), Role: role}}, filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

// LoadAuthority reads an authority's file.
func LoadAuthority(path string) (*Authority, error) {
	certificates, key, err := readSecret(path)
	if err != nil {
		return nil, err
	}
	if !certificates[0].IsCA {
		return nil, fmt.Errorf("%s is not an authority: give the %s that 'realmfs init' made", path, AuthorityFile)
	}
	return &Authority{certificates[0], key, filepath.Join(filepath.Dir(path), issuedDir)}, nil
}

// Issue gives a grant a serial number, and writes its credential to a new file.
func (a *Authority) Issue(grant Grant, path string) (*Credential, error) {
	if err := grant.check(); err != nil {
		return nil, err
	}
	grant.Serial = newSerial()
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetUint64(grant.Serial), Subject: pkix.Name{CommonName: grant.Name},
		NotBefore: always, NotAfter: never, KeyUsage: x509.KeyUsageDigitalSignature,
	}
	if template.URIs = append(template.URIs, grant.uri()); !grant.Expires.IsZero() {
		template.NotAfter = grant.Expires
	}
	certificate, key, err := certify(template, a.certificate, a.key)
	if err != nil {
		return nil, err
	}
	// The record comes first, so that no credential exists that cannot be listed.
	record := filepath.Join(a.issued, FormatSerial(grant.Serial)+".pem")
	if err := errors.Join(os.MkdirAll(a.issued, 0o700), writeFile(record, nil, certificate)); err != nil {
		return nil, err
	}
	if err := writeFile(path, key, certificate, a.certificate); err != nil {
		return nil, errors.Join(err, os.Remove(record))
	}
	return Load(path)
}

func (g Grant) check() error {
	_, likeSerial := ParseSerial(g.Name)
	switch {
	case !validName.MatchString(g.Name) || likeSerial:
		return fmt.Errorf("%q cannot name a credential: use up to 64 letters, digits and . _ @ -, and not 16 hexadecimal digits", g.Name)
	case g.Role < Render || g.Role > Cache:
		return errors.New("a credential needs a role")
	case g.Role >= Administrator && len(g.Subtrees) > 0:
		return fmt.Errorf("the role %s is for the whole cluster, and cannot be limited to subtrees", g.Role)
	case g.Role >= Server && g.ReadOnly:
		return fmt.Errorf("a %s cannot be limited to reading", g.Role)
	case len(g.Subtrees) > maxSubtrees || len(g.Paths) != len(g.Subtrees) || len(g.uri().RawQuery) > maxURI:
		return fmt.Errorf("a credential may have %d subtrees, whose paths must fit in %d KiB", maxSubtrees, maxURI>>10)
	}
	return nil
}

// CheckRenewable fails if a running node could not exchange a credential with this grant for another like it.
func (g Grant) CheckRenewable() error {
	if size := len(g.uri().RawQuery); size > maxRenewableURI {
		return fmt.Errorf("the paths of these subtrees take %d bytes, and a credential with over %d KiB cannot be renewed while its mounts run: "+
			"give fewer subtrees, or a directory above them", size, maxRenewableURI>>10)
	}
	return nil
}

// Issued lists what the authority has issued, by name.
func (a *Authority) Issued() ([]Grant, error) {
	entries, err := os.ReadDir(a.issued)
	if err != nil {
		return nil, fmt.Errorf("reading the record of what was issued, which belongs beside the authority: %w", err)
	}
	var grants []Grant
	for _, entry := range entries {
		path := filepath.Join(a.issued, entry.Name())
		certificates, _, err := readFile(path)
		if err != nil {
			return nil, err
		}
		grant, err := decodeGrant(certificates[0])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		grants = append(grants, grant)
	}
	slices.SortStableFunc(grants, func(a, b Grant) int { return cmp.Compare(a.Name, b.Name) })
	return grants, nil
}

// newSerial is random, so that copies of an authority need not agree on a counter.
func newSerial() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:]) | 1
}

// certify makes a key and its certificate. Without a signer, the key signs for itself.
func certify(template, parent *x509.Certificate, signer ed25519.PrivateKey) (*x509.Certificate, ed25519.PrivateKey, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}
