package fleet

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/textfile"
)

// A rotation is a few steps, each of which is published. Voters on one step work with voters
// on the next, so there is no outage provided that each step reaches every voter that is
// running before the next is taken. Every step can be repeated, also after a crash.

// nextAuthorityFile exists from BeginAuthority until FinishAuthority.
const nextAuthorityFile = "next-authority.pem"

// RenewCertificates gives every voter a new key and certificate from the current authority.
func (c *Config) RenewCertificates(ctx context.Context) error {
	return c.amend(ctx, "rotate certificates", func(d *draft) error {
		if d.authority != nil && time.Now().After(d.authority.Leaf.NotAfter) {
			return fmt.Errorf("the authority itself expired on %s, so no certificate of it is any good. If this machine's "+
				"clock is right, run `muster rotate authority begin --unchecked`, and then its `switch` and `finish`",
				d.authority.Leaf.NotAfter.Format(time.DateOnly))
		}
		maps.DeleteFunc(d.files, func(name string, _ []byte) bool { return isCertificate(name) })
		return d.needAuthority()
	})
}

// BeginAuthority makes a new authority and trusts it beside the current one. It signs bundles from now on.
func (c *Config) BeginAuthority(ctx context.Context) error {
	return c.amend(ctx, "rotate authority begin", func(d *draft) error {
		if err := d.needAuthority(); err != nil {
			return err
		}
		// A key that an unfinished or overtaken step has left may have been retired, or stolen.
		if left, err := c.authority(nextAuthorityFile); !c.rotatingAuthority() || err == nil && !d.trusts(left) {
			text, err := c.newAuthority()
			if err != nil {
				return err
			}
			if err := writeFiles(c.path(operatorDir), file{nextAuthorityFile, text, secret}); err != nil {
				return err
			}
		}
		next, err := c.authority(nextAuthorityFile)
		if err != nil {
			return err
		} else if next.Leaf.Equal(d.authority.Leaf) {
			return errors.New("the last new authority is already in use: run `muster rotate authority finish` first")
		}
		if !next.Leaf.Equal(d.signer.Leaf) {
			d.successor = next
		}
		d.trustOnly(d.authority, next)
		return nil
	})
}

// SwitchAuthority makes the new authority the current one, and renews every
// certificate. The old authority is still trusted.
func (c *Config) SwitchAuthority(ctx context.Context) error {
	return c.amend(ctx, "rotate authority switch", func(d *draft) (err error) {
		text, err := readIfAny(c.path(operatorDir, nextAuthorityFile))
		if err != nil {
			return err
		}
		d.authority, err = parseKeyPair(text)
		if err != nil || !d.trusts(d.authority) {
			return errors.New("no new authority is trusted yet: run `muster rotate authority begin` first")
		}
		maps.DeleteFunc(d.files, func(name string, _ []byte) bool { return isCertificate(name) })
		return writeFiles(c.path(operatorDir), file{authorityFile, text, secret})
	})
}

// FinishAuthority stops trusting the old authority.
func (c *Config) FinishAuthority(ctx context.Context) error {
	err := c.amend(ctx, "rotate authority finish", func(d *draft) error {
		if _, err := c.authority(nextAuthorityFile); err != nil && c.rotatingAuthority() {
			return err
		}
		// The rotation may have been begun in another folder, so only ca.pem can say whether it is over.
		trusted, held := parseAuthorities(d.files[trustPath]), c.authorities()
		if len(trusted) < 2 && !c.rotatingAuthority() {
			return nil
		}
		i := slices.IndexFunc(held, func(a *tls.Certificate) bool { return len(trusted) > 0 && a.Leaf.Equal(trusted[len(trusted)-1]) })
		if i < 0 {
			return errors.New("ca.pem still trusts the old authority, and this folder lacks the new one's key: " +
				"run this in the folder that began the rotation, or copy its operator/ here")
		} else if len(trusted) == 1 && !held[i].Leaf.Equal(held[len(held)-1].Leaf) {
			return errors.New("no new authority is trusted yet: run `muster rotate authority begin` first")
		}
		next := held[i]
		if err := d.issueMissing(); err != nil { // which drops those of voters that have left
			return err
		}
		for name, text := range d.files {
			if !isCertificate(name) {
				continue
			}
			if pair, err := parseKeyPair(text); err != nil || pair.Leaf.CheckSignatureFrom(next.Leaf) != nil {
				return errors.New("voters still have certificates from the old authority: " +
					"run `muster rotate authority switch` first")
			}
		}
		d.authority = next
		d.trustOnly(next)
		return nil
	})
	if err != nil || !c.rotatingAuthority() {
		return err
	}
	// Only the folder that ran the switch has a second copy of this key.
	text, err := os.ReadFile(c.path(operatorDir, nextAuthorityFile))
	if next, _ := parseKeyPair(text); next != nil && slices.ContainsFunc(c.Authorities(), next.Leaf.Equal) {
		err = writeFiles(c.path(operatorDir), file{authorityFile, text, secret})
	}
	if err != nil {
		return err
	}
	return os.Remove(c.path(operatorDir, nextAuthorityFile))
}

