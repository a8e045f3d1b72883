package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
)

// Files are PEM. Keys are Ed25519.
//
//	a credential  | its certificate | the authority's certificate | its key |
//	an authority  | its certificate | its key |
//
// A certificate has the holder's name as its common name, and the rest in one URI,
// whose number is the version of this format:
//
//	realmfs:1?role=render&read-only=1&subtree=INODE:PATH&subtree=...
const (
	scheme        = "realmfs"
	formatVersion = "1"
	certificateIn = "CERTIFICATE"
	keyIn         = "PRIVATE KEY"
)

// A certificate is valid from before any clock's time and, unless its issuer says
// otherwise, until X.509's "never". So a wrong clock locks nobody out.
var (
	always = time.Unix(0, 0).UTC()
	never  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// ErrForeign means that a certificate was not signed by this cluster's authority.
var ErrForeign = errors.New("its credential is from another cluster's authority")

// Grant is all that a certificate says.
type Grant struct {
	Holder
	Paths []string // What the subtrees were called at issue. Only for people.
}

// Credential is a grant with the key that proves it.
type Credential struct {
	Grant
	Certificate tls.Certificate
	authority   *x509.Certificate
	// signed is the certificates whose signatures have been checked. A whole farm may show the same one.
	signed *sync.Map
}

// Load reads a credential's file.
func Load(path string) (*Credential, error) {
	certificates, key, err := readSecret(path)
	if err != nil {
		return nil, err
	}
	if len(certificates) != 2 {
		return nil, fmt.Errorf("%s is not a credential: 'realmfs credential issue' makes one", path)
	}
	c, err := assemble(certificates[0], certificates[1], key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func assemble(leaf, authority *x509.Certificate, key ed25519.PrivateKey) (c *Credential, err error) {
	c = &Credential{authority: authority, signed: &sync.Map{}, Certificate: tls.Certificate{
		Certificate: [][]byte{leaf.Raw}, Leaf: leaf, PrivateKey: key,
	}}
	c.Grant, err = c.Verify(leaf)
	return c, err
}

// Saved is what a credential's file held, for another program of the same process.
type Saved struct{ Certificate, Authority, Key []byte }

// Save leaves out the proof of a renewal.
func (c *Credential) Save() Saved {
	return Saved{c.Certificate.Leaf.Raw, c.authority.Raw, c.Certificate.PrivateKey.(ed25519.PrivateKey)}
}

// Restore undoes Save.
func (s Saved) Restore() (*Credential, error) {
	leaf, leafErr := x509.ParseCertificate(s.Certificate)
	authority, err := x509.ParseCertificate(s.Authority)
	if err = errors.Join(leafErr, err); err != nil {
		return nil, err
	}
	return assemble(leaf, authority, s.Key)
}

// Verify returns what a peer's certificate grants, if the same authority signed it.
// Whether it has expired or been revoked is the caller's to judge.
func (c *Credential) Verify(peer *x509.Certificate) (Grant, error) {
	digest := sha256.Sum256(peer.RawTBSCertificate) // All that is signed.
	if _, known := c.signed.Load(digest); !known {
		if peer.CheckSignatureFrom(c.authority) != nil {
			return Grant{}, ErrForeign
		}
		c.signed.Store(digest, true) // Only the authority can make this grow.
	}
	return decodeGrant(peer)
}

// FormatSerial is how people see a serial number.
func FormatSerial(serial uint64) string { return fmt.Sprintf("%016x", serial) }

// ParseSerial undoes FormatSerial.
func ParseSerial(text string) (serial uint64, ok bool) {
	serial, err := strconv.ParseUint(text, 16, 64)
	return serial, err == nil && len(text) == len(FormatSerial(0)) && serial != 0
}

func (g Grant) uri() *url.URL {
	query := url.Values{"role": {g.Role.String()}}
	if g.ReadOnly {
		query.Set("read-only", "1")
	}
	for i, dir := range g.Subtrees {
		query.Add("subtree", fmt.Sprintf("%d:%s", dir, g.Paths[i]))
	}
	return &url.URL{Scheme: scheme, Opaque: formatVersion, RawQuery: query.Encode()}
}

// decodeGrant refuses what it does not understand, since that may be a limit.
func decodeGrant(certificate *x509.Certificate) (g Grant, err error) {
	unknown := errors.New("its credential is in a format that this version of realmfs does not know")
	uris, serial := certificate.URIs, certificate.SerialNumber
	if len(uris) != 1 || uris[0].Scheme != scheme || uris[0].Opaque != formatVersion || !serial.IsUint64() {
		return Grant{}, unknown
	}
	query, err := url.ParseQuery(uris[0].RawQuery)
	if err != nil || g.Role.UnmarshalText([]byte(query.Get("role"))) != nil {
		return Grant{}, unknown
	}
	g.Name, g.Serial, g.ReadOnly = certificate.Subject.CommonName, serial.Uint64(), query.Has("read-only")
	for _, subtree := range query["subtree"] {
		number, path, _ := strings.Cut(subtree, ":")
		dir, _ := strconv.ParseUint(number, 10, 64) // The comparison below finds a failure.
		g.Subtrees, g.Paths = append(g.Subtrees, realm.Ino(dir)), append(g.Paths, path)
	}
	if g.uri().RawQuery != uris[0].RawQuery {
		return Grant{}, unknown
	}
	if certificate.NotAfter.Before(never) {
		g.Expires = certificate.NotAfter
	}
	return g, nil
}

// readSecret returns a file's certificates, and the key of the first.
func readSecret(path string) ([]*x509.Certificate, ed25519.PrivateKey, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, nil, err
	case !info.Mode().IsRegular() || info.Size() > 1<<20:
		return nil, nil, fmt.Errorf("%s is not a file that realmfs made", path)
	case info.Mode()&0o006 != 0:
		return nil, nil, fmt.Errorf("%s is a secret, but is open to every user: run 'chmod 600' on it", path)
	}
	certificates, key, err := readFile(path)
	if err == nil && (key == nil || !key.Public().(ed25519.PublicKey).Equal(certificates[0].PublicKey)) {
		err = fmt.Errorf("%s lacks the key of its certificate", path)
	}
	return certificates, key, err
}

// readFile returns at least one certificate.
func readFile(path string) (certificates []*x509.Certificate, key ed25519.PrivateKey, err error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	rest = bytes.TrimPrefix(rest, []byte("\uFEFF")) // An editor's byte order mark.
	for err == nil {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			break
		}
		if block.Type == keyIn {
			var parsed any
			parsed, err = x509.ParsePKCS8PrivateKey(block.Bytes)
			key, _ = parsed.(ed25519.PrivateKey)
		} else {
			var certificate *x509.Certificate
			certificate, err = x509.ParseCertificate(block.Bytes)
			certificates = append(certificates, certificate)
		}
	}
	if err != nil || len(certificates) == 0 {
		return nil, nil, fmt.Errorf("%s is damaged, or is not a file that realmfs made", path)
	}
	return certificates, key, nil
}

// writeFile never replaces a file, which may hold the only copy of a key. The key
// may be nil.
func writeFile(path string, key ed25519.PrivateKey, certificates ...*x509.Certificate) error {
	var text []byte
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: certificateIn, Bytes: certificate.Raw})...)
	}
	if key != nil {
		encoded, err := x509.MarshalPKCS8PrivateKey(key)
		if err != nil {
			return err
		}
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: keyIn, Bytes: encoded})...)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
