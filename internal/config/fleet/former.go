package fleet

import (
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/store/session"
)

// A host that gives a slot up has that slot's certificate for ever, in its folder, its join file or a snapshot. So hosts.json lists
// each host's former slots, and voters refuse its certificates for those. Otherwise one host would collect several slots of a group.
//
// A file is no proof that a voter has left: after an edit, for one, it keeps its slot until `muster replace`. So a former slot is
// only noted at first. Each change then asks the fleet, and withdraws the certificate once the slot is served with another host's.

// A FormerSlot is one whose certificate a host has had, and is no longer given.
type FormerSlot struct {
	Voter
	Host string
}

// A SlotsCheck returns those of some former slots that are served with other hosts' certificates.
type SlotsCheck func(context.Context, *Config, []FormerSlot) []FormerSlot

type slotsCheckKey struct{}

// WithSlotsCheck returns a context under which changes withdraw certificates.
func WithSlotsCheck(ctx context.Context, check SlotsCheck) context.Context {
	return context.WithValue(ctx, slotsCheckKey{}, check)
}

// ErrWithdrawn is for a certificate of such a slot.
var ErrWithdrawn = errors.New("it is withdrawn, since that host has given the slot up. If its process does not stop by itself, the host may be serving old snapshots")

// hasWithdrawn reports whether a certificate is for a slot that its host has given up.
func (m members) hasWithdrawn(cert *x509.Certificate) bool {
	for host, member := range m {
		if member.Former[cert.Subject.CommonName] && cert.VerifyHostname(host) == nil {
			return true
		}
	}
	return false
}

// mayStillHold reports whether a host has a certificate for a slot of a group that is yet to be withdrawn. It is then no heir in that
// group, even of that slot: it may be dead, and a roll call would wait for it.
func (m members) mayStillHold(host string, group int) bool {
	for name, withdrawn := range m[host].Former {
		if v, _ := parseVoter(name); !withdrawn && v.Group == group {
			return true
		}
	}
	return false
}

// noteFormerSlots lists the certificates that the draft drops, and forgets the slots that it gives back.
func (d *draft) noteFormerSlots() error {
	c, err := d.config()
	if err != nil || !d.bundled || d.needAuthority() != nil {
		return err
	}
	m, err := d.members()
	if err != nil {
		return err
	}
	byHost, changed := c.certifiedByHost(), false
	for _, files := range []bundle.Files{d.before, d.files} {
		for name := range files {
			host, rest, _ := splitHost(name)
			v, isSlots := voterOfCertificate(rest)
			if _, noted := m[host].Former[v.String()]; isSlots && !noted && m[host].Key != nil && !slices.Contains(byHost[host], v) {
				m[host], changed = m[host].withFormer(v.String(), false), true
			}
		}
	}
	for host, voters := range byHost {
		for _, v := range voters {
			_, noted := m[host].Former[v.String()]
			delete(m[host].Former, v.String())
			changed = changed || noted
		}
	}
	if changed {
		d.setMembers(m)
	}
	return nil
}

func voterOfCertificate(path string) (Voter, bool) {
	if !matches(certificatesPattern, path) {
		return Voter{}, false
	}
	return parseVoter(strings.TrimSuffix(path[strings.LastIndex(path, "/")+1:], ".pem"))
}

func (m member) withFormer(slot string, withdrawn bool) member {
	former := map[string]bool{}
	maps.Copy(former, m.Former)
	former[slot], m.Former = withdrawn, former
	return m
}

// withdrawFormerSlots asks about each slot once in a draft. It waits for the upgrade's end, since the last release could give a slot back and leave it listed.
func (d *draft) withdrawFormerSlots(ctx context.Context) error {
	check, _ := ctx.Value(slotsCheckKey{}).(SlotsCheck)
	if err := d.noteFormerSlots(); err != nil || check == nil || !d.bundled || d.needAuthority() != nil {
		return err
	}
	c, _ := d.config() // both have just been read
	m, _ := d.members()
	var open []FormerSlot
	for host, member := range m {
		for name, withdrawn := range member.Former {
			v, ok := parseVoter(name)
			if s := (FormerSlot{v, host}); ok && !withdrawn && c.HasVoter(v) == nil && !slices.Contains(d.asked, s) {
				open = append(open, s)
			}
		}
	}
	if len(open) == 0 || c.Level() < session.EighthLevel {
		return nil
	}
	d.asked = append(d.asked, open...)
	for _, s := range check(ctx, c, open) {
		m[s.Host].Former[s.Voter.String()] = true
		d.setMembers(m)
	}
	return nil
}

// issuedTo returns the host that a voter's certificate names.
func issuedTo(cert *x509.Certificate) string {
	if len(cert.IPAddresses) > 0 {
		return cert.IPAddresses[0].String()
	} else if len(cert.DNSNames) > 1 { // the first is the fleet's
		return cert.DNSNames[1]
	}
	return ""
}
