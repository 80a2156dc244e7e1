package fleet

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
)

// Credentials are what one voter holds. Its certificate, the authorities, the operators and
// the users follow their files. It is safe for concurrent use.
type Credentials struct {
	fleet       *Config
	group       int
	layout      followedLayout
	certificate *watched[certificates]
	trust       *trust
	operators   *watched[[]ed25519.PublicKey]
	obeyed      atomic.Pointer[[]ed25519.PublicKey]
	held        heldBundle
	users       followedUsers
}

// Credentials reads one voter's credentials, and checks that peers will accept them.
func (c *Config) Credentials(group, slot int) (*Credentials, error) {
	if err := c.HasVoter(Voter{group, slot}); err != nil {
		return nil, err
	}
	cr := &Credentials{fleet: c, group: group}
	var err error
	cr.trust, err = c.watchTrust()
	if err != nil {
		return nil, err
	}
	self := Voter{group, slot}
	parseOwn := func(text []byte) (certificates, error) { return cr.parseCertificate(text, self) }
	cr.certificate, err = watch(c.path(certificatePath(self)), parseOwn)
	if err != nil {
		return nil, err
	}
	cr.operators, err = watch(c.path(operatorsPath), parseOperators)
	if err != nil {
		return nil, err
	}
	cr.OperatorsNow()
	layout, err := c.layoutFor(group)
	if err != nil {
		return nil, err
	}
	cr.layout.current.Store(layout)
	if err := cr.followUsers(); err != nil {
		return nil, err
	}
	return cr, nil
}

// OperatorsNow follows its file, so that a stolen key is refused as soon as it is replaced.
func (cr *Credentials) OperatorsNow() []ed25519.PublicKey {
	keys := cr.operators.get()
	cr.obeyed.Store(&keys)
	return keys
}

// Operators returns the keys that OperatorsNow or RereadLayout last read. It does no I/O.
func (cr *Credentials) Operators() []ed25519.PublicKey { return *cr.obeyed.Load() }

// trust is what certificates are checked against.
type trust struct {
	authorities *watched[*x509.CertPool]
	members     *watched[members] // a fleet with no bundle has none
}

func (c *Config) watchTrust() (*trust, error) {
	authorities, err := watch(c.TrustPath(), parseTrust)
	return &trust{authorities, &watched[members]{path: c.path(membersPath), parse: parseMembers}}, err
}

func (cr *Credentials) parseCertificate(text []byte, self Voter) (certificates, error) {
	pair, err := parseKeyPair(text)
	if err != nil {
		return certificates{}, err
	}
	named, err := cr.fleet.verify(pair.Leaf, cr.trust)
	if err == nil && named != self {
		err = fmt.Errorf("the certificate is for %v, and this is %v", named, self)
	}
	return splitRoaming(pair), err
}

// verify returns the voter that a certificate names, if a trusted authority signed it.
func (c *Config) verify(cert *x509.Certificate, trust *trust) (Voter, error) {
	v, err := c.Identify(cert)
	if err != nil {
		return Voter{}, err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: trust.authorities.get()}); err != nil {
		return Voter{}, fmt.Errorf("the certificate of %v fails against %s: %w", v, c.TrustPath(), err)
	}
	if host := trust.members.get().revoked(cert); host != "" {
		return Voter{}, fmt.Errorf("the certificate of %v was revoked with the key of %s", v, host)
	}
	if trust.members.get().hasWithdrawn(cert) {
		return Voter{}, fmt.Errorf("the certificate of %v on %s: %w", v, issuedTo(cert), ErrWithdrawn)
	}
	return v, nil
}

// IsOutOfDate reports whether an error is of a certificate that has expired, or is not valid yet.
func IsOutOfDate(err error) bool {
	invalid, ok := errors.AsType[x509.CertificateInvalidError](err)
	return ok && invalid.Reason == x509.Expired
}

// verifyVoter stands in for crypto/tls's own verification, which can neither
// follow a changing trust file nor accept a voter at whatever host it moved to.
func (c *Config) verifyVoter(trust *trust) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the other end showed no certificate")
		}
		_, err := c.verify(state.PeerCertificates[0], trust)
		return err
	}
}

// PeerTLS configures either end of a connection between voters. It admits any
// voter of the fleet: Config.Identify tells which one it is.
func (cr *Credentials) PeerTLS() *tls.Config {
	config := cr.ServerTLS()
	config.MinVersion = tls.VersionTLS13
	config.SessionTicketsDisabled = true
	config.ClientAuth = tls.RequireAnyClientCert
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return cr.certificate.get().home, nil
	}
	config.InsecureSkipVerify = true // VerifyConnection does it
	config.VerifyConnection = cr.fleet.verifyVoter(cr.trust)
	return config
}

// ServerTLS configures the voter's HTTP port.
func (cr *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cr.certificate.get().home, nil },
	}
}

// DialTLS configures a client of any voter's client or HTTP port.
func (c *Config) DialTLS() (*tls.Config, error) {
	trust, err := c.watchTrust()
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         c.ServerName(),
		InsecureSkipVerify: true, // VerifyConnection does it
		VerifyConnection:   c.verifyVoter(trust),
	}, nil
}

// ClientCredentials returns what a voter on a host asks of its clients. Each is
// zero if it is not needed.
func (c *Config) ClientCredentials(host string) (config *tls.Config, password string, err error) {
	if c.NeedsTLS(host) {
		config, err = c.DialTLS()
	}
	if err == nil && c.SendsPassword(host) {
		password, err = c.Password()
	}
	return config, password, err
}
