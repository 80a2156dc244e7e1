package fleet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

const (
	hostKeyFile = "host.key"
	// JoinSuffix ends the name of a join file.
	JoinSuffix = ".join"
)

// members is hosts.json: every host that the fleet has had, by name.
type members map[string]member

type member struct {
	// Key is nil once it has been revoked.
	Key ed25519.PublicKey `json:"key,omitempty"`
	// Generation counts revocations. A certificate carries its host's, and is refused once that has risen.
	Generation int `json:"generation,omitzero"`
	// Former has the slots that it has given up, and whether its certificates for each are withdrawn. See former.go.
	Former map[string]bool `json:"former,omitempty"`
	// StolenUnder is the authority whose certificates it had when it was last revoked as stolen. See stolen.go.
	StolenUnder string `json:"stolen_under,omitempty"`
}

func parseMembers(text []byte) (m members, err error) {
	if err := json.Unmarshal(text, &m); err != nil || m == nil {
		return nil, errors.New("it is not a list of hosts")
	}
	return m, nil
}

// revoked returns the host with whose key a certificate was revoked, or "".
func (m members) revoked(cert *x509.Certificate) string {
	generation, _ := strconv.Atoi(cert.Subject.SerialNumber) // those from before bundles have none
	for host, member := range m {
		if generation < member.Generation && cert.VerifyHostname(host) == nil {
			return host
		}
	}
	return ""
}

// checkSpelling returns an error if a host shares its certificates' name with another host, past or present,
// or with the whole fleet. Revoking the one would cut off the other.
func (m members) checkSpelling(c *Config, host string) error {
	if SameHost(host, c.ServerName()) {
		return fmt.Errorf("%s is the name that every voter's certificate has: give the host another", host)
	}
	for _, other := range slices.Sorted(maps.Keys(m)) {
		if other != host && SameHost(other, host) {
			return fmt.Errorf("%s and %s are one host to a certificate: write it as %[2]s", host, other)
		}
	}
	return nil
}

