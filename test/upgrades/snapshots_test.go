//go:build full

package upgrades

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/protocol/roster"
)

// In these tests every host of the groups goes back to a snapshot that is a whole fleet, with its binary.

func TestHostsThatGoBackToAReleaseWithoutWitnessesAdmitNoClient(t *testing.T) {
	withOlderFleet(t, "--groups 1 "+onHosts, func(f *older) {
		ups := f.bootHosts()
		old := []login{f.defaultLogin(), f.newLogin("add", "smf", "--role", "write")}
		goBack := f.snapshotHosts(ups)
		f.Binary = f.ours
		f.install(f.ours, slices.Concat(dataHosts, witnessHosts)...)
		ups = f.startHosts(dataHosts...)
		f.awaitProcesses()
		migration := f.beginCommand("migrate", "--witness-hosts", strings.Join(witnessHosts, ",")).await("--join")
		f.startHosts(witnessHosts...)
		<-migration.await("This is not finished").ended
		f.AwaitStatus("rollback open to builds of feature level 7")

		renewed := f.rotateAsStatusSays(old)
		goBack(ups)
		f.expectOnlyAdmitted(old, renewed)
	})
}

func TestHostsThatGoBackToWhenTheyHeldTheWitnessesAdmitNoClient(t *testing.T) {
	sixth := func(t testing.TB) string { return rigtest.Release(t, rigtest.SixthRelease) } // the last that cannot read retired credentials
	for name, program := range map[string]func(testing.TB) string{"release 6": sixth, "this build": rigtest.Binary} {
		t.Run(name, func(t *testing.T) {
			withFleetOf(t, program(t), "--groups 1 --witnesses-share-hosts "+onHosts, func(f *older) {
				ups := f.bootHosts()
				old := []login{f.defaultLogin(), f.newLogin("add", "smf", "--role", "write"), f.newLogin("add", "upf", "--role", "read", "--certificate")}
				f.MustRun("user", "add", "prometheus", "--role", "monitor")
				for _, host := range witnessHosts {
					f.MustRun("host", "add", "--for-witnesses", host)
				}
				f.install(f.ours, witnessHosts...)
				f.startHosts(witnessHosts...)
				f.Binary = f.ours
				if f.theirs != f.ours {
					f.MustFail("release 7 or later", "rebalance")
				}
				goBack := f.snapshotHosts(ups)
				f.install(f.ours, dataHosts...)
				ups = f.startHosts(dataHosts...)
				f.MustRun("status", "--wait", f.Patience.String())
				must(t, rig.Says(f.MustRun("rebalance"), "This is not finished"))

				renewed := f.rotateAsStatusSays(old)
				ups = goBack(ups)
				f.expectOnlyAdmitted(old, renewed)

				// The right binary alone does not let them catch up, and new join files do.
				kill(ups)
				f.install(f.ours, dataHosts...)
				ups = f.startHosts(dataHosts...)
				must(t, rig.Says(f.expectOnlyAdmitted(old, renewed), "First stop `muster up`"))
				kill(ups)
				for _, host := range dataHosts {
					f.MustRun("host", "add", host)
				}
				f.startHosts(dataHosts...)
				f.AwaitStatus("muster recover")
				for _, addr := range f.Config.Voters[0] {
					f.Await("it admits the new credential, and serves nothing", func() error { return f.refusesToServe(addr, renewed[0]) })
				}
			})
		})
	}
}

