package main_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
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
	_, err := fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: muster\r\n%s: %s\r\nContent-Length: %d\r\n\r\n",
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
	must(t, errors.Join(err, unfinished.SetReadDeadline(time.Now().Add(100*time.Millisecond))))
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
	h.MustRun("rotate", "operator")
	h.MustRun("move", "--renew")
	h.awaitHealth()
}
