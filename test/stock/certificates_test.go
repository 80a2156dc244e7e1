//go:build full

package stock

import (
	"crypto/tls"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestLibrariesLogInByCertificate(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	voter := f.Boot()[0][0]
	first, second := filepath.Join(f.Root, "first.pem"), filepath.Join(f.Root, "second.pem")
	f.MustFail("cannot be a user's name", "user", "add", "no name", "--role", "write", "--certificate", first)
	f.MustFail("only over HTTP", "user", "add", "smf", "--role", "monitor", "--certificate", first)
	if out := f.MustRun("user", "add", "smf", "--role", "write", "--prefix", "{smf}", "--certificate", first); strings.Contains(out, "MUSTER") {
		t.Errorf("the user has a password too:\n%s", out)
	}
	f.MustFail("exists", "user", "add", "amf", "--role", "write", "--certificate", first)
	if info, err := os.Stat(first); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the file is %v, %v", info, err)
	}

	env := []string{fromReplicas, "AUTHORITY=" + f.Config.TrustPath(), "CERTIFICATE=" + first}
	awaitRoundTrips(t, f, openAll(t, []string{"ioredis", "node-redis", "redis-py", "phpredis"}, voter.Addr(), env...), "smf", "v")
	awaitLogin := func(file, want string) {
		f.Await("redis-cli says "+want, func() error {
			out, _ := rig.CombinedOutput(exec.Command(rigtest.Need(t, "redis-cli", "redis-tools"), "-p", strconv.Itoa(voter.Port),
				"--tls", "--cacert", f.Config.TrustPath(), "--cert", file, "--key", file, "ACL", "WHOAMI"))
			return rig.Says(out, want)
		})
	}
	awaitLogin(first, "smf")

	pair, errPair := tls.LoadX509KeyPair(first, first)
	trust, _, errTrust := f.Config.ClientCredentials("127.0.0.1")
	require.NoError(t, errors.Join(errPair, errTrust))
	withKey := trust.Clone()
	withKey.Certificates = []tls.Certificate{pair}
	own := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], TLS: withKey}).Raw()
	f.Await("the Go client is held to the user's prefix", func() error {
		reply, err := own.Read(t.Context(), [][]byte{[]byte("GET"), []byte("amf:1")})
		return errors.Join(err, rig.Says(string(reply), "-NOPERM the user smf"))
	})

	// This is all that a voter learns from such a client.
	keyless := redis.NewClient(&redis.Options{Addr: voter.Addr(), TLSConfig: trust})
	defer keyless.Close()
	for _, public := range [][]byte{pair.Leaf.Raw, pair.Leaf.RawSubjectPublicKeyInfo} {
		f.Await("the certificate is refused as a password", func() error {
			return rig.Says(keyless.Do(t.Context(), "AUTH", "smf", public).String(), "WRONGPASS")
		})
	}

	f.MustRun("user", "rotate", "smf", "begin", "--certificate", second)
	awaitLogin(second, "smf")
	awaitLogin(first, "smf")
	f.MustRun("user", "rotate", "smf", "finish", "--unchecked")
	awaitLogin(first, "NOAUTH")
	awaitLogin(second, "smf")
}