// RevokedHosts returns the hosts that have had a key, and have none now.
func (c *Config) RevokedHosts() (hosts []string) {
	m, _ := readParsed(c.path(membersPath), parseMembers) // a fleet with no bundle has no such file
	for host, member := range m {
		if member.Key == nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// Revocations is how a running voter learns that connections which it has accepted must end. The zero value is ready.
type Revocations struct{ seen fs.FileInfo }

// Reread returns a test of certificates, or nil if the hosts are as they were the last time.
func (r *Revocations) Reread(cr *Credentials) func(*x509.Certificate) bool {
	now, err := os.Stat(cr.trust.members.path)
	if err != nil || !differs(r.seen, now) {
		return nil
	}
	m, _, err := cr.trust.members.look()
	if readFailure(err) != nil {
		return nil // and so it tries again
	}
	r.seen = now
	return func(cert *x509.Certificate) bool { return m.revoked(cert) != "" || m.hasWithdrawn(cert) }
}

func (d *draft) members() (members, error) {
	if d.files[membersPath] == nil {
		return members{}, nil
	}
	return parseMembers(d.files[membersPath])
}

func (d *draft) setMembers(m members) {
	d.files[membersPath] = binfmt.JSONFile(m)
}

// A hostKey is a host's host.key. The bundle has it too, so a join file can be written again.
type hostKey struct {
	Host string             `json:"host"`
	Key  ed25519.PrivateKey `json:"key"`
}

func parseHostKey(text []byte) (k hostKey, err error) {
	if json.Unmarshal(text, &k) != nil || len(k.Key) != ed25519.PrivateKeySize {
		return hostKey{}, errors.New("it holds no host's key")
	}
	return k, nil
}

// firstHostKey derives a host's first key from the private key of its first voter.
// So a host that was set up before there were bundles has its key already.
func firstHostKey(certificate []byte) (ed25519.PrivateKey, error) {
	pair, err := parseKeyPair(certificate)
	if err != nil {
		return nil, err
	}
	return bundleKey(pair), nil
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness cannot fail
	return key
}

func (d *draft) admit(m members, host string, key ed25519.PrivateKey) {
	d.files[onHost(host, hostKeyFile)] = append(binfmt.JSON(hostKey{host, key}), '\n')
	m[host] = member{Key: bundle.Public(key), Generation: m[host].Generation, StolenUnder: m[host].StolenUnder}
	d.setMembers(m)
}

// dropFiles takes a host's key and certificates out of the draft.
func (d *draft) dropFiles(host string) {
	maps.DeleteFunc(d.files, func(name string, _ []byte) bool { return strings.HasPrefix(name, onHost(host, "")) })
}

// lacksTrustOf reports whether the authority has signed a change in another bundle that the draft lacks. Across
// a split, one with a lower serial can be told from an ancestor only by what it has revoked.
func (d *draft) lacksTrustOf(other *bundle.Bundle) bool {
	if own := d.parents[0].Trust; other.Trust.Serial >= own.Serial {
		return !reflect.DeepEqual(other.Trust, own)
	}
	mine, _ := d.members()
	theirs, _ := parseMembers(other.Trust.Files[membersPath])
	for host, their := range theirs {
		if their.Generation > mine[host].Generation {
			return true
		}
	}
	return false
}

// ErrNoBundle is returned for what only a fleet with a bundle can do.
var ErrNoBundle = errors.New("this folder has no bundle: `muster apply` makes a fleet's first, with no outage")

// amendMembers is amend for a change of hosts.
func (c *Config) amendMembers(ctx context.Context, note string, change func(*draft, members) error) error {
	return c.amend(ctx, note, func(d *draft) error {
		m, err := d.membersToChange()
		if err != nil {
			return err
		}
		return change(d, m)
	})
}

// membersToChange is members, and fails unless this folder could sign a change of them.
func (d *draft) membersToChange() (members, error) {
	if !d.bundled {
		return nil, ErrNoBundle
	}
	m, err := d.members()
	return m, errors.Join(err, d.needAuthority())
}

// AddHost gives a host a key, unless it has one, and puts it in its zone.
func (c *Config) AddHost(ctx context.Context, h Host) error { return c.addHost(ctx, h, c) }

// AddWitnessHost is AddHost for a host that is kept for the witnesses.
func (c *Config) AddWitnessHost(ctx context.Context, h Host) error {
	next, err := c.withWitnessHost(h.Name)
	if err != nil {
		return err
	}
	return c.addHost(ctx, h, next)
}

// addHost also changes fleet.toml to next, which lacks only the host's zone.
func (c *Config) addHost(ctx context.Context, h Host, next *Config) error {
	return c.amendMembers(ctx, "host add "+h.Name, func(d *draft, m members) error {
		if _, known := m[h.Name]; !known {
			if err := m.checkSpelling(c, h.Name); err != nil {
				return err
			}
		}
		if h.Zone != c.ZoneOf(h.Name) || next != c {
			next, err := next.withZones(h)
			if err == nil {
				err = d.setConfig(next)
			}
			if err != nil {
				return err
			}
		}
		if m[h.Name].Key == nil {
			d.admit(m, h.Name, newKey())
		}
		d.setGone(nil, h.Name)
		return c.RecordGone(false, h.Name)
	})
}

// RevokeHost takes a host's key away. It can read no later bundle, and voters refuse every certificate that it had.
func (c *Config) RevokeHost(ctx context.Context, host string) error {
	return c.revokeHost(ctx, host, false)
}

func (c *Config) revokeHost(ctx context.Context, host string, stolen bool) error {
	return c.amendMembers(ctx, "host revoke "+host, func(d *draft, m members) error {
		if err := m.checkKnown(host); err != nil {
			return err
		}
		old := m[host]
		next := member{Generation: old.Generation, StolenUnder: old.StolenUnder}
		if old.Key != nil {
			next.Generation++
		}
		if stolen && (old.Key != nil || old.StolenUnder == "") {
			next.StolenUnder = fingerprintOfAuthority(d.authority.Leaf)
		}
		m[host] = next
		published, err := d.config()
		if err != nil {
			return err
		}
		for other := range published.votersByHost() {
			if other != host && (SameHost(other, host) || SameHost(host, c.ServerName())) {
				return fmt.Errorf("that would revoke the certificates of %s too, which have the same name", other)
			}
		}
		for _, v := range published.VotersOn(host) {
			left := slices.DeleteFunc(slices.Clone(published.row(v.Group)), func(addr string) bool {
				return m[HostOf(addr)].Key == nil
			})
			if !published.Shape(v.Group).Commits(len(left)) {
				return fmt.Errorf("that would leave %s with %d voters: "+
					"first move its others to hosts that have keys", witness.GroupName(v.Group), len(left))
			}
		}
		d.setMembers(m)
		d.dropFiles(host)
		return nil
	})
}

func (m members) checkKnown(hosts ...string) error {
	for _, host := range hosts {
		if _, known := m[host]; !known {
			return fmt.Errorf("the fleet has no host %s: `muster host list` shows those that it has", host)
		}
	}
	return nil
}

// CheckHosts returns an error unless this folder can change hosts, and the fleet has, or has had, the given ones.
func (c *Config) CheckHosts(hosts ...string) error {
	d, err := c.openDraft()
	if err != nil {
		return err
	}
	m, err := d.membersToChange()
	return cmp.Or(err, m.checkKnown(hosts...))
}

// Members returns the hosts that have a key, in the order of their names. Some may run no voter.
func (c *Config) Members() (hosts []Host) {
	if b := c.Bundle(); b != nil {
		for _, name := range slices.Sorted(maps.Keys(b.Trust.Hosts)) {
			hosts = append(hosts, Host{name, c.ZoneOf(name)})
		}
	}
	return hosts
}

// JoinPath names a host's join file.
func (c *Config) JoinPath(host string) string { return c.path(hostsDir, host+JoinSuffix) }

// Uninvited returns the hosts that have no join file, and may have come with a grow beyond so many groups.
func (c *Config) Uninvited(groups int) (hosts []string) {
	earlier := slices.Clone(c.WitnessHosts)
	for _, addr := range slices.Concat(c.Voters[:groups]...) {
		earlier = append(earlier, HostOf(addr))
	}
	for _, h := range c.Members() {
		if _, err := os.Stat(c.JoinPath(h.Name)); err != nil && !slices.Contains(earlier, h.Name) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}

// WriteJoin writes the join files of some hosts. Each is the host's key, and then the current bundle.
func (c *Config) WriteJoin(hosts ...string) error {
	d, err := c.openDraft()
	if err != nil {
		return err
	} else if !d.bundled {
		return ErrNoBundle
	}
	var files []file
	for _, host := range hosts {
		key := d.files[onHost(host, hostKeyFile)]
		if key == nil {
			return errors.Join(fmt.Errorf("this folder has no key for %s", host), d.needAuthority())
		}
		files = append(files, file{host + JoinSuffix, slices.Concat(key, d.parents[0].EncodeFor(host)), secret})
	}
	return writeFiles(c.path(hostsDir), files...)
}
