package sbi

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"
	"time"
)

// Authorities are those whose certificates are trusted.
type Authorities struct {
	Pool  *x509.CertPool
	roots []*x509.Certificate
}

// ParseAuthorities trusts the certificates in some PEM text.
func ParseAuthorities(text []byte) (*Authorities, error) {
	a := &Authorities{Pool: x509.NewCertPool()}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if root, err := x509.ParseCertificate(block.Bytes); err == nil {
			a.Pool.AddCert(root)
			a.roots = append(a.roots, root)
		}
	}
	if len(a.roots) == 0 {
		return nil, errors.New("it has no certificate in PEM form")
	}
	return a, nil
}

// StillVouchFor reports whether a chain that a handshake has verified would still be accepted. It is verified
// again only if it has expired or does not end at one of these, since its authority may have been renewed.
func (a *Authorities) StillVouchFor(chain []*x509.Certificate) bool {
	expired := func(c *x509.Certificate) bool { return time.Now().After(c.NotAfter) }
	if slices.ContainsFunc(a.roots, chain[len(chain)-1].Equal) && !slices.ContainsFunc(chain, expired) {
		return true
	}
	options := x509.VerifyOptions{Roots: a.Pool, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	_, err := chain[0].Verify(options)
	return err == nil
}