// parseAuthorities returns the certificates of a ca.pem. During a rotation, the new one is the last.
func parseAuthorities(trust []byte) (authorities []*x509.Certificate) {
	for block, rest := pem.Decode(trust); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, cert)
		}
	}
	return authorities
}

// Authorities returns those that the folder's ca.pem trusts.
func (c *Config) Authorities() []*x509.Certificate {
	trust, _ := textfile.Read(c.TrustPath())
	return parseAuthorities(trust)
}

// HasTwoAuthorities reports whether a rotation of the authority has been begun, and not finished.
func (c *Config) HasTwoAuthorities() bool { return len(c.Authorities()) > 1 }

// HasTwoPasswords reports the same of the default user's password.
func (c *Config) HasTwoPasswords() bool {
	passwords, _ := readParsed(c.PasswordsPath(), parsePasswords)
	return len(passwords) > 1
}

func (c *Config) rotatingAuthority() bool {
	_, err := os.Stat(c.path(operatorDir, nextAuthorityFile))
	return !errors.Is(err, fs.ErrNotExist)
}

func (c *Config) authority(name string) (*tls.Certificate, error) {
	return readParsed(c.path(operatorDir, name), parseKeyPair)
}

func (d *draft) trusts(authority *tls.Certificate) bool {
	return bytes.Contains(d.files[trustPath], encodeCertificate(authority.Leaf.Raw))
}

func (d *draft) trustOnly(authorities ...*tls.Certificate) {
	var text []byte
	for _, a := range authorities {
		text = append(text, encodeCertificate(a.Leaf.Raw)...)
	}
	d.files[trustPath] = text
}

// BeginPassword adds a new password after the current one, which stays the
// first, since only it is known to be accepted everywhere.
func (c *Config) BeginPassword(ctx context.Context) error {
	return c.changePasswords(ctx, "rotate password begin", func(d *draft, passwords []string) []string {
		if len(passwords) > 1 {
			return passwords
		}
		next := password.New()
		d.generated = hashesOf(next)
		return append(passwords, next)
	})
}

// FinishPassword drops all passwords but the newest.
func (c *Config) FinishPassword(ctx context.Context) error {
	return c.changePasswords(ctx, "rotate password finish", func(_ *draft, passwords []string) []string {
		return passwords[len(passwords)-1:]
	})
}

func (c *Config) changePasswords(ctx context.Context, note string, change func(*draft, []string) []string) error {
	return c.amend(ctx, note, func(d *draft) error {
		list, listErr := users.Parse(d.files[usersPath])
		passwords, err := readParsed(c.PasswordsPath(), parsePasswords)
		if err := errors.Join(err, listErr); err != nil {
			return err
		}
		return d.setPasswords(list, change(d, passwords))
	})
}

// BeginHintKey makes a new key for routing hints and alias tokens, and lists it after the present one in
// hints.changing. Voters accept the tokens of both for a few minutes from when that file reaches them.
func (c *Config) BeginHintKey(ctx context.Context) error {
	return c.amend(ctx, "rotate hints begin", func(d *draft) error {
		d.files[changingKeysPath] = slices.Concat(d.files[hintKeyPath], []byte("\n"), newHintKey())
		return nil
	})
}

