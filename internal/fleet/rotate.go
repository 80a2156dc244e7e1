package fleet

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/users"
)

// A rotation is a few steps, each of which changes the operator's copy of the
// credentials. Voters on one step work with voters on the next, so there is no
// outage provided that each step reaches every voter before the next is taken.
// Every step can be repeated, also after a crash.

// nextAuthorityFile exists from BeginAuthority until FinishAuthority.
const nextAuthorityFile = "next-authority.pem"

// RenewCertificates gives every voter a new key and certificate from the
// current authority.
func (c *Config) RenewCertificates() error {
	authority, err := c.authority(authorityFile)
	if err != nil {
		return err
	}
	return c.issueAll(authority)
}

// BeginAuthority makes a new authority and trusts it beside the current one.
func (c *Config) BeginAuthority() error {
	current, err := c.authority(authorityFile)
	if err != nil {
		return err
	}
	if c.rotatingAuthority() {
		if next, err := c.authority(nextAuthorityFile); err != nil || next.Leaf.Equal(current.Leaf) {
			return errors.Join(err, errors.New("the last new authority is already in use: run `muster rotate authority finish` first"))
		}
	} else {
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
	}
	return c.trustOnly(current, next)
}

// SwitchAuthority makes the new authority the current one, and renews every
// certificate. The old authority is still trusted.
func (c *Config) SwitchAuthority() error {
	text, err := os.ReadFile(c.path(operatorDir, nextAuthorityFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil || !c.trusts(text) {
		return errors.New("no new authority is trusted yet: run `muster rotate authority begin` first")
	}
	if err := writeFiles(c.path(operatorDir), file{authorityFile, text, secret}); err != nil {
		return err
	}
	return c.RenewCertificates()
}

// FinishAuthority stops trusting the old authority.
func (c *Config) FinishAuthority() error {
	if !c.rotatingAuthority() {
		return nil
	}
	next, err := c.authority(nextAuthorityFile)
	if err != nil {
		return err
	}
	for v := range c.All() {
		pair, err := readParsed(c.path(credentialsDir, certificateFile(v)), parseKeyPair)
		if err != nil {
			return err
		}
		if pair.Leaf.CheckSignatureFrom(next.Leaf) != nil {
			return errors.New("voters still have certificates from the old authority: run `muster rotate authority switch` first")
		}
	}
	if err := c.trustOnly(next); err != nil {
		return err
	}
	return os.Remove(c.path(operatorDir, nextAuthorityFile))
}

func (c *Config) rotatingAuthority() bool {
	_, err := os.Stat(c.path(operatorDir, nextAuthorityFile))
	return !errors.Is(err, fs.ErrNotExist)
}

func (c *Config) authority(name string) (*tls.Certificate, error) {
	return readParsed(c.path(operatorDir, name), parseKeyPair)
}

// trusts reports whether the trust file lists the authority in this PEM text.
func (c *Config) trusts(authorityText []byte) bool {
	authority, err := parseKeyPair(authorityText)
	trusted, _ := os.ReadFile(c.TrustPath())
	return err == nil && strings.Contains(string(trusted), string(encodeCertificate(authority.Leaf.Raw)))
}

func (c *Config) trustOnly(authorities ...*tls.Certificate) error {
	var text []byte
	for _, a := range authorities {
		text = append(text, encodeCertificate(a.Leaf.Raw)...)
	}
	return writeFiles(c.path(credentialsDir), file{trustFile, text, public})
}

// BeginPassword adds a new password after the current one, which stays the
// first, since only it is known to be accepted everywhere.
func (c *Config) BeginPassword() error {
	return c.changePasswords(func(passwords []string) []string {
		if len(passwords) > 1 {
			return passwords
		}
		return append(passwords, rand.Text())
	})
}

// FinishPassword drops all passwords but the newest.
func (c *Config) FinishPassword() error {
	return c.changePasswords(func(passwords []string) []string { return passwords[len(passwords)-1:] })
}

func (c *Config) changePasswords(change func([]string) []string) error {
	return c.ChangeUsers(context.Background(), func(list *users.List) error {
		passwords, err := readParsed(c.PasswordsPath(), parsePasswords)
		if err != nil {
			return err
		}
		passwords = change(passwords)
		list.Default = hashesOf(passwords...)
		return writeFiles(c.path(credentialsDir), file{passwordsFile, []byte(strings.Join(passwords, "\n") + "\n"), secret})
	})
}

// A CredentialSummary sums up a voter's credentials without giving them away.
type CredentialSummary struct {
	// Digest covers the authorities, the users, and the voter's
	// certificate and key. The key keeps the passwords from being guessed.
	Digest string `json:"digest"`
	// Users is the digest of the named users alone.
	Users string `json:"users,omitempty"`
	// Expires is when peers will begin to refuse the certificate.
	Expires time.Time `json:"expires"`
}

// Summary tells which credentials are in use now, so that an operator can see
// whether a step of a rotation has arrived.
func (cr *Credentials) Summary() CredentialSummary {
	_, trust := cr.trust.getWithText()
	list := cr.Users().List()
	certificate, pair := cr.certificate.getWithText()
	digest := sha256.Sum256(slices.Concat(trust, list.Text(), pair))
	return CredentialSummary{Digest: hex.EncodeToString(digest[:8]), Users: list.Digest(), Expires: certificate.Leaf.NotAfter}
}
