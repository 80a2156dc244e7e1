package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const groups = 2

// A stage is the processes that the demonstration needs.
type stage struct {
	dir       string
	basePort  int
	children  []*exec.Cmd
	upf       *userPlane
	balancer  *balancer
	instances [2]*instance
}

type instance struct {
	*exec.Cmd
	url string
}

// setStage returns a stage that must be closed, even with an error.
func setStage(ctx context.Context, basePort int) (s *stage, err error) {
	s = &stage{basePort: basePort}
	if s.dir, err = os.MkdirTemp("", "muster-smf-"); err != nil {
		return s, err
	}
	if err := s.startFleet(ctx, basePort); err != nil {
		return s, err
	}
	if s.balancer, err = startBalancer(ctx, fmt.Sprint("127.0.0.1:", basePort), len(s.instances)); err != nil {
		return s, err
	}
	if s.upf, err = startUserPlane(); err != nil {
		return s, err
	}
	for i, name := range []string{"A", "B"} {
		if s.instances[i], err = s.startInstance(name, basePort); err != nil {
			return s, err
		}
	}
	return s, nil
}

func (s *stage) startFleet(ctx context.Context, basePort int) error {
	muster, dir := filepath.Join(s.dir, "muster"), filepath.Join(s.dir, "fleet")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", muster, "example.com/muster/cmd/muster").CombinedOutput(); err != nil {
		return fmt.Errorf("building muster; run this from its repository: %w\n%s", err, out)
	}
	up := exec.Command(muster, "up", "--dir", dir, "--groups", fmt.Sprint(groups), "--base-port", fmt.Sprint(basePort))
	up.Stderr = os.Stderr
	if err := s.start(up); err != nil {
		return err
	}
	return each(5*groups, func(voter int) error {
		return retry(ctx, func() error {
			_, err := fetch(ctx, "GET", fmt.Sprintf("http://127.0.0.1:%d/readyz", basePort+3*voter+2))
			return err
		})
	})
}

// freezeVoters stops the voters' processes for a while.
func (s *stage) freezeVoters(ctx context.Context, pause time.Duration) error {
	var voters [5 * groups]struct{ PID int }
	err := each(len(voters), func(i int) error {
		status, err := fetch(ctx, "GET", fmt.Sprintf("http://127.0.0.1:%d/v1/status", s.basePort+3*i+2))
		if err != nil || json.Unmarshal(status, &voters[i]) != nil || voters[i].PID <= 0 {
			return errors.Join(fmt.Errorf("voter %d does not give its pid", i), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, voter := range voters {
		err = errors.Join(err, syscall.Kill(voter.PID, syscall.SIGSTOP))
		defer syscall.Kill(voter.PID, syscall.SIGCONT)
	}
	time.Sleep(pause)
	return err
}

func (s *stage) startInstance(name string, musterPort int) (*instance, error) {
	cmd := exec.Command("/proc/self/exe", "-instance", name,
		"-muster", fmt.Sprint("127.0.0.1:", musterPort), "-upf", s.upf.conn.LocalAddr().String())
	cmd.Stderr = os.Stderr
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = s.start(cmd)
	}
	if err != nil {
		return nil, err
	}
	lines := bufio.NewReader(stdout)
	url, err := lines.ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("instance %s did not start: %w", name, err)
	}
	go lines.WriteTo(os.Stdout)
	return &instance{cmd, strings.TrimSpace(url)}, nil
}

func (s *stage) start(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.children = append(s.children, cmd)
	return nil
}

// close ignores errors, since some children have been killed already.
func (s *stage) close() {
	for _, child := range slices.Backward(s.children) {
		_ = child.Process.Signal(syscall.SIGTERM)
		_ = child.Wait()
	}
	_ = os.RemoveAll(s.dir)
}

func (i *instance) call(ctx context.Context, method, path string) (session pduSession, err error) {
	body, err := fetch(ctx, method, i.url+path)
	if err == nil {
		err = json.Unmarshal(body, &session)
	}
	return session, err
}

func fetch(ctx context.Context, method, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s", method, url, body)
	}
	return body, err
}

// retry calls f until it succeeds, or ctx ends.
func retry(ctx context.Context, f func() error) error {
	for {
		err := f()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// each calls f(0) to f(n-1), a few at a time.
func each(n int, f func(int) error) error {
	var all errgroup.Group
	all.SetLimit(16)
	for i := range n {
		all.Go(func() error { return f(i) })
	}
	return all.Wait()
}
