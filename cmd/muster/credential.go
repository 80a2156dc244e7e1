package main

import (
	"errors"
	"fmt"
	"os"

	"example.com/muster/internal/config/password"
	"example.com/muster/internal/config/users"
)

// certificateFlag is embedded by the subcommands that give a user a way to log in.
type certificateFlag struct {
	// Certificate lets a stock client log in without sending a secret, which a stolen voter could use elsewhere. It is off
	// because it needs TLS, and scripts expect a password. Use it for every stock client that has TLS. See journal/certificate-logins.md.
	Certificate string `placeholder:"FILE" help:"In place of a password, make a TLS certificate and its key, and write both to this new file."`
}

var errMonitorByCertificate = errors.New("a monitor reads only over HTTP, where it needs a password: leave --certificate out")

// A credential is a new password, or a new certificate that is in a file. The zero value is neither.
type credential struct {
	hash           users.Hash
	password, file string
	kept           bool
}

// newCredential writes any file now, so that no user is given a key that nobody has.
func (c certificateFlag) newCredential() (credential, error) {
	if c.Certificate == "" {
		secret := password.New()
		return credential{hash: users.HashOf(secret), password: secret}, nil
	}
	text, hash, err := password.NewCertificate()
	if err != nil {
		return credential{}, err
	}
	file, err := os.OpenFile(c.Certificate, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return credential{}, fmt.Errorf("--certificate must name a new file: %w", err)
	}
	made := credential{hash: hash, file: c.Certificate}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		made.discard()
		return credential{}, err
	}
	return made, nil
}

func (c *credential) keep() { c.kept = true }

// discard removes the file, unless it has been kept.
func (c *credential) discard() {
	if c.file != "" && !c.kept {
		os.Remove(c.file)
	}
}

func (c *credential) kind() string {
	if c.file != "" {
		return "login, by certificate"
	}
	return "password"
}

func (c *credential) tell() {
	if c.file != "" {
		fmt.Printf("%s has the certificate and the only copy of its key. A client that uses it for TLS needs no name or password.\n", c.file)
	} else if c.password != "" {
		fmt.Printf("Only a hash of the password is kept, so it cannot be shown again:\n%s\n", c.password)
	}
}
