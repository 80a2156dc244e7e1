package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

// demonstrate fills the address pool while an instance is killed, and then
// checks every session against what its subscriber was told.
func demonstrate(ctx context.Context, basePort int) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	fmt.Println("Starting ten Muster voters, a user plane, and the instances A and B.")
	s, err := setStage(ctx, basePort)
	defer s.close()
	if err != nil {
		return err
	}
	d := &demo{stage: s}
	for _, scene := range []func(context.Context) error{d.attachAndKill, d.audit, d.pause, d.doze, d.expire, d.refill, d.audit} {
		if err := scene(ctx); err != nil {
			return err
		}
	}
	fmt.Println("No session and no address was lost.")
	return nil
}

const (
	killAfter = poolSize * 6 / 10 // subscribers have attached
	leavers   = poolSize / 4
	pauseTime = 5 * time.Second
)

type demo struct {
	*stage
	told [poolSize]pduSession // what each subscriber was given
}

func subscriber(i int) string { return fmt.Sprintf("imsi-00101%010d", i) }

// attach asks the instance that the balancer prefers, and then each in turn, until one gives subscriber i a session.
func (d *demo) attach(ctx context.Context, i int) (session pduSession, err error) {
	turn := d.balancer.prefer(subscriber(i))
	err = retry(ctx, func() error {
		session, err = d.instances[turn%2].call(ctx, "PUT", "/sessions/"+subscriber(i))
		turn++
		return err
	})
	return session, err
}

func (d *demo) attachAndKill(ctx context.Context) error {
	fmt.Printf("%d subscribers attach, to a pool of %d addresses.\n", poolSize, poolSize)
	fmt.Println("  the balancer sends those of group 0 to A, and those of group 1 to B")
	var attached atomic.Int32
	return each(poolSize, func(i int) (err error) {
		if d.told[i], err = d.attach(ctx, i); err != nil || attached.Add(1) != killAfter {
			return err
		}
		fmt.Printf("  kill -9 A, with %d attached and more in flight\n", killAfter)
		return d.instances[0].Process.Kill()
	})
}

func (d *demo) survivor() *instance { return d.instances[1] }

func (d *demo) audit(ctx context.Context) error {
	err := each(poolSize, func(i int) error {
		// A look-up needs no owner, so it must be right at once...
		want := d.told[i]
		got, err := d.survivor().call(ctx, "GET", "/addresses/"+want.IP.String())
		if err != nil || got != want {
			return errors.Join(fmt.Errorf("%s was given %+v, but its address leads to %+v", want.Subscriber, want, got), err)
		}
		// ...while a report may have to wait for the take-over.
		return retry(ctx, func() error { return d.upf.deliver(ctx, want) })
	})
	if err != nil {
		return err
	}
	if n := d.upf.count(); n != poolSize {
		return fmt.Errorf("the user plane has %d sessions, not %d", n, poolSize)
	}
	fmt.Printf("  checked: %d addresses each lead to their subscriber; the user plane has just those, and B takes its reports\n", poolSize)
	return nil
}

func (d *demo) pause(ctx context.Context) error {
	fmt.Printf("Every voter is frozen for %v.\n", pauseTime)
	return errors.Join(d.freezeVoters(ctx, pauseTime), d.audit(ctx))
}

func (d *demo) doze(ctx context.Context) error {
	fmt.Printf("%d subscribers go quiet, and their timers fire.\n", leavers)
	err := each(leavers, func(i int) error {
		_, err := d.survivor().call(ctx, "POST", "/sessions/"+subscriber(i)+"/quiet/200ms")
		return err
	})
	if err != nil {
		return err
	}
	return retry(ctx, func() error {
		count, err := fetch(ctx, "GET", d.survivor().url+"/dormant")
		if string(count) != fmt.Sprintln(leavers) {
			return errors.Join(fmt.Errorf("the count of dormant sessions is %q", count), err)
		}
		fmt.Printf("  checked: a search finds %d dormant sessions\n", leavers)
		return nil
	})
}

func (d *demo) expire(ctx context.Context) error {
	fmt.Printf("%d subscribers fall silent, and their sessions expire.\n", leavers)
	err := each(leavers, func(i int) error {
		_, err := d.survivor().call(ctx, "POST", "/sessions/"+subscriber(i)+"/idle/500ms")
		return err
	})
	if err != nil {
		return err
	}
	return retry(ctx, func() error {
		if n := d.upf.count(); n != poolSize-leavers {
			return fmt.Errorf("the user plane has %d sessions, not %d", n, poolSize-leavers)
		}
		fmt.Printf("  checked: expiry events removed %d sessions from the user plane\n", leavers)
		return nil
	})
}

func (d *demo) refill(ctx context.Context) error {
	fmt.Printf("%d newcomers take the freed addresses.\n", leavers)
	err := each(leavers, func(i int) (err error) {
		d.told[i], err = d.attach(ctx, poolSize+i)
		return err
	})
	if err != nil {
		return err
	}
	extra, err := d.survivor().call(ctx, "PUT", "/sessions/"+subscriber(poolSize+leavers))
	if err == nil || !strings.Contains(err.Error(), client.ErrPoolEmpty.Error()) {
		return errors.Join(fmt.Errorf("one more than the pool holds was given %+v", extra), err)
	}
	fmt.Println("  checked: one more is refused, since every address is in use")
	return nil
}
