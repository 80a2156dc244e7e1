package password

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha512"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"time"
)

// A stock client cannot sign its connection with a password, but its TLS handshake can with a certificate's key.
// Voters hold a hash of that key where they would hold a password's. So the certificate is only a wrapper:
// nobody has to sign it, it never expires, and it is revoked as a password is.

// issuer lets a client that has several certificates choose this one, and keep the others to itself.
var issuer = pkix.Name{CommonName: "Muster user"}

// NewCertificate returns a new key and its certificate, in one PEM text. The curve is the one that every library has.
func NewCertificate() ([]byte, Verifier, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, Verifier{}, err
	}
	template := &x509.Certificate{
		Subject: issuer, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, Verifier{}, err
	}
	private, _ := x509.MarshalPKCS8PrivateKey(key) // neither can fail for this curve
	public, _ := x509.MarshalPKIXPublicKey(key.Public())
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	return append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), verifierOfKey(public), nil
}

// verifierOfKey must not use SHA-256, or the public key could be sent as a password.
func verifierOfKey(public []byte) Verifier { return sha512.Sum512_256(public) }

// AskForCertificate makes a server's handshakes take a client's certificate, if it has one.
func AskForCertificate(config *tls.Config) {
	name, _ := asn1.Marshal(issuer.ToRDNSequence())
	config.ClientAuth, config.ClientCAs = tls.RequestClientCert, x509.NewCertPool()
	config.ClientCAs.AddCert(&x509.Certificate{RawSubject: name}) // only its name is used
}

// Shown returns the verifier of the key that a client has proved in its handshake, if its certificate
// is of this kind. The state is nil without TLS.
func Shown(state *tls.ConnectionState) (_ Verifier, ok bool) {
	if state == nil || len(state.PeerCertificates) == 0 || state.PeerCertificates[0].Issuer.CommonName != issuer.CommonName {
		return Verifier{}, false
	}
	return verifierOfKey(state.PeerCertificates[0].RawSubjectPublicKeyInfo), true
}
