package fleet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"iter"
	"net"
	"net/url"
	"time"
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

// newAuthority returns a certificate authority's certificate and key, in PEM.
func (c *Config) newAuthority() ([]byte, error) {
	// Old and new authorities share a trust file, and OpenSSL looks them up by name.
	return certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Muster " + c.Name, SerialNumber: rand.Text()},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityLifetime, nil)
}

// issueAll writes a new certificate and key for every voter.
func (c *Config) issueAll(authority *tls.Certificate) error { return c.issue(authority, c.All()) }

func (c *Config) issue(authority *tls.Certificate, voters iter.Seq[Voter]) error {
	var files []file
	for v := range voters {
		text, err := certify(c.voterTemplate(v), voterLifetime, authority)
		if err != nil {
			return fmt.Errorf("issuing a certificate for %v: %w", v, err)
		}
		files = append(files, file{certificateFile(v), text, secret})
	}
	return writeFiles(c.path(credentialsDir), files...)
}

func (c *Config) voterTemplate(v Voter) *x509.Certificate {
	t := &x509.Certificate{
		Subject:     pkix.Name{CommonName: v.String()},
		URIs:        []*url.URL{{Scheme: uriScheme, Host: c.Name, Path: "/" + v.String()}},
		DNSNames:    []string{c.ServerName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	host := HostOf(c.Addr(v.Group, v.Slot))
	if ip := net.ParseIP(host); ip != nil {
		t.IPAddresses = append(t.IPAddresses, ip)
	} else {
		t.DNSNames = append(t.DNSNames, host)
	}
	return t
}

// Identify returns the slot that a verified certificate lets its holder claim.
func (c *Config) Identify(cert *x509.Certificate) (Voter, error) {
	for _, uri := range cert.URIs {
		var v Voter
		if _, err := fmt.Sscanf(uri.Path, "/g%d-s%d", &v.Group, &v.Slot); err != nil || uri.Scheme != uriScheme {
			continue
		}
		if uri.Host != c.Name {
			return Voter{}, fmt.Errorf("the certificate is for %s, and this is %s", uri.Host, c.Name)
		}
		// The group may be newer than this copy of fleet.toml.
		if v.Group < 0 || v.Slot < 0 || v.Slot >= Slots {
			break
		}
		return v, nil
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
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(lifetime)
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

// parseKeyPair reads a certificate and its key from one text.
func parseKeyPair(text []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(text, text)
	return &pair, err
}
