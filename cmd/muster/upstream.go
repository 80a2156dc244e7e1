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
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/loopback"
	"example.com/muster/internal/serve/server"
	"example.com/muster/internal/serve/web"
	"example.com/muster/internal/store/textfile"
)

// upstreamFlags are embedded by the subcommands that serve other programs through the Go client.
type upstreamFlags struct {
	fleetFlag
	Addr             []string `placeholder:"HOST:PORT" help:"A few voters' client addresses, in place of a folder."`
	Authority        string   `placeholder:"FILE" help:"With --addr: use TLS, and trust this credentials/ca.pem."`
	User             string   `placeholder:"NAME" help:"The user that it logs in as (default: default)."`
	UserPasswordFile string   `placeholder:"FILE" help:"That user's password, as the file's last line."`
}

func (c *upstreamFlags) clientOptions(maxCalls int) (o client.Options, err error) {
	o = client.Options{Addrs: c.Addr, MaxCalls: maxCalls}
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

// owners returns who may use a port on loopback that has no password.
func (c *upstreamFlags) owners() loopback.Owners {
	if len(c.Addr) == 0 {
		if f, err := c.load(); err == nil {
			return ownersOf(f)
		}
	}
	return loopback.OwnersOf("")
}

func ownersOf(f *fleet.Config) loopback.Owners {
	if f.AdmitsAnyone() {
		return nil
	}
	return loopback.OwnersOf(f.Dir)
}

// dialFleet fails if no voter answers, except in a unit of systemd that has yet to say that it is ready.
// There a failure would start the units that wait for this one.
func dialFleet(ctx context.Context, o client.Options) (*client.Client, error) {
	for seldom := (&rate.Sometimes{Interval: time.Minute}); ; time.Sleep(time.Second) {
		upstream, err := client.Dial(ctx, o)
		if err == nil {
			return upstream, nil
		}
		if os.Getenv(notifySocket) == "" || !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
			return nil, errors.New(strings.TrimPrefix(err.Error(), "muster: "))
		}
		seldom.Do(func() { o.Logger.Warn("waiting for the fleet", "error", err) })
	}
}

// hasCopyOfPassword reports whether the user's password is in a file that systemd copies only when the unit starts.
func (c *upstreamFlags) hasCopyOfPassword() bool {
	return filepath.Dir(c.UserPasswordFile) == os.Getenv("CREDENTIALS_DIRECTORY")
}

// seedGroups is how many groups' addresses a client is given to begin with.
const seedGroups = 2

func (c *upstreamFlags) fromFolder(o *client.Options) error {
	f, err := c.load()
	if err != nil {
		return fmt.Errorf("%w\nwithout a fleet's folder, give --addr", err)
	}
	return optionsFromFolder(f, o)
}

func optionsFromFolder(f *fleet.Config, o *client.Options) (err error) {
	for group := range min(f.Groups, seedGroups) {
		o.Addrs = append(o.Addrs, f.Voters[group]...)
	}
	host := fleet.HostOf(o.Addrs[0])
	if o.Credentials == nil && f.SendsPassword(host) {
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
	roots, err := readAuthority(authority)
	if err != nil {
		return nil, fmt.Errorf("%w: give a copy of the fleet's credentials/ca.pem", err)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

func readAuthority(path string) (*x509.CertPool, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s has no certificate", path)
	}
	return roots, nil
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

// serveMonitor serves the address of --http in the background, if there is one.
func serveMonitor(addr string, handler http.Handler, log *slog.Logger) (stop func(), _ error) {
	if addr == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w: choose another --http", err)
	}
	return serveBeside(listener, web.Config{Handler: handler, Log: log}), nil
}

// serveBeside serves HTTP in the background.
func serveBeside(listener net.Listener, config web.Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := web.Serve(ctx, listener, config); err != nil {
			config.Log.Error("an HTTP port has stopped serving", "address", listener.Addr(), "error", err)
		}
	})
	return func() {
		cancel()
		serving.Wait()
	}
}

// roomForCallers lowers a bound on connections, so that they leave the descriptors that following a failover takes.
func roomForCallers(wanted int, upstream *client.Client, log *slog.Logger) (int, error) {
	room := server.RoomForClients() - fleet.Slots*len(upstream.Raw().Anchors())
	if room <= 0 {
		return 0, errors.New("the limit on open files is too low for a fleet of this size: raise it")
	}
	if room < wanted {
		log.Warn("the limit on open files leaves room for fewer connections than are wanted", "room", room, "wanted", wanted)
	}
	return min(room, wanted), nil
}

const notifySocket = "NOTIFY_SOCKET"

// tellSystemd lets the units that wait for this process start, if systemd runs it: see sd_notify(3).
func tellSystemd() {
	if socket, err := net.Dial("unixgram", os.Getenv(notifySocket)); err == nil {
		_, _ = socket.Write([]byte("READY=1"))
		socket.Close()
	}
}

// tuneCollector has the small heap of a calm process collected seldom, and that of a full one promptly.
func tuneCollector(limit int64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(limit)
	}
}
