//go:build full

package programs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"text/template"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// patience is long so that a busy machine fails no wait. The programs' own timeouts are set to it too.
const patience = 90 * time.Second

func TestMain(m *testing.M) {
	logging.Disable()
	os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin") // where Debian puts daemons
	os.Exit(m.Run())
}

// A site is where one program runs. The templates in testdata use its exported fields.
type site struct {
	testing.TB
	Dir string
	// Port is where the program's store listens on 127.0.0.1. As for a voter, HTTP is two ports up.
	Port int
	// The program has the address IP, and those who call it and whom it calls have the others.
	IP, Caller, Callee string
	Patience           time.Duration
	Password           string // that the program gives to its store
}

func newSite(t testing.TB) *site {
	firstPort := rigtest.Ports(t, 3)
	subnet := fmt.Sprintf("127.%d.%d.", firstPort>>8, firstPort&0xff)
	return &site{
		TB: t, Dir: rigtest.Dir(t), Port: firstPort,
		IP: subnet + "1", Caller: subnet + "2", Callee: subnet + "3", Patience: patience, Password: "secret",
	}
}

var must = require.NoError

func (s *site) storeAddr() string   { return "127.0.0.1:" + strconv.Itoa(s.Port) }
func (s *site) metricsAddr() string { return "127.0.0.1:" + strconv.Itoa(s.Port+2) }

// install fills in templates from testdata, and writes them to the site's folder.
func (s *site) install(names ...string) {
	for _, name := range names {
		var text strings.Builder
		must(s, template.Must(template.ParseFiles(filepath.Join("testdata", name))).Execute(&text, s))
		must(s, os.WriteFile(filepath.Join(s.Dir, name), []byte(text.String()), 0o600))
	}
}

// await returns once a condition holds.
func (s *site) await(what string, condition func() error) {
	s.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		err := condition()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			s.Fatalf("waiting for %s: %v", what, err)
		}
	}
}

// run runs a program to its end, in the site's folder.
func (s *site) run(words ...string) error {
	ctx, cancel := context.WithTimeout(s.Context(), 3*patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, words[0], words[1:]...)
	cmd.Dir = s.Dir
	if out, err := rig.CombinedOutput(cmd); err != nil {
		return fmt.Errorf("%q: %w\n%s", words, err, tail(out))
	}
	return nil
}

func tail(text string) string { return text[max(0, len(text)-3000):] }

// A daemon is a program that runs until the test ends, with all its children.
type daemon struct {
	pid  int
	wait func() error
	// kill returns once the last of its processes is gone, and with it their sockets.
	kill func()
}

func (s *site) spawn(words ...string) *daemon {
	s.Helper()
	log, err := os.CreateTemp(s.Dir, filepath.Base(words[0])+"-*.log")
	must(s, err)
	cmd := exec.Command(words[0], words[1:]...)
	// Output goes through a pipe, so Wait also waits for the children that have inherited it.
	output := io.MultiWriter(log)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.Dir, output, output
	must(s, rig.Spawn(cmd))
	d := &daemon{pid: cmd.Process.Pid, wait: sync.OnceValue(cmd.Wait)}
	d.kill = func() {
		if cmd.ProcessState == nil {
			_ = syscall.Kill(-d.pid, syscall.SIGKILL)
		}
		_ = d.wait()
	}
	s.Cleanup(func() {
		d.kill()
		log.Close()
		text, _ := os.ReadFile(log.Name())
		if _, race, found := strings.Cut(string(text), "DATA RACE"); found {
			s.Errorf("%s has a data race:%.5000s", words[0], race)
		}
		if len(words) > 1 && words[1] == "proxy" && (rig.Leak(string(text)) != nil || strings.Contains(string(text), "program:")) {
			s.Errorf("the proxy's log names a session:\n%.5000s", text)
		}
		if s.Failed() {
			s.Logf("%s ends its log with:\n%s", words[0], tail(string(text)))
		}
	})
	return d
}

// startStore starts a proxy or a Redis, and waits until it listens.
func (s *site) startStore(words ...string) *daemon {
	s.Helper()
	d := s.spawn(words...)
	s.await("the store", func() error {
		socket, err := net.Dial("tcp", s.storeAddr())
		if err == nil {
			socket.Close()
		}
		return err
	})
	return d
}

func (s *site) proxyCommand(f *rig.Fleet, flags ...string) []string {
	return append([]string{
		f.Binary, "proxy", "--dir", f.Config.Dir, "--listen", s.storeAddr(), "--http", s.metricsAddr(),
		"--timeout", patience.String(),
	}, flags...)
}

// startProxy starts one for the site's program, which has database 1.
func (s *site) startProxy(f *rig.Fleet) {
	s.Helper()
	must(s, os.WriteFile(filepath.Join(s.Dir, "password"), []byte(s.Password), 0o600))
	s.startStore(s.proxyCommand(f, "--db", "1=program:", "--password-file", "password")...)
}

// database returns a client of what the site's program has stored.
func (s *site) database() *redis.Client { return s.connect(redis.Options{DB: 1, Password: s.Password}) }

// get fetches one of the proxy's pages.
func (s *site) get(path string) ([]byte, error) {
	response, err := http.Get("http://" + s.metricsAddr() + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

// connect returns a client of the store that knows nothing of clusters, and repeats nothing.
func (s *site) connect(o redis.Options) *redis.Client {
	if o.Addr == "" {
		o.Addr = s.storeAddr()
	}
	o.MaxRetries, o.DialerRetries, o.ReadTimeout = -1, 1, 2*patience
	c := redis.NewClient(&o)
	s.Cleanup(func() { c.Close() })
	return c
}

// exchange sends a datagram, and returns the first that comes back within some time.
func exchange(to, request string, within time.Duration) (string, error) {
	socket, err := net.Dial("udp", to)
	if err != nil {
		return "", err
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(within))
	if _, err := io.WriteString(socket, request); err != nil {
		return "", err
	}
	reply := make([]byte, 4<<10)
	n, err := socket.Read(reply)
	return string(reply[:n]), err
}