// The later witnesses are down, so nothing latches the restored ones.
func TestAHostThatJoinsRestoredOnesServesNothingOfTheirs(t *testing.T) {
	withFleetOf(t, rigtest.Binary(t), "--groups 1 --witnesses-share-hosts "+onHosts, func(f *older) {
		goBack, old := f.snapshotHosts(f.bootHosts()), []login{f.defaultLogin()}
		ups := f.startHosts(dataHosts...)
		f.MustRun("status", "--wait", f.Patience.String())
		ups = append(ups, f.partWitnesses()...)
		renewed := f.rotateAsStatusSays(old)[0]
		ups = goBack(ups)
		first, second := f.Config.Addr(0, 0), f.Config.Addr(0, 1) // the first is the preferred leader
		isServed := func() error { return rig.Says(f.get(second, old[0]), "old0<nil>") }
		f.Await("they serve their old data", isServed)

		ups[0].stop(syscall.SIGTERM)
		f.MustRun("host", "add", dataHosts[0])
		f.startHosts(dataHosts[0])
		f.Await("it refuses to serve the new credential, as a follower or as a leader", func() error {
			log, _ := os.ReadFile(filepath.Join(f.Root, dataHosts[0], "logs", "g0-s0.log")) // once it has started
			reply := f.get(first, renewed)
			if strings.HasSuffix(reply, "<nil>") {
				t.Fatalf("[stale-read] it says %s", reply)
			}
			return cmp.Or(rig.Says(reply, "MOVED"), rig.Says(string(log), "may be serving old snapshots"))
		})
	})
}

// Its links to the restored witnesses are older than its files.
func TestARestoredHostThatCatchesUpByStepsServesNoNewCredential(t *testing.T) {
	withFleetOf(t, rigtest.Binary(t), "--groups 1 --witnesses-share-hosts "+onHosts, func(f *older) {
		goBack, old := f.snapshotHosts(f.bootHosts()), []login{f.defaultLogin()}
		ups := f.startHosts(dataHosts...)
		f.MustRun("status", "--wait", f.Patience.String())
		ups = append(ups, f.partWitnesses()...)
		parted := f.Config.WholeBundle()
		renewed := f.rotateAsStatusSays(old)[0]
		goBack(ups)
		first := f.Config.Addr(0, 0) // the preferred leader
		f.awaitServingLeader(first, old[0])

		for _, host := range dataHosts[1:] { // which are slow to take a bundle
			lock, err := os.Open(filepath.Join(f.Root, host, "lock.bundle"))
			must(t, err)
			defer lock.Close()
			must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
		}
		for _, b := range []*bundle.Bundle{parted, f.Config.WholeBundle()} {
			_, err := fleet.Folder(filepath.Join(f.Root, dataHosts[0])).Take(t.Context(), b, dataHosts[0])
			must(t, err)
		}
		f.Await("it admits the new credential, and serves nothing", func() error { return f.refusesToServe(first, renewed) })
	})
}

// The files say that the witnesses have left, but the hosts that are to take them over are down.
func TestAPartingThatIsHeldUpStopsNoGroup(t *testing.T) {
	withFleetOf(t, rigtest.Binary(t), "--groups 1 --witnesses-share-hosts "+onHosts, func(f *older) {
		ups := f.bootHosts()
		for _, host := range witnessHosts {
			f.MustRun("host", "add", "--for-witnesses", host)
		}
		from, err := fleet.Load(f.Config.Dir)
		must(t, err)
		next := from
		for _, group := range from.WitnessGroups() {
			for slot, host := range witnessHosts[:roster.Five.Quorum()] {
				next = next.Relocated(fleet.Relocation{Voter: fleet.Voter{Group: group, Slot: slot}, To: host})
			}
		}
		must(t, from.Publish(t.Context(), "rebalance", next))
		for _, host := range dataHosts {
			_, err := fleet.Folder(filepath.Join(f.Root, host)).Take(t.Context(), from.WholeBundle(), host)
			must(t, err)
		}
		ups[0].stop(syscall.SIGTERM) // so that the preferred leader has to make new links
		f.startHosts(dataHosts[0])
		f.awaitServingLeader(f.Config.Addr(0, 0), f.defaultLogin())
	})
}

