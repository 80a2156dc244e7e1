package sbi

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
)

func TestARenewedAuthorityStillVouchesForItsCallers(t *testing.T) {
	newKey := func() ed25519.PrivateKey {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		return key
	}
	ends := time.Now().Add(time.Hour)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "ca"}, NotAfter: ends, IsCA: true, BasicConstraintsValid: true}
	issue := func(template *x509.Certificate, key, signer ed25519.PrivateKey) *x509.Certificate {
		der, err := x509.CreateCertificate(rand.Reader, template, root, key.Public(), signer)
		require.NoError(t, err)
		c, err := x509.ParseCertificate(der)
		require.NoError(t, err)
		return c
	}
	key := newKey()
	chain := []*x509.Certificate{issue(&x509.Certificate{NotAfter: ends}, newKey(), key), issue(root, key, key)}
	for want, next := range map[bool]ed25519.PrivateKey{true: key, false: newKey()} {
		a, err := ParseAuthorities(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issue(root, next, next).Raw}))
		require.NoError(t, err)
		if a.StillVouchFor(chain) != want {
			t.Errorf("has the same key: %v, and vouches: %v", want, !want)
		}
	}
}
