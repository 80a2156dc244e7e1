//go:build full

package main_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

func TestTheUnitStartsAHostWhoseNameIsNotItsMachines(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	initOnHosts(t, f, firstHosts(5))
	dir, env := f.EmptyDir(), &rig.Fleet{}
	must(t, os.WriteFile(filepath.Join(dir, "host.join"), require.File(t, f.Config.JoinPath(hostName(0))), 0o600))
	mustFail(t, f, "leave out --host", "up", "--dir", dir, "--host", "db1.example.com")
	env.Binary = "env"
	up := startDaemon(t, env, "MUSTER_HOST=db1.example.com", f.Binary, "up", "--dir", dir, "--host", "db1.example.com")
	up.f = f
	up.await("Ctrl-C stops these voters")
}

func TestUpOutlivesTheReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	output, input, err := os.Pipe()
	must(t, err)
	up := exec.Command(f.Binary, "up", "--dir", f.Config.Dir)
	up.Stdout = input
	must(t, rig.Spawn(up), input.Close())
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "Ctrl-C"); {
	}
	must(t, output.Close(), up.Process.Signal(syscall.SIGTERM))
	must(t, up.Wait()) // it has printed that all have stopped
}

func TestStatusWarnsBeforeTheAuthorityExpires(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	path := filepath.Join(f.Config.Dir, "operator", "authority.pem")
	expireIn := func(left time.Duration) {
		authority, err := tls.LoadX509KeyPair(path, path)
		must(t, err)
		authority.Leaf.NotAfter = time.Now().Add(left)
		der, err := x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey)
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
		_, key := pem.Decode(require.File(t, path))
		must(t, err, os.WriteFile(f.Config.TrustPath(), certificate, 0o644), os.WriteFile(path, append(certificate, key...), 0o600))
	}
	expireIn(24 * time.Hour)
	f.Boot()
	awaitStatus(f, "when their authority expires", "muster rotate authority begin")
	expireIn(-time.Hour)
	mustFail(t, f, "the authority itself expired", "rotate", "certificates", "--unchecked")
}

func TestAHotHashSlotIsNotMovedToAGroupWithoutRoomForIt(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{MaxStoreMiB: 4}})
	f.Boot()
	store := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}))
	var tags [2]string // by group
	for i := 0; tags[0] == "" || tags[1] == ""; i++ {
		tag := fmt.Sprintf("{%d}", i)
		tags[keyspace.Even(2).OwnerOfKey([]byte(tag))] = tag
	}
	for _, tag := range tags {
		for i := range 25 {
			_, err := store.Create(t.Context(), fmt.Sprint(tag, i), "test", make([]byte, 100_000))
			must(t, err)
		}
	}
	mustFail(t, f, "too little room", "move", "--key", tags[0], "--to", "1")
}

func TestASecondPasswordCanBeTakenBack(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	first := h.as("smf", h.user("add", "smf", "--role", "write"))
	lost := h.as("smf", h.user("rotate", "smf", "begin"))
	mustFail(t, h.Fleet, "muster user rotate smf cancel", "user", "rotate", "smf", "begin")
	h.MustRun("user", "rotate", "smf", "cancel")
	h.dial(first)
	if conn, err := client.Dial(t.Context(), lost); err == nil {
		conn.Close()
		t.Error("the second password still works")
	}
	h.dial(h.as("smf", h.user("rotate", "smf", "begin")))
}