// awaitServingLeader is for the preferred voter. After a stall that may be passed over for minutes, so another that goes on leading is restarted.
func (f *older) awaitServingLeader(addr string, l login) {
	const usualReturn = 20 * time.Second
	since := time.Now()
	f.Await("it leads and serves", func() error {
		reply := f.getIn("READWRITE", addr, l)
		if words := strings.Fields(reply); len(words) == 3 && words[0] == "MOVED" && words[2] != addr && time.Since(since) > usualReturn {
			f.restartVoterAt(words[2])
			since = time.Now()
		}
		return rig.Says(reply, "old0<nil>")
	})
}

// restartVoterAt ends a voter, if it tells its pid. Its `muster up` starts another.
func (f *older) restartVoterAt(addr string) {
	var status struct{ PID int }
	body, err := f.Get(addr, "/v1/status")
	if err == nil && json.Unmarshal(body, &status) == nil && status.PID > 0 {
		f.t.Logf("restarting the voter at %s", addr)
		must(f.t, syscall.Kill(status.PID, syscall.SIGTERM))
	}
}

// refusesToServe returns an error until a voter has admitted a login, and refused its read.
func (f *older) refusesToServe(addr string, l login) error {
	reply := f.get(addr, l)
	if strings.HasSuffix(reply, "<nil>") {
		f.t.Fatalf("[stale-read] %s says %s", addr, reply)
	} else if !regexp.MustCompile("CLUSTERDOWN|TRYAGAIN|MOVED").MatchString(reply) {
		return errors.New(reply)
	}
	return nil
}

// partWitnesses gives the witnesses hosts of their own, which run the fleet's first build.
func (f *older) partWitnesses() (ups []*daemon) {
	for _, host := range witnessHosts {
		f.MustRun("host", "add", "--for-witnesses", host)
	}
	f.install(f.theirs, witnessHosts...)
	ups = f.startHosts(witnessHosts...)
	f.MustRun("rebalance")
	return ups
}

func TestHostsThatGoBackPastAPartingByRelease6AdmitNoClient(t *testing.T) {
	withFleetOf(t, rigtest.Release(t, rigtest.SixthRelease), "--groups 1 --witnesses-share-hosts "+onHosts, func(f *older) {
		goBack, old := f.snapshotHosts(f.bootHosts()), []login{f.defaultLogin()}
		hosts := slices.Concat(dataHosts, witnessHosts)
		ups := f.startHosts(dataHosts...)
		f.MustRun("status", "--wait", f.Patience.String())
		ups = append(ups, f.partWitnesses()...)
		f.Binary = f.ours
		f.MustFail("upgrade every voter first", "user", "retire")
		kill(ups)
		f.install(f.ours, hosts...)
		ups = f.startHosts(hosts...)
		f.MustRun("status", "--wait", f.Patience.String())
		f.MustRun("user", "retire")
		renewed := f.rotateAsStatusSays(old)
		goBack(ups[:len(dataHosts)])
		f.expectOnlyAdmitted(old, renewed)
	})
}

// snapshotHosts stops the groups' hosts. The function that it returns stops them again, and starts them as they are now.
func (f *older) snapshotHosts(ups []*daemon) (goBack func([]*daemon) []*daemon) {
	for _, up := range ups {
		up.stop(syscall.SIGTERM)
	}
	snapshots := map[string]string{}
	for _, host := range dataHosts {
		snapshots[host] = f.Copy(filepath.Join(f.Root, host))
	}
	return func(ups []*daemon) []*daemon {
		kill(ups)
		f.install(f.theirs, dataHosts...)
		for _, host := range dataHosts {
			f.Restore(filepath.Join(f.Root, host), snapshots[host])
		}
		return f.startHosts(dataHosts...)
	}
}

// A login has a password, or else the file of a certificate.
type login struct{ user, password, certificate string }

func (f *older) defaultLogin() login {
	passwords := strings.Fields(string(require.File(f.t, f.Config.PasswordsPath())))
	return login{user: "default", password: passwords[len(passwords)-1]}
}

