//go:build full

package programs

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAProxyWithFewDescriptorsRefusesACrowdAndFollowsAFailover(t *testing.T) {
	t.Parallel()
	s, f := newSite(t), rigtest.New(t, rig.Options{Groups: 1})
	voters := f.Boot()[0]
	s.startStore(append([]string{"prlimit", "--nofile=256:256"}, s.proxyCommand(f)...)...)
	store := s.connect(redis.Options{})
	must(t, store.Ping(t.Context()).Err())
	for reply := ""; !strings.HasPrefix(reply, "-ERR max number of clients"); {
		socket, err := net.Dial("tcp", s.storeAddr())
		must(t, err)
		defer socket.Close()
		must(t, socket.SetDeadline(time.Now().Add(patience)))
		_, _ = io.WriteString(socket, "PING\r\n")
		reply, err = bufio.NewReader(socket).ReadString('\n')
		must(t, err)
	}
	f.Leader(voters...).Kill()
	must(t, store.Incr(t.Context(), "calls").Err())
}

func TestAProxyInItsUnitWaitsForTheFleet(t *testing.T) {
	t.Parallel()
	s, f := newSite(t), rigtest.New(t, rig.Options{Groups: 1})
	systemd, err := net.ListenPacket("unixgram", fmt.Sprint("@muster-notify-", s.Port))
	must(t, err)
	defer systemd.Close()
	s.spawn(append([]string{"env", "NOTIFY_SOCKET=" + systemd.LocalAddr().String()}, s.proxyCommand(f)...)...)
	s.await("its first attempt", func() error { return s.run("sh", "-c", "grep -q 'cannot reach the fleet' env-*.log") })
	f.Boot()
	must(t, systemd.SetDeadline(time.Now().Add(patience)))
	_, _, err = systemd.ReadFrom(make([]byte, 100))
	must(t, err, s.connect(redis.Options{}).Incr(t.Context(), "calls").Err())
}

func TestAProxyInItsUnitExitsWhenItsCopyOfThePasswordIsRefused(t *testing.T) {
	t.Parallel()
	s, f := newSite(t), rigtest.New(t, rig.Options{Groups: 1, Settings: secure})
	f.Boot()
	must(t, s.run(f.Binary, "status", "--dir", f.Config.Dir, "--wait", patience.String()))
	must(t, s.run("sh", "-c", `"$0" user --dir "$1" add sip --role write >user`, f.Binary, f.Config.Dir))
	proxy := s.proxyCommand(f, "--no-password", "--user", "sip", "--user-password-file", filepath.Join(s.Dir, "user"))
	s.startStore(append([]string{"env", "CREDENTIALS_DIRECTORY=" + s.Dir}, proxy...)...)
	store := s.connect(redis.Options{})
	must(t, store.Incr(t.Context(), "calls").Err(), s.run(f.Binary, "user", "--dir", f.Config.Dir, "rotate", "sip", "begin"))
	s.await("the old password's end", func() error { return s.run(f.Binary, "user", "--dir", f.Config.Dir, "rotate", "sip", "finish") })
	s.await("its exit", func() error {
		store.Incr(t.Context(), "calls")
		return s.run("sh", "-c", "grep -q 'only a restart of this unit' env-*.log")
	})
}
