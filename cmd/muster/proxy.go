package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/proxy"
	"example.com/muster/internal/store/textfile"
)

type proxyCmd struct {
	Listen string `default:"127.0.0.1:6379" placeholder:"HOST:PORT|unix:PATH" help:"Default: ${default}."`

	DB []string `name:"db" sep:"none" placeholder:"N=PREFIX" help:"Keep database N under a prefix. It may be repeated."`

	PasswordFile string `xor:"password" placeholder:"FILE" help:"Make programs give the password in this file."`
	// NoPassword serves programs that cannot send a password. It is off because whoever connects then has the proxy's
	// rights. Turn it on only if nothing else can reach the address. See journal/proxy.md.
	NoPassword bool   `xor:"password" help:"Lend the proxy's rights to anyone who can connect."`
	HTTP       string `placeholder:"HOST:PORT" help:"Serve /metrics and /livez there, with no password."`

	fleetFlag
	Addr             []string `placeholder:"HOST:PORT" help:"A few voters' client addresses, in place of a folder."`
	Authority        string   `placeholder:"FILE" help:"With --addr: use TLS, and trust this credentials/ca.pem."`
	User             string   `placeholder:"NAME" help:"The user that the proxy logs in as (default: default)."`
	UserPasswordFile string   `placeholder:"FILE" help:"That user's password, as the file's last line."`

	Timeout    time.Duration `default:"30s" help:"How long the fleet has for a write (default: ${default}). A read waits until it is answered."`
	MaxClients int           `default:"10000" placeholder:"N" help:"The most connections (default: ${default})."`
	// With "json", a collector can read the log's fields. It is off because people read text more easily. Choose it if
	// logs are collected. See journal/health.md.
	LogFormat string `enum:"text,json" default:"text" placeholder:"text|json" help:"The form of the log."`

	MaxBuffersMiB int64 `name:"max-buffers-mib" default:"256" help:"Memory for unread replies and unfinished commands."`
}

const (
	// leastBuffersMiB fits the greatest command, and the greatest reply to MGET while that is being joined.
	leastBuffersMiB = 64
	// proxyCalls is more than the proxy's own bounds let it make, so that the client never refuses one.
	proxyCalls = 1 << 20
	// scrapeTimeout bounds a request for the metrics.
	scrapeTimeout = 10 * time.Second
)

func (c *proxyCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // it outlives whatever reads its output
	config, err := c.config()
	if err != nil {
		return err
	}
	options, err := c.clientOptions()
	if err != nil {
		return err
	}
	if err := c.checkAccess(options); err != nil {
		return err
	}
	options.Logger = config.Log
	upstream, err := client.Dial(ctx, options)
	if err != nil {
		return errors.New(strings.TrimPrefix(err.Error(), "muster: "))
	}
	defer upstream.Close()
	config.Fleet = upstream.Raw()
	server := proxy.New(config)

	listener, err := proxy.Listen(c.Listen)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	defer listener.Close()
	if c.HTTP != "" { // after that, so that /livez shows that programs can connect
		listener, err := net.Listen("tcp", c.HTTP)
		if err != nil {
			return fmt.Errorf("%w: choose another --http", err)
		}
		web := &http.Server{Handler: server.Handler(upstream.Stats)}
		web.ReadTimeout, web.WriteTimeout = scrapeTimeout, scrapeTimeout
		defer web.Close()
		go web.Serve(listener)
	}
	signal.Ignore(syscall.SIGPIPE) // the proxy outlives whatever reads its log
	tuneCollector(server.Memory())
	config.Log.Info("the proxy is listening", "address", listener.Addr())
	tellSystemd()
	return server.Serve(ctx, listener)
}

// tellSystemd lets the units that wait for the proxy start, if systemd runs it: see sd_notify(3).
func tellSystemd() {
	if socket, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET")); err == nil {
		_, _ = socket.Write([]byte("READY=1"))
		socket.Close()
	}
}

// tuneCollector has the small heap of a calm proxy collected seldom, and that of a full one promptly.
func tuneCollector(limit int64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(limit)
	}
}

