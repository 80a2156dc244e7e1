package kube

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"time"

	"example.com/muster/internal/config/fleet"
)

// guards are asked separately, so that one is left when the other has died with its node.
var guards = []string{"guard-a", "guard-b"}

// A guardKey is in PEM. Only the API server trusts it, and only as the guards' identity.
type guardKey struct{ Certificate, Key string }

// newGuardKey derives it from the operator's key, so that there is nothing more to store, and the manifests are the same each time.
func newGuardKey(f *fleet.Config, namespace string) (guardKey, error) {
	operator, err := f.OperatorKey()
	if err != nil {
		return guardKey{}, err
	}
	seed, err := hkdf.Key(sha256.New, operator.Seed(), nil, "muster guard", ed25519.SeedSize)
	if err != nil {
		return guardKey{}, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	t := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	t.Subject.CommonName = "muster guard"
	for _, name := range guards {
		t.DNSNames = append(t.DNSNames, name+"."+namespace+".svc")
	}
	certificate, err := x509.CreateCertificate(nil, t, t, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return guardKey{
		string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})),
	}, errors.Join(err, keyErr)
}
