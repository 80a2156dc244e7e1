//go:build full

package main_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/serve/routes"
)

// stealOperatorKey returns a copy of the operator's folder without the authority's key.
func (h *hosts) stealOperatorKey() *fleet.Config {
	thief := h.copyFolder()
	must(h.t, os.Remove(filepath.Join(thief.Dir, "operator", "authority.pem")))
	return thief
}

// dialHTTP connects to a voter's HTTP port, and returns a folder's login for that connection.
func dialHTTP(t *testing.T, addr string, as *fleet.Config) (conn *tls.Conn, login string) {
	conn, err := tls.Dial("tcp", fleet.HTTPAddr(addr), &tls.Config{InsecureSkipVerify: true})
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	binding, err := adminapi.Binding(conn.ConnectionState())
	must(t, err)
	return conn, as.BundleLogin("", binding)
}

// beginRequest sends a request for the bundle, or an offer, that says it has a body of some length. None follows.
func beginRequest(t *testing.T, conn *tls.Conn, method, login string, length int) {
	_, err := fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: localhost\r\n%s: %s\r\nContent-Length: %d\r\n\r\n",
		method, adminapi.BundlePath, adminapi.LoginHeader, login, length)
	must(t, err)
}

func TestAStolenHostCanNeitherOfferABundleNorReplayALogin(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	addr := h.Config.Addr(0, 0)
	_, overheard := dialHTTP(t, addr, h.Config)
	for _, c := range []struct {
		method, replayed string
		want             int
	}{
		{http.MethodGet, "", http.StatusOK},
		{http.MethodPost, "", http.StatusForbidden},
		{http.MethodGet, overheard, http.StatusForbidden},
	} {
		conn, login := dialHTTP(t, addr, fleet.Folder(h.dirs[4]))
		if c.replayed != "" {
			login = c.replayed
		}
		beginRequest(t, conn, c.method, login, 0)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if must(t, err); response.StatusCode != c.want {
			t.Errorf("%v gave %s", c, response.Status)
		}
	}
}

func TestTheAuthoritysOfferDoesNotWaitForAThiefs(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	unfinished, login := dialHTTP(t, h.Config.Addr(0, 0), h.stealOperatorKey())
	beginRequest(t, unfinished, http.MethodPost, login, 999)
	conn, login := dialHTTP(t, h.Config.Addr(0, 0), h.Config)
	beginRequest(t, conn, http.MethodPost, login, 0)
	_, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err, unfinished.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := unfinished.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it was answered only when the thief's had ended:", err)
	}
}

