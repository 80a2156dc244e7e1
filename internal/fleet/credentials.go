package fleet

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// Credentials are what one voter holds. Its certificate, the authorities and
// the users follow their files. It is safe for concurrent use.
type Credentials struct {
	// Operators may sign orders.
	Operators []ed25519.PublicKey
	// HintKey authenticates routing hints and alias tokens. Every voter has the same one.
	HintKey []byte
	// GroupKey signs this group's route. The keys that check every group's are in the [Layout].
	GroupKey ed25519.PrivateKey

	fleet       *Config
	layout      followedLayout
	certificate *watched[*tls.Certificate]
	trust       *watched[*x509.CertPool]
	users       followedUsers
}

// Credentials reads one voter's credentials, and checks that peers will accept them.
func (c *Config) Credentials(group, slot int) (*Credentials, error) {
	if err := c.Has(group, slot); err != nil {
		return nil, err
	}
	cr := &Credentials{fleet: c}
	var err error
	if cr.trust, err = watch(c.TrustPath(), parseTrust); err != nil {
		return nil, err
	}
	self := Voter{group, slot}
	parseOwn := func(text []byte) (*tls.Certificate, error) { return cr.parseCertificate(text, self) }
	if cr.certificate, err = watch(c.path(credentialsDir, certificateFile(self)), parseOwn); err != nil {
		return nil, err
	}
	if cr.Operators, err = c.Operators(); err != nil {
		return nil, err
	}
	if cr.HintKey, err = readParsed(c.path(credentialsDir, hintKeyFile), parseKey); err != nil {
		return nil, err
	}
	var keys []ed25519.PublicKey
	if cr.GroupKey, keys, err = c.routeKeys(group); err != nil {
		return nil, err
	}
	if err := cr.followUsers(); err != nil {
		return nil, err
	}
	cr.layout.current.Store(newLayout(c, keys))
	return cr, nil
}

func (cr *Credentials) parseCertificate(text []byte, self Voter) (*tls.Certificate, error) {
	pair, err := parseKeyPair(text)
	if err != nil {
		return nil, err
	}
	holder, err := cr.fleet.verify(pair.Leaf, cr.trust.get())
	if err == nil && holder != self {
		err = fmt.Errorf("the certificate is for %v, and this is %v", holder, self)
	}
	return pair, err
}

// verify returns the voter that a certificate names, if a trusted authority signed it.
func (c *Config) verify(cert *x509.Certificate, trust *x509.CertPool) (Voter, error) {
	v, err := c.Identify(cert)
	if err != nil {
		return Voter{}, err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: trust}); err != nil {
		return Voter{}, fmt.Errorf("the certificate of %v fails against %s: %w", v, c.TrustPath(), err)
	}
	return v, nil
}

// verifyVoter stands in for crypto/tls's own verification, which can neither
// follow a changing trust file nor accept a voter at whatever host it moved to.
func (c *Config) verifyVoter(trust *watched[*x509.CertPool]) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the other end showed no certificate")
		}
		_, err := c.verify(state.PeerCertificates[0], trust.get())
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
		return cr.certificate.get(), nil
	}
	config.InsecureSkipVerify = true // VerifyConnection does it
	config.VerifyConnection = cr.fleet.verifyVoter(cr.trust)
	return config
}

// ServerTLS configures the voter's client and HTTP ports.
func (cr *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return cr.certificate.get(), nil },
	}
}

// DialTLS configures a client of any voter's client or HTTP port.
func (c *Config) DialTLS() (*tls.Config, error) {
	trust, err := watch(c.TrustPath(), parseTrust)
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
	if err == nil && c.NeedsPassword(host) {
		password, err = c.Password()
	}
	return config, password, err
}
