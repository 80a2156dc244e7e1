package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/proxy"
)

type proxyCmd struct {
	Listen string `default:"127.0.0.1:6379" placeholder:"HOST:PORT|unix:PATH" help:"Default: ${default}."`

	DB []string `name:"db" sep:"none" placeholder:"N=PREFIX" help:"Keep database N under a prefix. It may be repeated."`

	PasswordFile string `xor:"password" placeholder:"FILE" help:"Make programs give the password in this file."`
	// NoPassword serves programs that cannot send a password. It is off because whoever connects then has the proxy's
	// rights. Turn it on only if nothing else can reach the address. See journal/proxy.md.
	NoPassword bool   `xor:"password" help:"Lend the proxy's rights to anyone who can connect."`
	HTTP       string `placeholder:"HOST:PORT" help:"Serve /metrics and /livez there, with no password."`

	upstreamFlags

	Timeout    time.Duration `default:"30s" help:"How long the fleet has for a write (default: ${default}). A read waits until it is answered."`
	MaxClients int           `default:"10000" placeholder:"N" help:"The most connections (default: ${default})."`

	Priority client.Priority `placeholder:"emergency|existing|new" help:"That of the programs' commands in an overload, unless they send CLIENT PRIORITY."`

	// Unordered lets a pipeline's commands on different hash slots run side by side, which is many times faster for a long one. It is off because
	// a reader can then see a later write without an earlier. Turn it on if the programs' keys are independent. See journal/bugs/the-proxy-reorders-a-pipeline.md.
	Unordered bool `help:"Let a connection's pipelined commands on different keys take effect in any order, which is faster."`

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
)

func (c *proxyCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // it outlives whatever reads its output
	config, err := c.config()
	if err != nil {
		return err
	}
	options, err := c.clientOptions(proxyCalls)
	if err != nil {
		return err
	}
	if err := c.checkAccess(options); err != nil {
		return err
	}
	if !c.choosesAccess() {
		config.Owners = c.owners()
	}
	options.Logger = config.Log
	upstream, err := dialFleet(ctx, options)
	if err != nil {
		return err
	}
	defer upstream.Close()
	config.Fleet, config.Client = upstream.Raw(), upstream
	config.MaxClients, err = roomForCallers(c.MaxClients, upstream, config.Log)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if c.hasCopyOfPassword() {
		config.LoginRefused = func() { cancel(errOldCopy) }
	}
	server := proxy.New(config)

	listener, err := proxy.Listen(c.Listen)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	defer listener.Close()
	stop, err := serveMonitor(c.HTTP, server.Handler(upstream.Stats), config.Log) // after that, so that /livez shows that programs can connect
	if err != nil {
		return err
	}
	defer stop()
	tuneCollector(server.Memory())
	config.Log.Info("the proxy is listening", "address", listener.Addr())
	tellSystemd()
	err = server.Serve(ctx, listener)
	if context.Cause(ctx) == errOldCopy {
		return errors.Join(errOldCopy, err)
	}
	return err
}

var errOldCopy = errors.New("the fleet refuses the user's password: only a restart of this unit reads the new one")

func (c *proxyCmd) config() (config proxy.Config, err error) {
	switch {
	case c.Timeout <= 0 || c.MaxClients <= 0:
		return config, errors.New("--timeout and --max-clients must be more than zero")
	case c.MaxBuffersMiB < leastBuffersMiB || c.MaxBuffersMiB > 1<<20:
		return config, fmt.Errorf("--max-buffers-mib must be from %d to %d", leastBuffersMiB, 1<<20)
	}
	config = proxy.Config{User: c.User, Timeout: c.Timeout, MaxClients: c.MaxClients, MaxBuffers: c.MaxBuffersMiB << 20, Priority: c.Priority, Unordered: c.Unordered}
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

// choosesAccess reports whether the flags say who may connect.
func (c *proxyCmd) choosesAccess() bool {
	return c.PasswordFile != "" || c.NoPassword || strings.HasPrefix(c.Listen, "unix:")
}

// checkAccess refuses to lend the proxy's rights to more people than the fleet would give them to.
func (c *proxyCmd) checkAccess(upstream client.Options) error {
	if c.choosesAccess() {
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
