//go:build full

package main_test

import (
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestOpenBugByDefaultLoopbackIsOpenAndAnUnattendedBackupIsUnencrypted(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: rigtest.Calm})
	f.Boot()
	f.MustRun("user", "add", "smf", "--role", "write")
	_, _, err := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]})).Put(t.Context(), "key", nil)
	openbug.Shows(t, err == nil, "a client with no password has written, or got %v", err)
	out := f.MustRun("backup", "--to", filepath.Join(f.EmptyDir(), "backup"))
	openbug.Shows(t, strings.Contains(out, "It is not encrypted"), "%s", out)
}

func TestOpenBugAHostThatWasDownAdmitsARemovedUser(t *testing.T) {
	s := startSite(t, 1, 5)
	host := fleet.HostOf(s.Config.Addr(0, 4))
	password := regexp.MustCompile(`MUSTER[A-Z2-7]{20}`).FindString(s.MustRun("user", "add", "leaver", "--role", "write"))
	admits := func() error {
		f, err := fleet.Load(s.dir(host))
		if err != nil {
			return err
		}
		credentials, err := f.Credentials(0, 4)
		if err == nil && credentials.Authenticate(fleet.Login{User: "leaver", Password: password}, false) == nil {
			err = errors.New("the login is refused")
		}
		return err
	}
	s.Await("the host has the user", admits)
	s.ups[host].stop(syscall.SIGTERM)
	s.MustRun("user", "remove", "leaver")
	openbug.Shows(t, admits() == nil, "its voter would start with credentials that admit the user")
}
