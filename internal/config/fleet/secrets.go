package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/users"
)

// What is in credentials/. Voters hold all of it but the passwords.
const (
	credentialsDir      = "credentials"
	trustPath           = credentialsDir + "/ca.pem"
	operatorsPath       = credentialsDir + "/operators.pem"
	membersPath         = credentialsDir + "/hosts.json"
	usersPath           = credentialsDir + "/users.json"
	passwordsPath       = credentialsDir + "/passwords"
	hintKeyPath         = credentialsDir + "/hints.key"
	changingKeysPath    = credentialsDir + "/hints.changing"
	certificatesPattern = credentialsDir + "/[gw]*-s*.pem"
)

func certificatePath(v Voter) string { return credentialsDir + "/" + v.String() + ".pem" }
func routeKeyPath(group int) string  { return fmt.Sprintf("%s/g%d.key", credentialsDir, group) }

// What only the operator holds.
const (
	operatorDir     = "operator"
	authorityFile   = "authority.pem"
	operatorKeyFile = "operator.key"
)

func (c *Config) path(elem ...string) string {
	return filepath.Join(c.Dir, filepath.Join(elem...))
}

// TrustPath names the file of authorities that a client must trust.
func (c *Config) TrustPath() string { return c.path(trustPath) }

// PasswordsPath names the file whose first line is the default user's password.
func (c *Config) PasswordsPath() string { return c.path(passwordsPath) }

// Password returns the default user's password, which voters do not need.
// The environment may give it in place of the folder.
func (c *Config) Password() (string, error) {
	if password := passwordFromEnvironment(); password != "" {
		return password, nil
	}
	passwords, err := readParsed(c.PasswordsPath(), parsePasswords)
	if err != nil {
		return "", err
	}
	return passwords[0], nil
}

// SendsPassword reports whether a client is to give Password. On loopback it waits to be told to, since any
// local user could be listening at a port, but another user than the fleet's is admitted in no other way.
func (c *Config) SendsPassword(host string) bool {
	return c.NeedsPassword(host) || !c.AdmitsAnyone() && passwordFromEnvironment() != ""
}

func passwordFromEnvironment() string {
	if os.Getenv(userVariable) != "" {
		return ""
	}
	return os.Getenv(passwordVariable)
}

// Operators returns the keys whose orders the voters obey.
func (c *Config) Operators() ([]ed25519.PublicKey, error) {
	return readParsed(c.path(operatorsPath), parseOperators)
}

// OperatorKey returns the key that signs orders to form, replace and recover.
func (c *Config) OperatorKey() (ed25519.PrivateKey, error) {
	key, err := readParsed(c.path(operatorDir, operatorKeyFile), parseOperatorKey)
	if err != nil {
		return nil, fmt.Errorf("this needs the operator's credential: %w", err)
	}
	return key, nil
}

// create writes a new fleet's keys and files, and signs its first bundle if it is to have one.
func (c *Config) create(bundled bool, hosts ...Host) error {
	authority, err := c.newAuthority()
	if err != nil {
		return err
	}
	operatorPublic, operatorPrivate, err := newOperator()
	if err != nil {
		return err
	}
	keys := []file{{authorityFile, authority, secret}, {operatorKeyFile, operatorPrivate, secret}}
	if err := writeFiles(c.path(operatorDir), keys...); err != nil {
		return err
	}
	d := c.newDraft(nil, bundle.Files{})
	d.bundled, d.inPlaceOfAll = bundled, true
	d.files[configFile], d.files[operatorsPath], d.files[hintKeyPath] = c.render(), operatorPublic, newHintKey()
	d.trustOnly(d.authority)
	d.extendRouteKeys(nil, len(c.Voters))
	if err := d.setPasswords(users.List{}, []string{password.New()}); err != nil {
		return err
	}
	spare := members{}
	for _, h := range hosts {
		if bundled && len(c.VotersOn(h.Name)) == 0 {
			d.admit(spare, h.Name, newKey())
		}
	}
	return d.commit(context.Background(), "init")
}

func newHintKey() []byte {
	key := make([]byte, keySize)
	rand.Read(key)
	return fmt.Appendf(nil, "%x\n", key)
}

func newOperator() (publicText, privateText []byte, err error) {
	key := newKey()
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, nil, err
	}
	privateText, err = encodePrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}), privateText, err
}

func parseOperatorKey(text []byte) (ed25519.PrivateKey, error) {
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("it holds no Ed25519 private key")
}

func parseOperators(text []byte) ([]ed25519.PublicKey, error) {
	var keys []ed25519.PublicKey
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
		key, ok := parsed.(ed25519.PublicKey)
		if !ok {
			return nil, fmt.Errorf("entry %d is not an Ed25519 public key", len(keys)+1)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, errors.New("it holds no public key")
	}
	return keys, nil
}

// parseEditedOperators also refuses a key that PEM's rules would skip as mere text.
func parseEditedOperators(text []byte) ([]ed25519.PublicKey, error) {
	keys, err := parseOperators(text)
	if begun := len(pemBeginning.FindAll(text, -1)); err == nil && begun > len(keys) {
		return nil, fmt.Errorf("only %d of its %d keys can be read: each must be whole, with no blank or byte order mark before its lines", len(keys), begun)
	}
	return keys, err
}

var pemBeginning = regexp.MustCompile(`(?m)^[^#\n]*-----BEGIN`)

func parseTrust(text []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, errors.New("it holds no certificate")
	}
	return pool, nil
}