// newLogin runs `muster user`. If the last argument is --certificate, it names a file.
func (f *older) newLogin(args ...string) login {
	l := login{user: args[1]}
	if args[len(args)-1] == "--certificate" {
		l.certificate = filepath.Join(f.EmptyDir(), "user.pem")
		f.MustRun("user", append(args, l.certificate)...)
		return l
	}
	words := strings.Fields(f.MustRun("user", args...))
	l.password = words[len(words)-1]
	return l
}

// rotateAsStatusSays requires that the status fails, and names each step, until every login has been replaced.
func (f *older) rotateAsStatusSays(old []login) (renewed []login) {
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "voters,witnesses,bundle")
	for _, l := range old {
		for _, step := range []string{"begin", "finish"} {
			command := []string{"user", "rotate", l.user, step}
			if l.user == "default" {
				command = []string{"rotate", "password", step}
			}
			f.MustFail("muster "+strings.Join(command, " "), "status", "--wait", "1ms")
			run := func() error { // a host shows a bundle before it has unpacked it, and until then a step says to wait
				out, err := f.Run(command[0], command[1:]...)
				if err != nil && step == "begin" && !strings.Contains(out, "does not hold this folder's credentials") {
					f.t.Fatal(err)
				}
				return err
			}
			switch {
			case step == "finish":
				f.Await("the rotation ends", run)
			case l.user == "default":
				f.Await("the rotation begins", run)
				renewed = append(renewed, f.defaultLogin())
			case l.certificate != "":
				renewed = append(renewed, f.newLogin("rotate", l.user, step, "--certificate"))
			default:
				renewed = append(renewed, f.newLogin(command[1:]...))
			}
		}
	}
	f.expectUpgraded()
	f.MustRun("status", "--wait", f.Patience.String())
	return renewed
}

// expectOnlyAdmitted offers the groups' hosts the latest files, and returns what that command said.
func (f *older) expectOnlyAdmitted(old, renewed []login) (said string) {
	isRefusal := regexp.MustCompile("WRONGPASS|NOAUTH|tls: ").MatchString
	for _, addr := range f.Config.Voters[0] {
		for _, l := range old {
			f.Await("an old login is admitted", func() error {
				if reply := f.get(addr, l); isRefusal(reply) || strings.Contains(reply, "connect") {
					return errors.New(reply)
				}
				return nil
			})
		}
	}
	out, err := f.Run("apply")
	for _, addr := range f.Config.Voters[0] {
		for _, l := range renewed {
			if reply := f.get(addr, l); !isRefusal(reply) {
				f.t.Errorf("[stale-read] %s has admitted the new credential of %s, and says %s", addr, l.user, reply)
			}
		}
	}
	return fmt.Sprint(out, err)
}

// get returns what a voter says to a stock client's read.
func (f *older) get(addr string, l login) string { return f.getIn("READONLY", addr, l) }

// getIn first sends a mode: with READONLY a follower relays the read, and with READWRITE it redirects it.
func (f *older) getIn(mode, addr string, l login) string {
	trust, _, err := f.Config.ClientCredentials(fleet.HostOf(addr))
	must(f.t, err)
	options := &redis.Options{Addr: addr, TLSConfig: trust.Clone(), MaxRetries: -1, ReadTimeout: f.Patience}
	if l.certificate == "" {
		options.Username, options.Password = l.user, l.password
	} else {
		pair, err := tls.LoadX509KeyPair(l.certificate, l.certificate)
		must(f.t, err)
		options.TLSConfig.Certificates = []tls.Certificate{pair}
	}
	options.OnConnect = func(ctx context.Context, c *redis.Conn) error { return c.Do(ctx, mode).Err() }
	c := redis.NewClient(options)
	defer c.Close()
	return fmt.Sprint(c.Get(f.t.Context(), "old0").Result())
}