// FinishHintKey puts that key in use. It should follow BeginHintKey as soon as that has spread.
func (c *Config) FinishHintKey(ctx context.Context) error {
	return c.amend(ctx, "rotate hints finish", func(d *draft) error {
		keys, err := parseKeys(d.files[changingKeysPath])
		if err != nil || len(keys) != 2 {
			return errors.New("no change of hints.key has begun")
		}
		d.files[hintKeyPath] = fmt.Appendf(nil, "%x\n", keys[1])
		return nil
	})
}

// RenewOperator replaces every operator's key with one new key. Its bundle replaces all that the
// old keys have signed or will sign, so it undoes the changes in others that this folder lacks,
// which may be a thief's. The exception is the removal of a user, who must never come back.
func (c *Config) RenewOperator(ctx context.Context, others ...*bundle.Bundle) error {
	return c.amend(ctx, "rotate operator", func(d *draft) error {
		list, err := users.Parse(d.files[usersPath])
		if err := errors.Join(d.needAuthority(), err); err != nil {
			return err
		}
		for _, other := range others {
			if d.lacksTrustOf(other) {
				return errors.New("the authority has signed changes that this folder lacks: " +
					"run `muster pull`, and this again. Then check the users, the hosts and fleet.toml")
			}
			changed := itemsOf(other.Beyond(d.parents[0]))
			list.Users = slices.DeleteFunc(list.Users, func(u users.User) bool { return changed[removedItem+u.Name] })
		}
		publicText, privateText, err := newOperator()
		if err != nil {
			return err
		}
		d.files[usersPath], d.files[operatorsPath] = list.Text(), publicText
		return writeFiles(c.path(operatorDir), file{operatorKeyFile, privateText, secret})
	})
}

// A CredentialSummary sums up a voter's credentials without giving them away.
type CredentialSummary struct {
	// Digest covers the authorities, the users, and the voter's
	// certificate and key. The key keeps the passwords from being guessed.
	Digest string `json:"digest"`
	// Users is the digest of the named users alone.
	Users string `json:"users,omitempty"`
	// Host is the one to which the certificate was issued.
	Host string `json:"host,omitempty"`
	// Expires is when peers will begin to refuse the certificate.
	Expires time.Time `json:"expires"`
	// WithAuthority means that this is when its authority expires, so that a new certificate would not help.
	WithAuthority bool `json:"with_authority,omitzero"`
	// Unusable says why the certificate in its file is not the one in use, so that the voter could not start again.
	Unusable string `json:"unusable,omitempty"`
}

// Summary tells which credentials are in use now, so that an operator can see
// whether a step of a rotation has arrived.
func (cr *Credentials) Summary() CredentialSummary {
	_, trust, _ := cr.trust.authorities.look()
	list := cr.Users().List()
	certificate, pair, err := cr.certificate.look()
	s := CredentialSummary{Digest: credentialsDigest(trust, list.Text(), pair), Users: list.Digest()}
	s.Host, s.Expires = issuedTo(certificate.home.Leaf), certificate.home.Leaf.NotAfter
	for _, a := range parseAuthorities(trust) {
		if a.NotAfter.Before(s.Expires) && certificate.home.Leaf.CheckSignatureFrom(a) == nil {
			s.Expires, s.WithAuthority = a.NotAfter, true
		}
	}
	if err != nil {
		s.Unusable = err.Error()
	}
	return s
}

func credentialsDigest(trust, userList, pair []byte) string {
	digest := sha256.Sum256(slices.Concat(trust, userList, pair))
	return hex.EncodeToString(digest[:8])
}

// WantedDigests returns what tells the digest that a slot's process on a host should show.
// The folder's own files have the certificate of the slot's home, and its bundle has a stand-in's and an heir's.
func (c *Config) WantedDigests() (func(v Voter, host string) (string, error), error) {
	d, err := c.openDraft()
	return func(v Voter, host string) (string, error) {
		cr, err := c.Credentials(v.Group, v.Slot)
		if err != nil {
			return "", err
		}
		pair := d.files[onHost(host, certificatePath(v))]
		if pair == nil || host == HostOf(c.Addr(v.Group, v.Slot)) {
			return cr.Summary().Digest, nil
		}
		_, trust, _ := cr.trust.authorities.look()
		return credentialsDigest(trust, cr.Users().List().Text(), pair), nil
	}, err
}
