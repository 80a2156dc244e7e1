package kube

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"
)

// UDSF describes a Deployment of `muster udsf`. There is none without Storages.
type UDSF struct {
	Storages []string
	Replicas int
	// Flags are passed on, as --name or --name=value.
	Flags []string
}

func (u UDSF) check() error {
	if u.Replicas < 0 || len(u.Storages) == 0 && (u.Replicas > 0 || len(u.Flags) > 0) {
		return errors.New("gateways need --udsf-storage, and at least one replica")
	}
	if u.given("--token-key") && !u.given("--token-issuer") {
		return errors.New("a gateway with --token-key also needs --token-issuer")
	}
	return nil
}

func (u UDSF) given(names ...string) bool {
	return slices.ContainsFunc(u.Flags, func(flag string) bool {
		name, _, _ := strings.Cut(flag, "=")
		return slices.Contains(names, name)
	})
}

// Args returns a gateway's command line. It has TLS and asks callers for a certificate, unless the flags say otherwise.
func (u UDSF) Args(fleetName, namespace string) []string {
	args := []string{
		"udsf", "--dir=/fleet", "--user=udsf", "--user-password-file=/udsf/password",
		"--listen=:8443", "--http=:9090", "--storage=" + strings.Join(u.Storages, ","),
	}
	scheme := "http"
	if !u.given("--no-tls") {
		scheme, args = "https", append(args, "--tls-cert=/udsf/tls.crt", "--tls-key=/udsf/tls.key", "--server-ca=/udsf/ca.crt")
	}
	if !u.given("--no-tls", "--no-auth", "--token-key") {
		args = append(args, "--client-ca=/udsf/ca.crt")
	}
	if !u.given("--instance") { // a token for one instance may reach any replica
		args = append(args, "--instance="+uuid.NewSHA1(uuid.NameSpaceDNS, []byte("udsf."+namespace+"."+fleetName)).String())
	}
	return append(append(args, fmt.Sprintf("--api-root=%s://udsf.%s.svc:8443", scheme, namespace)), u.Flags...)
}
