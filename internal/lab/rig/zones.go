package rig

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// Zones is a fleet as an operator would deploy it: on hosts of a Network, each with a folder, a binary and a `muster up` of its own.
type Zones struct {
	*Fleet
	ups map[string]*exec.Cmd
}

// Deploy replaces a new fleet's folder by one with a host in each of some zones, starts those, and forms the groups.
func (f *Fleet) Deploy(zones []string, initFlags ...string) *Zones {
	f.t.Helper()
	var hosts []string
	for i, zone := range zones {
		hosts = append(hosts, f.Network.Hosts[i]+"@"+zone)
	}
	if !slices.Contains(initFlags, "--witness-hosts") {
		initFlags = append(initFlags, "--witnesses-share-hosts")
	}
	f.must(os.RemoveAll(f.Config.Dir))
	f.MustRun("init", append(initFlags, "--groups", strconv.Itoa(f.Groups), "--hosts", strings.Join(hosts, ","))...)
	f.Reload()
	z := &Zones{Fleet: f, ups: map[string]*exec.Cmd{}}
	z.Install(z.Outside()...)
	for _, host := range z.Outside() {
		z.Up(host, "--join", f.Config.JoinPath(host))
	}
	f.MustRun("form", "--timeout", f.Patience.String())
	if !slices.Contains(initFlags, "--allow-crowding") { // such a fleet never passes every check
		z.Settle()
	}
	return z
}

// Settle waits until the fleet passes every check.
func (z *Zones) Settle() {
	z.t.Helper()
	z.MustRun("status", "--wait", z.Patience.String())
}

// In returns the hosts of a zone.
func (z *Zones) In(zone string) []string { return z.Config.Zones[zone] }

// Outside returns all hosts but some.
func (z *Zones) Outside(some ...string) (hosts []string) {
	for _, h := range z.Config.Members() {
		if !slices.Contains(some, h.Name) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}

// Dir is a host's folder, which has all its disks.
func (z *Zones) Dir(host string) string { return filepath.Join(z.Root, host) }

// Install gives hosts a new copy of the binary, which `muster upgrade` takes for a new build.
func (z *Zones) Install(hosts ...string) {
	z.t.Helper()
	binary := filepath.Join(z.EmptyDir(), "muster")
	z.must(exec.Command("cp", z.Binary, binary).Run())
	for _, host := range hosts {
		z.must(exec.Command("ln", "-sfn", binary, z.Dir(host)+".bin").Run())
	}
}

// Up starts a host's `muster up`.
func (z *Zones) Up(host string, args ...string) {
	z.t.Helper()
	out, err := os.OpenFile(z.Dir(host)+".out", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	z.must(err)
	defer out.Close()
	cmd := exec.Command(z.Dir(host)+".bin", append([]string{"up", "--dir", z.Dir(host)}, args...)...)
	cmd.Stdout, cmd.Stderr = out, out
	z.must(z.Network.byIP[host].start(cmd))
	z.ups[host] = cmd
}

// PowerOff kills all that runs on some hosts. They go silent first, so no peer sees a connection close.
// Unplugging them takes long on a busy machine, so all are frozen before that: none may run on without the others.
func (z *Zones) PowerOff(hosts ...string) {
	z.t.Helper()
	for _, host := range hosts {
		if up := z.ups[host]; up != nil {
			z.must(syscall.Kill(-up.Process.Pid, syscall.SIGSTOP))
		}
	}
	z.must(z.Network.Unplug(hosts...))
	for _, host := range hosts {
		if up := z.ups[host]; up != nil {
			z.must(syscall.Kill(-up.Process.Pid, syscall.SIGKILL))
			_ = up.Wait() // it has been killed
			delete(z.ups, host)
		}
	}
}

// ShutDown stops some hosts in good order, one after another.
func (z *Zones) ShutDown(hosts ...string) {
	z.t.Helper()
	for _, host := range hosts {
		z.must(z.ups[host].Process.Signal(syscall.SIGTERM))
		z.must(z.ups[host].Wait())
		delete(z.ups, host)
	}
}

// PowerOn starts hosts again, once their last processes have let go of their ports.
func (z *Zones) PowerOn(hosts ...string) {
	z.t.Helper()
	z.Reload()
	for _, host := range hosts {
		for _, addr := range z.Config.AddrsByHost()[host] {
			z.Await("a killed voter has ended", func() error { return z.Network.byIP[host].do(func() error { return tryListening(addr) }) })
		}
	}
	z.must(z.Network.Plug(hosts...))
	for _, host := range hosts {
		z.Up(host)
	}
}

func tryListening(addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return listener.Close()
}

// Close kills every host, and returns an error if any voter ended unasked.
func (z *Zones) Close() error {
	for host := range z.ups {
		z.PowerOff(host)
	}
	outputs, err := filepath.Glob(z.Dir("*.out"))
	for _, path := range outputs {
		if text, _ := os.ReadFile(path); strings.Contains(string(text), "; restarting it") {
			err = fmt.Errorf("a voter has crashed, as %s says:\n%s", path, text)
		}
	}
	return err
}

// SetHomes has two zones each lead half of the hash slots, and stand behind the other.
func (z *Zones) SetHomes(first, second string) {
	z.t.Helper()
	path := filepath.Join(z.Config.Dir, "fleet.toml")
	text, err := os.ReadFile(path)
	z.must(err)
	z.must(os.WriteFile(path, fmt.Appendf(homeLine.ReplaceAll(text, nil), twoHomes, first, second), 0o644))
	z.MustRun("apply")
	z.Reload()
}

const twoHomes = `homes.a = { hash_slots = "0-8191", lead = [%q, %q] }
homes.b = { hash_slots = "8192-16383", lead = [%[2]q, %[1]q] }
`

var homeLine = regexp.MustCompile(`(?m)^homes\..*\n`)

// LoseAfterPowerCut runs `site lose`, and confirms the recovery of any groups for which that asks.
func (z *Zones) LoseAfterPowerCut(site string) (err error) {
	for range 5 { // groups latch one by one, and a plan may lapse
		var out string
		if out, err = z.Run("site", "lose", site); err == nil || !strings.Contains(out, "muster recover --all") {
			break
		}
		if out, _ = z.Run("recover", "--all"); PlanIn(out) != "" {
			if _, err = z.Run("recover", "--all", "--confirm", PlanIn(out)); err != nil && !Lapsed.MatchString(err.Error()) {
				return err
			}
		}
		err = errors.New("groups still need a recovery:\n" + out)
	}
	return err
}
