//go:build full

package programs

import (
	"bufio"
	"io"
	"net"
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
