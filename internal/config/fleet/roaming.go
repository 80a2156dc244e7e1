package fleet

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"slices"
	"strings"

	"example.com/muster/internal/config/password"
)

// Stock clients check a certificate against the host that they dialled, and many have no setting for another name.
// So a voter's file has a second, roaming certificate for the same key, which names the hosts that it may move to.
// It is shown only to a client that has dialled one of those. It names no slot, so voters and commands refuse it,
// and a host's revocation, which goes by the first certificate's name, touches no other host.

// maxRoamingNames keeps handshakes and bundles small.
const maxRoamingNames = 256

// roamingNames returns the domains of a group's hosts, and then those of some other hosts that have no domain.
func (c *Config) roamingNames(group int, others []string) (names []string) {
	add := func(name string) {
		if len(names) < maxRoamingNames && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for slot := range c.row(group) {
		add(wildcardFor(HostOf(c.Addr(group, slot))))
	}
	if domain, ok := serviceDomain(HostOf(c.Addr(group, 0))); ok {
		add("muster." + domain)
		add("*." + StandInService + "." + domain)
	}
	for _, host := range others {
		add(host)
	}
	return names
}

// StandInService gives the stand-ins' pods their names on Kubernetes.
const StandInService = "stand-ins"

// serviceDomain returns the domain of the Services beside a pod, if the host is POD.SERVICE.NAMESPACE.svc.
func serviceDomain(host string) (domain string, ok bool) {
	labels := strings.Split(host, ".")
	if len(labels) != 4 || labels[3] != "svc" {
		return "", false
	}
	return labels[2] + ".svc", true
}

// wildcardFor returns the pattern of a host and its siblings, or the host itself if TLS allows no such pattern.
func wildcardFor(host string) string {
	if _, domain, _ := strings.Cut(host, "."); strings.Contains(strings.TrimSuffix(domain, "."), ".") && net.ParseIP(host) == nil {
		return "*." + domain
	}
	return host
}

// withoutDomains returns the hosts that no wildcard can cover.
func withoutDomains(hosts []string) []string {
	return slices.DeleteFunc(hosts, func(host string) bool { return wildcardFor(host) != host })
}

// addRoamingCertificate appends one to a voter's file.
func addRoamingCertificate(text []byte, names []string, authority *tls.Certificate) ([]byte, error) {
	pair, err := parseKeyPair(text)
	if err != nil {
		return nil, err
	}
	t := &x509.Certificate{
		Subject:   pkix.Name{CommonName: pair.Leaf.Subject.CommonName + " away from home"},
		NotBefore: pair.Leaf.NotBefore, NotAfter: pair.Leaf.NotAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, name := range names {
		addHost(t, name)
	}
	der, err := x509.CreateCertificate(rand.Reader, t, authority.Leaf, pair.Leaf.PublicKey, authority.PrivateKey)
	return append(text, encodeCertificate(der)...), err
}

func addHost(t *x509.Certificate, host string) {
	if ip := net.ParseIP(host); ip != nil {
		t.IPAddresses = append(t.IPAddresses, ip)
	} else {
		t.DNSNames = append(t.DNSNames, host)
	}
}

// certificates are a voter's. Its file may be from before there were roaming ones.
type certificates struct{ home, roaming *tls.Certificate }

// splitRoaming takes what parseKeyPair has read as a chain.
func splitRoaming(pair *tls.Certificate) certificates {
	last := len(pair.Certificate) - 1
	leaf, err := x509.ParseCertificate(pair.Certificate[last])
	if last == 0 || err != nil || leaf.IsCA {
		return certificates{home: pair}
	}
	roaming := &tls.Certificate{Certificate: pair.Certificate[last:], PrivateKey: pair.PrivateKey, Leaf: leaf}
	pair.Certificate = pair.Certificate[:last]
	return certificates{pair, roaming}
}

// ClientPortTLS configures the voter's client port.
func (cr *Credentials) ClientPortTLS() *tls.Config {
	config := cr.ServerTLS()
	password.AskForCertificate(config)
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		both, dialled := cr.certificate.get(), cmp.Or(hello.ServerName, HostOf(hello.Conn.LocalAddr().String()))
		if both.roaming != nil && both.home.Leaf.VerifyHostname(dialled) != nil && both.roaming.Leaf.VerifyHostname(dialled) == nil {
			return both.roaming, nil
		}
		return both.home, nil
	}
	return config
}