func (c *proxyCmd) config() (config proxy.Config, err error) {
	switch {
	case c.Timeout <= 0 || c.MaxClients <= 0:
		return config, errors.New("--timeout and --max-clients must be more than zero")
	case c.MaxBuffersMiB < leastBuffersMiB || c.MaxBuffersMiB > 1<<20:
		return config, fmt.Errorf("--max-buffers-mib must be from %d to %d", leastBuffersMiB, 1<<20)
	}
	config = proxy.Config{Timeout: c.Timeout, MaxClients: c.MaxClients, MaxBuffers: c.MaxBuffersMiB << 20}
	config.Log = newLogger(c.LogFormat, slog.LevelInfo)
	config.Databases, err = proxy.ParseDatabases(c.DB)
	if err != nil {
		return config, fmt.Errorf("--db: %w", err)
	}
	if c.PasswordFile != "" {
		config.Password, err = readPassword(c.PasswordFile)
	}
	return config, err
}

// checkAccess refuses to lend the proxy's rights to more people than the fleet would give them to.
func (c *proxyCmd) checkAccess(upstream client.Options) error {
	if c.PasswordFile != "" || c.NoPassword || strings.HasPrefix(c.Listen, "unix:") {
		return nil
	}
	host, _, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return fmt.Errorf("--listen takes HOST:PORT or unix:PATH: %w", err)
	}
	if upstream.Credentials == nil && fleet.IsLoopback(host) {
		return nil
	}
	return fmt.Errorf("anyone who can connect to %s would have the proxy's rights in the fleet: "+
		"give --password-file, or --listen unix:PATH, or else --no-password", c.Listen)
}

func (c *proxyCmd) clientOptions() (o client.Options, err error) {
	o = client.Options{Addrs: c.Addr, MaxCalls: proxyCalls}
	switch {
	case c.User != "" && c.UserPasswordFile == "":
		return o, errors.New("--user needs --user-password-file")
	case c.Authority != "" && len(c.Addr) == 0:
		return o, errors.New("--authority needs --addr: a fleet's folder has its own")
	case c.UserPasswordFile != "":
		if _, err := readPassword(c.UserPasswordFile); err != nil {
			return o, err
		}
		// It is read for each new connection, so that it can be rotated.
		o.Credentials = func(context.Context) (user, password string, err error) {
			password, err = readPassword(c.UserPasswordFile)
			return c.User, password, err
		}
	}
	if c.Authority != "" {
		o.TLS, err = trusting(c.Authority)
	} else if len(c.Addr) == 0 {
		err = c.fromFolder(&o)
	}
	return o, err
}

// seedGroups is how many groups' addresses the proxy is given to begin with.
const seedGroups = 2

func (c *proxyCmd) fromFolder(o *client.Options) error {
	f, err := c.load()
	if err != nil {
		return fmt.Errorf("%w\nwithout a fleet's folder, give the proxy --addr", err)
	}
	return optionsFromFolder(f, o)
}

func optionsFromFolder(f *fleet.Config, o *client.Options) (err error) {
	for group := range min(f.Groups, seedGroups) {
		o.Addrs = append(o.Addrs, f.Voters[group]...)
	}
	host := fleet.HostOf(o.Addrs[0])
	if o.Credentials == nil && f.NeedsPassword(host) {
		o.Credentials = func(context.Context) (user, password string, err error) {
			password, err = f.Password()
			return "", password, err
		}
	}
	if f.NeedsTLS(host) {
		o.TLS, err = f.DialTLS()
	}
	return err
}

func trusting(authority string) (*tls.Config, error) {
	text, err := textfile.Read(authority)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s has no certificate: give a copy of the fleet's credentials/ca.pem", authority)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

// readPassword returns a file's last line, which is where `muster user add` prints a password.
func readPassword(path string) (string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	password := strings.TrimSpace(lines[len(lines)-1])
	if password == "" {
		return "", fmt.Errorf("%s is empty: put a password in it", path)
	}
	return password, nil
}
