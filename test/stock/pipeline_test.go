//go:build full

package stock

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// writeAllThenRead sends a pipeline as redis-py does. Its commands fit in no kernel's buffers, nor its replies in a voter's.
func writeAllThenRead(conn net.Conn) error {
	const reads, key = 200_000, "{a}:imsi-001010123456789:pdu-session-5"
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(5 * time.Minute))
	value := strings.Repeat("x", 1024)
	get := fmt.Sprintf("*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key)
	if _, err := io.WriteString(conn, "SET "+key+" "+value+"\r\n"+strings.Repeat(get, reads)); err != nil {
		return err
	}
	replies, want := bufio.NewReader(conn), []string{"+OK\r\n"}
	for i := range 1 + reads {
		for _, line := range want {
			got, err := replies.ReadString('\n')
			if err != nil {
				return fmt.Errorf("reply %d: %w", i, err)
			} else if got != line {
				return fmt.Errorf("reply %d is %.100q", i, got)
			}
		}
		want = []string{"$1024\r\n", value + "\r\n"}
	}
	return nil
}

func TestALongPipelineIsAnsweredThoughItIsWrittenBeforeAnyOfItIsRead(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientTLS: "required"}})
	voters := f.Boot()[0]
	trust, _, err := f.Config.ClientCredentials("127.0.0.1")
	require.NoError(t, err)
	f.WithLeader(voters, func(leader *rig.Process) error {
		conn, err := tls.Dial("tcp", leader.Addr(), trust)
		if err != nil {
			return err
		}
		return writeAllThenRead(conn)
	})

	addr := fmt.Sprint("127.0.0.1:", rigtest.Ports(t, 1))
	rigtest.Spawn(t, exec.Command(f.Binary, "proxy", "--dir", f.Config.Dir, "--listen", addr))
	var conn net.Conn
	f.Await("the proxy listens", func() error {
		conn, err = net.Dial("tcp", addr)
		return err
	})
	require.NoError(t, writeAllThenRead(conn))
}
