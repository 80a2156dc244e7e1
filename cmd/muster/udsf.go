package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/google/uuid"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/udsf"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/textfile"
)

type udsfCmd struct {
	Listen     string   `default:"127.0.0.1:8080" placeholder:"HOST:PORT" help:"Default: ${default}."`
	Storage    []string `required:"" placeholder:"REALM/STORAGE" help:"A storage to serve, which is created if it is new. It may be repeated."`
	LookupTags []string `placeholder:"TAG" help:"A new storage's tags of which few records share a value, or none. A search by one asks only two groups (default: supi,guti)."`
	APIRoot    string   `name:"api-root" placeholder:"URI" help:"Where callers reach the gateway, for the URIs that it gives out (default: from --listen)."`

	TLSCert   string `and:"tls" xor:"tls" placeholder:"FILE" help:"The gateway's certificate, which it shows to callers, callbacks and the NRF."`
	TLSKey    string `and:"tls" placeholder:"FILE" help:"Its key. Both may be replaced while it runs."`
	ClientCA  string `name:"client-ca" placeholder:"FILE" help:"Make callers show a certificate from this authority."`
	ServerCA  string `name:"server-ca" placeholder:"FILE" help:"The authority of callbacks and the NRF (default: the system's)."`
	TokenKey  string `placeholder:"FILE" help:"Make callers give an OAuth2 token, signed by one of these PEM public keys or certificates."`
	TokenFrom string `name:"token-issuer" placeholder:"UUID" help:"Accept only the tokens of this NRF instance. --token-key needs it."`
	// NoAudience serves an NRF that leaves that claim out. It is off because a token that was meant for another
	// UDSF then opens this one. See journal/bugs/a-gateways-defaults-admit-too-much.md.
	NoAudience bool `help:"Also accept tokens that name no audience."`
	// ShareStorages saves running a gateway for each storage. It is off because an SMF could then delete the AMF's
	// records. Turn it on if all callers trust each other. See journal/bugs/a-gateways-defaults-admit-too-much.md.
	ShareStorages bool `help:"Let every caller with a credential reach all of several storages."`
	// NoTLS saves encrypting twice. It is off because records and tokens then cross the network in the clear.
	// Turn it on behind a service mesh that encrypts. See journal/udsf.md.
	NoTLS bool `name:"no-tls" xor:"tls" help:"Serve without TLS, though not on loopback."`
	// NoAuth serves callers that have neither a token nor a certificate. It is off because whoever connects can then read
	// and write every record. Turn it on only if nothing else can reach the address. See journal/udsf.md.
	NoAuth bool `help:"Serve anyone who can connect: other machines, or on loopback other users."`

	CallbackNetwork []netip.Prefix `placeholder:"CIDR" help:"Where callbacks may go (default: loopback for a gateway that is open on loopback, and otherwise nowhere)."`
	NRF             string         `name:"nrf" placeholder:"URI" help:"Register with the NRF at this API root."`
	Instance        uuid.UUID      `placeholder:"UUID" help:"This gateway's NF instance ID (default: a random one)."`
	Replicated      bool           `env:"MUSTER_UDSF_REPLICATED" help:"Other gateways behind --api-root have the same --instance, so do not deregister it on exit."`
	HTTP            string         `placeholder:"HOST:PORT" help:"Serve /metrics and /livez there, with no password."`

	upstreamFlags

	Timeout     time.Duration `default:"5s" help:"How long the fleet has for a request (default: ${default})."`
	MaxRequests int           `default:"16384" placeholder:"N" help:"The most requests in progress (default: ${default}). The lowest priority gets half."`
	LogFormat   string        `enum:"text,json" default:"text" placeholder:"text|json" help:"The form of the log."`
}

func (c *udsfCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // it outlives whatever reads its output
	host, _, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return fmt.Errorf("--listen takes HOST:PORT: %w", err)
	}
	if err := cmp.Or(c.checkFlags(), c.checkAccess(host)); err != nil {
		return err
	}
	config, err := c.config(host)
	if err != nil {
		return err
	}
	// The client lets one group have half of its calls, so a group that is down leaves room for requests to the others.
	options, err := c.clientOptions(max(c.MaxRequests, 16384))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	defer listener.Close()
	config.Root, options.Logger = c.root(host, listener.Addr().(*net.TCPAddr)), config.Log
	config.Fleet, err = dialFleet(ctx, options)
	if err != nil {
		return err
	}
	defer config.Fleet.Close()
	config.MaxConnections, err = roomForCallers(udsf.MaxConnections, config.Fleet, config.Log)
	if err != nil {
		return err
	}
	gateway, err := udsf.New(ctx, config)
	if err != nil {
		return err
	}
	stop, err := serveMonitor(c.HTTP, gateway.Monitor(), config.Log)
	if err != nil {
		return err
	}
	defer stop()
	tuneCollector(3 * udsf.MaxBuffers)
	config.Log.Info("the gateway is listening", "address", listener.Addr(), "root", config.Root)
	tellSystemd()
	return gateway.Serve(ctx, listener)
}

