//go:build full

package main_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// firstLine sends some text from a socket that belongs to a user, and returns the first line of the reply.
func firstLine(uid int, addr, text string) (string, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		failed := socket.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), uid, -1) })
		return errors.Join(failed, err)
	}}
	conn, err := dialer.Dial("tcp", addr)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	io.WriteString(conn, text) // a refusal may come first
	return bufio.NewReader(conn).ReadString('\n')
}

func TestOnLoopbackOnlyTheFleetsOwnUserAndRootNeedNoPassword(t *testing.T) {
	if os.Geteuid() != 0 {
		rigtest.Skip(t, errors.New("only root can make another user's socket"))
	}
	const root, other = 0, 12345
	get := func(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n" }
	for _, setting := range []string{"auto", "off"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			settings := rigtest.Calm
			settings.ClientPassword = setting
			f := rigtest.New(t, rig.Options{Settings: settings})
			f.Boot()
			expect := func(uid int, addr, text, want string) {
				t.Helper()
				var got string
				f.Await("a reply from "+addr, func() (err error) {
					got, err = firstLine(uid, addr, text)
					return err
				})
				if !strings.Contains(got, want) {
					t.Errorf("user %d sends %q to %s, and gets %q", uid, text, addr, got)
				}
			}
			start := func(args ...string) (addr string) {
				port := strconv.Itoa(rigtest.Ports(t, 1))
				addr, where := "127.0.0.1:"+port, "--port="+port
				if args[0] != "page" {
					where = "--listen=" + addr
				}
				startDaemon(t, f, append(args, "--dir", f.Config.Dir, where)...)
				return addr
			}
			voter, record := f.Config.Addr(0, 0), get("/nudsf-dr/v1/a/b/records/1")
			for _, port := range []struct{ addr, text, served, refused string }{
				{voter, "ACL WHOAMI\r\n", "$7", "-NOAUTH"},
				{voter, "AUTH anything\r\n", "+OK", "-WRONGPASS"},
				{fleet.HTTPAddr(voter), get("/v1/status"), " 200 ", " 401 "},
				{start("proxy"), "PING\r\n", "+PONG", "-NOAUTH"},
				{start("udsf", "--storage", "a/b"), record, " 404 ", " 403 "},
				{start("page"), get("/nothing"), " 404 ", " 403 "},
			} {
				expect(root, port.addr, port.text, port.served)
				if setting == "off" {
					port.refused = port.served
				}
				expect(other, port.addr, port.text, port.refused)
			}
			password := regexp.MustCompile(`MUSTER[A-Z2-7]{20}`).FindString(f.MustRun("user", "add", "smf", "--role", "write"))
			expect(other, voter, "AUTH smf "+password+"\r\n", "+OK")
			expect(other, fleet.HTTPAddr(voter), get("/livez"), " 200 ")
			binary, err := os.Open(f.Binary) // its directory is closed to that user
			must(t, err)
			defer binary.Close()
			backup := exec.Command("/proc/self/fd/3", "backup", "--dir", f.Config.Dir, "--to", filepath.Join(t.TempDir(), "backup"))
			backup.ExtraFiles = []*os.File{binary}
			backup.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: other}, AmbientCaps: []uintptr{unix.CAP_DAC_OVERRIDE}}
			if out, err := rig.CombinedOutput(backup); err != nil {
				t.Errorf("another user that can read the operator's folder takes no backup: %v: %s", err, out)
			}
			expect(other, start("proxy", "--no-password"), "PING\r\n", "+PONG")
			expect(other, start("udsf", "--storage", "a/b", "--no-auth"), record, " 404 ")
		})
	}
}
