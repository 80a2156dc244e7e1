package fleet

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/config/bundle"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 10 * year
	voterLifetime     = 2 * year
	// backdating lets a machine whose wall clock is days behind accept a new certificate.
	backdating = 7 * 24 * time.Hour

	uriScheme = "muster"
)

// ServerName is a DNS name in every voter's certificate. A client that checks
// for it, and not for the host that it dialled, also accepts voters that moved.
func (c *Config) ServerName() string { return c.Name + ".muster.internal" }

// newAuthority returns a certificate authority's certificate and key, in PEM. It is dated
// like the one that it will replace, if there is one, since that date says how old the fleet is. See [Config.Made].
func (c *Config) newAuthority() ([]byte, error) {
	made, err := c.Made()
	if unlessAbsent(err) != nil { // a new fleet has no authority, and is made now
		return nil, err
	}
	// Old and new authorities share a trust file, and OpenSSL looks them up by name.
	return certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Muster " + c.Name, SerialNumber: rand.Text()},
		NotBefore:             made.Add(-backdating),
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityLifetime, nil)
}

// voterTemplate is for a voter on a host, whose key is of some generation. See [member].
func (c *Config) voterTemplate(v Voter, host string, generation int) *x509.Certificate {
	t := &x509.Certificate{
		Subject:     pkix.Name{CommonName: v.String(), SerialNumber: strconv.Itoa(generation)},
		URIs:        []*url.URL{{Scheme: uriScheme, Host: c.Name, Path: "/" + v.String()}},
		DNSNames:    []string{c.ServerName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	addHost(t, host)
	return t
}

// Identify returns the slot that a verified certificate lets its holder claim.
func (c *Config) Identify(cert *x509.Certificate) (Voter, error) {
	for _, uri := range cert.URIs {
		v, ok := parseVoter(strings.TrimPrefix(uri.Path, "/"))
		if !ok || uri.Scheme != uriScheme {
			continue
		}
		if uri.Host != c.Name {
			return Voter{}, fmt.Errorf("the certificate is for %s, and this is %s", uri.Host, c.Name)
		}
		return v, nil // though the group may be newer than this copy of fleet.toml
	}
	return Voter{}, fmt.Errorf("the certificate of %q names no voter", cert.Subject.CommonName)
}

// certify makes a key and its certificate, self-signed if there is no issuer,
// and returns both in PEM. The curve is P-256 because browsers reject Ed25519.
func certify(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotAfter = now.Add(lifetime)
	if template.NotBefore.IsZero() {
		template.NotBefore = now.Add(-backdating)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	keyText, err := encodePrivateKey(key)
	return append(encodeCertificate(der), keyText...), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodePrivateKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// bundleKey derives a key for bundles from a certificate's, so that there is no other to guard.
func bundleKey(pair *tls.Certificate) ed25519.PrivateKey {
	der, _ := x509.MarshalPKCS8PrivateKey(pair.PrivateKey) // it has just been parsed
	seed := sha256.Sum256(append([]byte("muster bundle key: "), der...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func endorsementDigest(key ed25519.PublicKey) []byte {
	digest := sha256.Sum256(append([]byte("muster bundle authority: "), key...))
	return digest[:]
}

// endorse ties an authority's key for bundles to its certificate.
func endorse(authority *tls.Certificate) ([]byte, error) {
	digest := endorsementDigest(bundle.Public(bundleKey(authority)))
	return authority.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest, crypto.SHA256)
}

// isEndorsed reports whether a bundle's authority is one of those in a ca.pem.
func isEndorsed(b *bundle.Bundle, trust []byte) bool {
	for _, cert := range parseAuthorities(trust) {
		key, ok := cert.PublicKey.(*ecdsa.PublicKey)
		if ok && ecdsa.VerifyASN1(key, endorsementDigest(b.Authority()), b.Trust.Endorsement) {
			return true
		}
	}
	return false
}

// parseKeyPair reads a certificate and its key from one text.
func parseKeyPair(text []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(text, text)
	return &pair, err
}