func (c *udsfCmd) checkFlags() error {
	for _, name := range c.Storage {
		if err := udsf.CheckStorage(name); err != nil {
			return fmt.Errorf("--storage: %w", err)
		}
	}
	for flag, uri := range map[string]string{"--api-root": c.APIRoot, "--nrf": c.NRF} {
		if u, err := url.Parse(uri); uri != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "") {
			return fmt.Errorf("%s takes a URI like https://host:port", flag)
		}
	}
	switch {
	case c.Timeout <= 0 || c.MaxRequests <= 0:
		return errors.New("--timeout and --max-requests must be more than zero")
	case c.Replicated && c.Instance == uuid.Nil:
		return errors.New("--replicated needs --instance")
	case c.ClientCA != "" && c.TLSCert == "":
		return errors.New("--client-ca needs --tls-cert and --tls-key")
	case (c.TokenFrom != "" || c.NoAudience) && c.TokenKey == "":
		return errors.New("--token-issuer and --no-audience need --token-key")
	case c.TokenKey != "" && c.TokenFrom == "":
		return errors.New("any NRF with that key could admit callers: give --token-issuer the instance ID of yours")
	case len(c.Storage) > 1 && c.authenticates() && !c.ShareStorages:
		return errors.New("every caller with a credential would reach every storage: " +
			"give each storage a gateway with its own --client-ca or --token-key, or else give --share-storages")
	case slices.ContainsFunc(c.LookupTags, func(tag string) bool { return tag == "" || len(tag) > 64 }):
		return errors.New("--lookup-tags takes names of 1 to 64 bytes")
	}
	return nil
}

func (c *udsfCmd) authenticates() bool { return c.ClientCA != "" || c.TokenKey != "" }

func (c *udsfCmd) checkAccess(host string) error {
	switch {
	case fleet.IsLoopback(host):
	case c.TLSCert == "" && !c.NoTLS:
		return fmt.Errorf("records would cross the network to %s in the clear: give --tls-cert and --tls-key, or else --no-tls", c.Listen)
	case !c.authenticates() && !c.NoAuth:
		return fmt.Errorf("anyone who can connect to %s could read and write every record: give --client-ca or --token-key, or else --no-auth", c.Listen)
	}
	return nil
}

func (c *udsfCmd) config(host string) (config udsf.Config, err error) {
	config = udsf.Config{
		Storages: c.Storage, Lookups: c.LookupTags, Instance: cmp.Or(c.Instance, uuid.New()).String(), Callbacks: c.CallbackNetwork,
		Replicated: c.Replicated,
		NRF:        strings.TrimSuffix(c.NRF, "/"), Timeout: c.Timeout, MaxRequests: c.MaxRequests, Log: newLogger(c.LogFormat, slog.LevelInfo),
	}
	if slices.Equal(c.LookupTags, []string{"none"}) {
		config.Lookups = []string{}
	}
	if c.CallbackNetwork == nil && fleet.IsLoopback(host) && !c.authenticates() { // its callers can reach all that themselves
		config.Callbacks = sbi.Networks{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
	}
	if !c.authenticates() && !c.NoAuth {
		config.Owners = c.owners()
	}
	if c.TokenKey != "" {
		audiences := []string{"UDSF", config.Instance}
		if c.NoAudience {
			audiences = append(audiences, "")
		}
		config.Tokens = textfile.Follow(c.TokenKey, func(keys []byte) (*sbi.Tokens, error) { return sbi.NewTokens(keys, c.TokenFrom, audiences...) })
		if _, err := config.Tokens(); err != nil {
			return config, fmt.Errorf("--token-key: %w", err)
		}
	}
	err = c.addTLS(&config)
	return config, err
}

func (c *udsfCmd) addTLS(config *udsf.Config) error {
	servers, serversErr := followAuthorities("--server-ca", c.ServerCA)
	callers, callersErr := followAuthorities("--client-ca", c.ClientCA)
	caller := new(tls.Config)
	config.ClientTLS = withAuthorities(caller, servers)
	if err := cmp.Or(serversErr, callersErr); err != nil || c.TLSCert == "" {
		return err
	}
	certificate, err := sbi.Certificate(c.TLSCert, c.TLSKey)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	caller.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate(), nil }
	server := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil }}
	if callers != nil {
		server.ClientAuth = tls.RequireAndVerifyClientCert
	}
	config.ServerTLS, config.Authorities = withAuthorities(server, callers), callers
	return nil
}

// followAuthorities returns nil if there is no path.
func followAuthorities(flag, path string) (func() (*sbi.Authorities, error), error) {
	if path == "" {
		return nil, nil
	}
	authorities := textfile.Follow(path, sbi.ParseAuthorities)
	if _, err := authorities(); err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return authorities, nil
}

// withAuthorities returns a source of configurations that verify the other side by the present authorities.
func withAuthorities(base *tls.Config, authorities func() (*sbi.Authorities, error)) func() (*tls.Config, error) {
	return func() (*tls.Config, error) {
		config := base.Clone()
		if authorities == nil {
			return config, nil
		}
		present, err := authorities()
		if err != nil {
			return nil, err
		}
		config.RootCAs, config.ClientCAs = present.Pool, present.Pool
		return config, nil
	}
}

func (c *udsfCmd) root(host string, bound *net.TCPAddr) string {
	if c.APIRoot != "" {
		return strings.TrimSuffix(c.APIRoot, "/")
	}
	if bound.IP.IsUnspecified() {
		host, _ = os.Hostname()
	}
	scheme := "https://"
	if c.TLSCert == "" {
		scheme = "http://"
	}
	return scheme + net.JoinHostPort(host, fmt.Sprint(bound.Port))
}