func TestANewOperatorsKeyTakesAwayTheKeyForHints(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	login, err := h.stealOperatorKey().MetricsLogin()
	must(t, err)
	h.MustRun("rotate", "operator")
	h.awaitHealth()
	conn, _ := dialHTTP(t, h.Config.Addr(0, 0), h.Config)
	request, err := http.NewRequest(http.MethodGet, "https://muster/metrics", nil)
	must(t, err)
	request.SetBasicAuth(login.User, login.Password)
	must(t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if must(t, err); response.StatusCode != http.StatusUnauthorized {
		t.Error("the thief's login gave", response.Status)
	}
}

// A rolling restart needs whole groups, so the order that mends one must not need a restart.
func TestARunningVoterObeysANewOperatorsKey(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.ups[0].stop(syscall.SIGTERM)
	backup := filepath.Join(h.EmptyDir(), "host")
	must(t, os.CopyFS(backup, os.DirFS(h.dirs[0])))
	h.start(0)
	h.awaitHealth()
	h.ups[0].stop(syscall.SIGTERM)
	h.dirs[0] = backup
	h.start(0)
	awaitStatus(h.Fleet, "is refused")
	h.MustRun("rotate", "operator")
	h.MustRun("replace", "--all")
	if out := h.MustRun("status", "--wait", h.Patience.String()); strings.Contains(out, "restart") {
		t.Error(out)
	}
}

func TestANewOperatorsKeyCanRenewAMoveThatAnotherFolderOrdered(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.MustRun("resize", "--groups", "2")
	h.MustRun("move", "--hash-slots", "0-9,16380-16383", "--to", "1", "--dir", h.stealOperatorKey().Dir)
	h.MustRun("rotate", "operator", "--stolen")
	h.MustRun("move", "--renew")
	h.awaitHealth()
}

// Each theft is of a copy of the operator's folder, and each remedy is the one in SECURITY.md.
func TestEachStolenCredentialWorksUntilItsRemedyAndNotAfter(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	const host = "127.0.0.6"
	smf := h.user("add", "smf", "--role", "write")
	logIn := func(l fleet.Login) error {
		c, err := client.Dial(t.Context(), h.as(l.User, l.Password))
		if err == nil {
			c.Close()
		}
		return err
	}
	asVoter := func(login func(*fleet.Credentials) fleet.Login) func(*fleet.Config) error {
		return func(loot *fleet.Config) error {
			credentials, err := loot.Credentials(0, 0)
			must(t, err)
			return logIn(login(credentials))
		}
	}
	pull := func(loot *fleet.Config) error {
		_, err := h.Run("pull", "--dir", loot.Dir)
		return err
	}
	for _, c := range []struct {
		stolen string
		use    func(loot *fleet.Config) error
		remedy string // commands, of which the thief gives those that begin with "thief"
	}{
		{"a user's password", func(*fleet.Config) error { return logIn(fleet.Login{User: "smf", Password: smf}) },
			"user rotate smf begin; user rotate smf finish"},
		{"the default user's password", func(loot *fleet.Config) error {
			password, _ := loot.Password()
			return logIn(fleet.Login{User: "default", Password: password})
		}, "rotate password begin; rotate password finish"},
		{"a group's key", asVoter((*fleet.Credentials).SweeperLogin), "rotate routes"},
		{"hints.key", asVoter((*fleet.Credentials).VoterLogin), "rotate hints"},
		{"the authority's key", pull, "rotate operator --stolen; thief pull; thief shares; " +
			"rotate authority begin; rotate operator --stolen; rotate authority switch; rotate authority finish"},
		{"a join file", func(loot *fleet.Config) error {
			thief := fleet.Folder(h.EmptyDir())
			_, err := thief.Join(t.Context(), loot.JoinPath(host), func(string) error { return nil })
			must(t, err)
			_, err = bundles.NewExchange(thief, host).Fetch(t.Context(), h.Config.AddrsByHost()["127.0.0.2"][0])
			return err
		}, "host revoke " + host},
	} {
		loot := h.copyFolder()
		if err := c.use(loot); err != nil {
			t.Fatalf("%s is of no use: %v", c.stolen, err)
		}
		for command := range strings.SplitSeq(c.remedy, "; ") {
			words := strings.Fields(command)
			if command == "thief shares" {
				addOperator(h, loot)
			} else if words[0] == "thief" {
				h.MustRun(words[1], append(words[2:], "--dir", loot.Dir)...)
			} else {
				h.MustRun(words[0], words[1:]...)
			}
		}
		h.MustRun("status") // at which voters read their files
		if c.use(loot) == nil {
			t.Errorf("%s still works", c.stolen)
		}
	}
}

// addOperator has a thief of the authority's key list a key of its own beside the owner's, who goes on unhindered.
func addOperator(h *hosts, loot *fleet.Config) {
	read := func(f *fleet.Config) []byte {
		text := require.File(h.t, f.Dir, "credentials", "operators.pem")
		return text
	}
	h.MustRun("rotate", "operator", "--stolen", "--dir", loot.Dir)
	both := append(read(loot), read(h.Config)...)
	must(h.t, os.WriteFile(filepath.Join(loot.Dir, "credentials", "operators.pem"), both, 0o644))
	h.MustRun("apply", "--dir", loot.Dir)
}

// Voters went on with their old certificates, status saw nothing wrong, and after a power cut none started.
func TestStatusTellsOfACertificateFromAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	slot := h.Config.VotersOn("127.0.0.2")[0].Slot
	issuer, path := filepath.Join(h.Config.Dir, "operator", "authority.pem"),
		filepath.Join(h.dirs[0], "credentials", fmt.Sprintf("g0-s%d.pem", slot))
	authority, authorityErr := tls.LoadX509KeyPair(issuer, issuer)
	pair, pairErr := tls.LoadX509KeyPair(path, path)
	text, err := os.ReadFile(path)
	must(t, authorityErr, pairErr, err)
	pair.Leaf.NotBefore = time.Now().AddDate(0, 1, 0)
	der, err := x509.CreateCertificate(rand.Reader, pair.Leaf, authority.Leaf, pair.Leaf.PublicKey, authority.PrivateKey)
	_, key := pem.Decode(text)
	text = append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), key...)
	must(t, err, os.WriteFile(path, text, 0o600))
	awaitStatus(h.Fleet, "could not start again", "clock", "muster rotate certificates --unchecked")
	h.MustRun("rotate", "certificates", "--unchecked")
	h.restart(slot)
}

// The route has the highest stamp, so the leader cannot overrule it.
func TestStatusTellsOfAForgedRouteUntilItsGroupHasANewKey(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	credentials, err := h.Config.Credentials(0, 0)
	must(t, err)
	loot, route := credentials.Layout(), routes.Route{Members: [fleet.Slots]string(h.Config.Voters[0])}
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	thief, err := routes.New(routes.Config{Operators: credentials.Operators, Layout: routes.Layout{
		Defaults: []routes.Route{route}, GroupKeys: loot.GroupKeys, GroupKey: loot.GroupKey, Key: loot.HintKey,
	}}, conn)
	must(t, err)
	go thief.Run(t.Context())
	route.Stamp, route.Members[0] = routes.Stamp{Era: math.MaxUint64, Term: math.MaxUint64}, "127.0.0.9:1"
	thief.Publish(route)
	awaitStatus(h.Fleet, "failed: routes", "127.0.0.9:1", "muster rotate routes")
	h.MustRun("rotate", "routes", "--group", "0")
	h.awaitHealth()
}

func TestANewOperatorsKeySignsTheDeedsAfresh(t *testing.T) {
	s := formOpenSite(t, 2)
	s.MustRun("move", "--hash-slots", "0-9", "--to", "1")
	s.MustRun("rotate", "operator")
	c := admin.NewClient(s.reload())
	operators, err := c.Config.Operators()
	must(t, err)
	s.Await("the deed is signed", func() error {
		if r := c.Reports(t.Context(), c.LookAtAll(t.Context()))[1]; r == nil || !r.Deed.SignedBy(operators) {
			return fmt.Errorf("group 1 reports %+v", r)
		}
		return nil
	})
}
