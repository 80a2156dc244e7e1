//go:build full

package test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/writeid"
)

// expectIncrement has a stock client add one to a counter in group 0, and requires a reply that has some text.
func expectIncrement(t *testing.T, f *rig.Fleet, id, want string) {
	t.Helper()
	if got := fmt.Sprint(newSaver(t, f).do("ONCE", id, "INCR", "{b}counter").Result()); !strings.Contains(got, want) {
		t.Fatalf("the increment %s got %s, want %s", id, got, want)
	}
}

func TestARepeatOfALostWriteIsTooLateAndANewOneIsServedAtOnce(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(p *guardedFleet, write func()){
		"a rollback": func(p *guardedFleet, write func()) {
			backups := p.backUp(0)
			write()
			p.rollBack(backups)
			p.recover()
		},
		"five lost disks and a move": func(p *guardedFleet, write func()) {
			write()
			p.loseDisks(0)
			p.move(1)
		},
		"a restore onto empty disks": func(p *guardedFleet, write func()) {
			operator := &site{Fleet: p.Fleet, t: p.t}
			backup := operator.backUp()
			write()
			p.killAll()
			for group := range p.groups {
				p.WipeDisks(p.groups[group]...)
				p.start(group)
			}
			operator.restore(backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{Groups: 2})
			p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
			var id string
			lose(p, func() {
				id = writeid.Dated(time.Now().Add(writeid.MaxLead), "lost")
				expectIncrement(t, f, id, "1 <nil>")
			})
			expectIncrement(t, f, writeid.New(), "1 <nil>")
			expectIncrement(t, f, id, "TOOLATE")
			expectIncrement(t, f, "undated", "must be dated")
			if _, err := p.createOnce("lost", id); !errors.Is(err, client.ErrTooLate) && !errors.Is(err, client.ErrUnknown) {
				t.Errorf("the Go client's call ended in %v", err)
			}
		})
	}
}

func TestAProgramBehindTheProxyNeedsNoIDAndMustDateItsOwn(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	socket := filepath.Join(rigtest.Dir(t), "proxy")
	rigtest.Spawn(t, exec.Command(f.Binary, "proxy", "--dir", f.Config.Dir, "--listen", "unix:"+socket))
	program := redis.NewClient(&redis.Options{Network: "unix", Addr: socket})
	defer program.Close()
	for want, command := range map[string][]any{
		"OK":            {"SET", "plain", "v"},
		"] <nil>":       {"SESSION.CREATE", "a", "smf", "v", "ID", writeid.New()},
		"must be dated": {"SESSION.CREATE", "b", "smf", "v", "ID", "undated"},
		"TOOLATE":       {"SESSION.CREATE", "c", "smf", "v", "ID", writeid.Dated(time.Now().Add(-time.Hour), "old")},
		"ahead":         {"SESSION.CREATE", "d", "smf", "v", "ID", writeid.Dated(time.Now().Add(time.Hour), "early")},
	} {
		f.Await(fmt.Sprint(command, " gets ", want), func() error {
			return rig.Says(fmt.Sprintln(program.Do(t.Context(), command...).Result()), want)
		})
	}
}

func TestAnUpgradedFleetRefusesUndatedIDsOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Unenrolled: true})
	ours := f.Binary
	f.Binary = rigtest.Release(t, rigtest.MarkedRelease)
	p := &guardedFleet{Fleet: f, t: t, groups: f.Boot()}
	count := 0
	expectServed := func(id string) {
		t.Helper()
		count++
		expectIncrement(t, f, id, fmt.Sprint(count, " <nil>"))
	}
	expectServed("undated before")
	f.Binary = ours
	for _, voters := range p.groups {
		rig.Kill(voters...)
		rig.RestartAll(voters)
	}
	f.GiveWitnesses()
	p.resize(3) // an added group does as the others do
	p.move(2)
	f.Await("the finish is refused for a user that has just sent one", func() error {
		expectServed(fmt.Sprint("undated ", count))
		out, err := f.Run("upgrade", "--finish", "--dry-run")
		return rig.Says(fmt.Sprint(out, err), `"default"`, "--force")
	})
	f.AwaitStatus("The upgrade is not finished", `from user "default"`, "muster upgrade", "--finish")
	dated := writeid.New()
	expectServed(dated)

	finishUpgrade(t, f)
	expectIncrement(t, f, dated, fmt.Sprint(count, " <nil>"))
	for _, group := range []int{0, 1} {
		expectIncrement(t, f, "undated", "must be dated")
		expectServed(writeid.New())
		p.move(group)
	}
}
