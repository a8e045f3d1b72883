package credential

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"slices"
)

// A running node holds warrants that are bound to the serial number of the credential with which
// it started. To keep them under a renewed credential, it shows three certificates:
//
//	| the renewed credential | the first credential | the renewed key, signed by the first key |
//
// Only the renewed credential gives rights. The first may have expired or been revoked. Both must
// have the same limits, so the warrants open nothing that the renewed credential could not ask for.

var (
	errOtherLimits = errors.New("its role or its limits differ from those of the credential that it replaces")
	errNotEndorsed = errors.New("it names an earlier credential whose key it does not have")
)

// HasLimitsOf reports whether one holder's credential could be a renewal of the other's.
func (h Holder) HasLimitsOf(other Holder) bool {
	return h.Role == other.Role && h.ReadOnly == other.ReadOnly &&
		slices.Equal(slices.Sorted(slices.Values(h.Subtrees)), slices.Sorted(slices.Values(other.Subtrees)))
}

// Renewed returns next, with the proof that its holder also holds c.
func (c *Credential) Renewed(next *Credential) (*Credential, error) {
	first, leaf := c.Certificate.Leaf, next.Certificate.Leaf
	template := &x509.Certificate{SerialNumber: leaf.SerialNumber, NotBefore: always, NotAfter: never}
	encoded, err := x509.CreateCertificate(rand.Reader, template, first, leaf.PublicKey, c.Certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	endorsement, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	renewed := *next
	renewed.Certificate.Certificate = [][]byte{leaf.Raw, first.Raw, endorsement.Raw}
	renewed.Grant, err = c.VerifyChain([]*x509.Certificate{leaf, first, endorsement})
	return &renewed, err
}

// VerifyChain is Verify for all that a peer has shown: one certificate, or the three of a renewal.
func (c *Credential) VerifyChain(chain []*x509.Certificate) (Grant, error) {
	grant, err := c.Verify(chain[0])
	if err != nil || len(chain) != 3 {
		return grant, err
	}
	leaf, earlier, endorsement := chain[0], chain[1], chain[2]
	first, err := c.Verify(earlier)
	if err != nil {
		return Grant{}, err
	}
	if !first.HasLimitsOf(grant.Holder) {
		return Grant{}, errOtherLimits
	}
	endorsed, _ := endorsement.PublicKey.(ed25519.PublicKey)
	err = earlier.CheckSignature(endorsement.SignatureAlgorithm, endorsement.RawTBSCertificate, endorsement.Signature)
	if err != nil || !endorsed.Equal(leaf.PublicKey) {
		return Grant{}, errNotEndorsed
	}
	grant.Replaces, grant.ReplacedName = first.Serial, first.Name
	return grant, nil
}
