package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/upgrade"
	"example.com/muster/internal/operate/upkeep"
)

type rotateCmd struct {
	fleetFlag
	What  string `arg:"" enum:"certificates,authority,password,routes,hints,operator" help:"One of: ${enum}."`
	Step  string `arg:"" optional:"" help:"For the authority: begin, switch or finish. For the password: begin or finish."`
	Group []int  `placeholder:"G" help:"For routes: only these groups' keys."`
	// Unchecked lets a rotation finish beside silent voters. It is off because a voter that missed a step can refuse good
	// calls. Turn it on after a theft, or the expiry of the certificates. See journal/stolen-keys.md.
	Unchecked bool `help:"Skip the check that every voter has the last step."`
	// Offline lets keys be replaced while most hosts are down. It is off because a stale folder would undo later changes,
	// such as the removal of a user. Turn it on only if the hosts cannot be brought back first, and this folder is the
	// newest. See journal/bugs/rotate-operator-takes-the-fleet-back.md.
	Offline bool `help:"For the operator, and the authority's begin: go on though most hosts do not answer. Changes that this folder lacks may be undone."`
	// Stolen takes the fleet back from a thief. It is off because it also undoes a colleague's changes, such as the end of
	// a leaked password. Turn it on after a theft. See journal/bugs/a-routine-rotation-revives-an-ended-password.md.
	Stolen bool `help:"After a theft. For the operator: undo the changes that this folder lacks. For a begin: refuse the secret of an earlier one."`
}

// A rotationStep changes the fleet's folder, and leaves something to do.
type rotationStep struct {
	take func(*fleet.Config, context.Context) error
	done string
	// then is the next step, if any.
	then string
}

// renewOperator takes no bundle from the fleet, which a thief of the old key may have signed.
func (c *rotateCmd) renewOperator(f *fleet.Config, ctx context.Context) error {
	own := f.Bundle()
	if own == nil {
		return f.RenewOperator(ctx)
	}
	exchange := bundles.NewExchange(f, "")
	others := exchange.FindNewer(ctx, false)
	if err := c.checkHeard(exchange); err != nil {
		return err
	}
	if len(others) > 0 && !c.Stolen {
		for _, other := range others {
			tellChanges("These changes were not made from this folder", other.Beyond(own))
		}
		return errors.New("this step would undo the changes that this folder lacks, so nothing has been changed. " +
			"If they are a colleague's, run `muster pull` first. If they may be a thief's, pass --stolen")
	}
	if exchange.FoundBehind() || len(others) > 0 {
		if _, err := keepGroupsInUse(ctx, f, exchange); err != nil {
			return err
		}
	}
	if err := f.RenewOperator(ctx, others...); err != nil {
		return err
	}
	for _, other := range others {
		tellChanges("These changes were not made from this folder, and are undone unless they removed a user",
			other.Beyond(own))
	}
	return nil
}

// mayUndo reports whether the operator has agreed to undo changes that this folder lacks. Otherwise the
// hosts are checked again as the change is sent, since the command may have been held up since it looked.
func (c *rotateCmd) mayUndo() bool { return c.Stolen || c.Offline }

// checkHeard returns an error unless a bundle that outranks all others may be signed on what the hosts have said.
func (c *rotateCmd) checkHeard(exchange *bundles.Exchange) error {
	if err := exchange.CheckNotWithheld(); err != nil {
		return err
	}
	if err := exchange.CheckHeard(); err != nil && !c.Offline {
		return fmt.Errorf("%w. This step would undo every change that it lacks, so nothing has been changed. "+
			"Try again or, only if this is the folder that was used last, pass --offline", err)
	}
	return nil
}

// beginAuthority signs and spreads in one turn, since the successors of two operators could never be merged.
func (c *rotateCmd) beginAuthority(f *fleet.Config, ctx context.Context) error {
	if f.Bundle() == nil {
		return f.BeginAuthority(ctx)
	}
	inTurn := upkeep.InTurnOfAny
	if !c.Offline && !f.SharesOneFolder() {
		first := bundles.NewExchange(f, "")
		first.FindNewer(ctx, true)
		if err := c.checkHeard(first); err != nil { // rather than wait in vain for a turn
			return err
		}
		inTurn = upkeep.InTurn
	}
	err := inTurn(ctx, newMover(cmp.Or(f.Published(), f), 2*adminapi.TurnLasts), func(during context.Context) error {
		exchange := bundles.NewExchange(f, "")
		f, err := catchUpBy(during, f, exchange)
		if err != nil {
			return err
		}
		if err := cmp.Or(during.Err(), c.checkHeard(exchange)); err != nil {
			return err
		}
		before := f.Bundle()
		if err := f.BeginAuthority(ctx); err != nil {
			return err
		}
		// A successor that was signed by an earlier run has not been checked against what the hosts have now.
		exchange.Overrule = c.mayUndo() && f.Bundle().Outranks(before)
		exchange.Spread(ctx) // the caller names the hosts that this has missed
		return nil
	})
	if errors.Is(err, upkeep.ErrTurnUnheard) {
		return fmt.Errorf("%w. Nothing has been changed. Try again or, only if you are sure that nobody else is, pass --offline", err)
	}
	return err
}

// renewHintKey has every voter accept the alias tokens of a new key before any issues one. The caller spreads that.
func renewHintKey(ctx context.Context, f *fleet.Config, unchecked bool) error {
	client := admin.NewClient(cmp.Or(f.Published(), f))
	client.LookAtAll(ctx) // so that each voter reads the last change, and issues no tokens of the key that this one drops
	if err := f.BeginHintKey(ctx); err != nil {
		return err
	}
	if err := spread(ctx, f); err != nil {
		return err
	}
	if f.Bundle() == nil || unchecked {
		if _, err := health.Inspect(ctx, client); err != nil { // a voter reads its files when it is asked for its status
			return err
		}
	} else if err := upkeep.CheckDelivered(ctx, client); err != nil {
		return fmt.Errorf("hints.key has not been renewed, since %w. A voter that lacks the new key would reject good writes. "+
			"Run `%s` once it answers, or with --unchecked if it is down", err, client.Command("rotate hints", ""))
	}
	return f.FinishHintKey(ctx)
}

func (c *rotateCmd) step() (rotationStep, error) {
	if len(c.Group) > 0 && c.What != "routes" {
		return rotationStep{}, errors.New("--group is only for `rotate routes`")
	}
	if c.Stolen && c.What != "operator" && c.Step != "begin" {
		return rotationStep{}, errors.New("--stolen is only for `rotate operator`, and for a `begin`")
	}
	renewRoutes := func(f *fleet.Config, ctx context.Context) error { return f.RenewRouteKeys(ctx, c.Group...) }
	renewHints := func(f *fleet.Config, ctx context.Context) error { return renewHintKey(ctx, f, c.Unchecked) }
	step, ok := map[[2]string]rotationStep{
		{"certificates", ""}:    {(*fleet.Config).RenewCertificates, "Every voter has a new certificate.", ""},
		{"authority", "begin"}:  {c.beginAuthority, "ca.pem now trusts a second authority. Give it to your clients too.", "switch"},
		{"authority", "switch"}: {(*fleet.Config).SwitchAuthority, "Every voter has a certificate from the new authority.", "finish"},
		{"authority", "finish"}: {(*fleet.Config).FinishAuthority, "ca.pem trusts only the new authority.", ""},
		{"password", "begin"}:   {(*fleet.Config).BeginPassword, "The last line of passwords is a second password. Move your clients to it.", "finish"},
		{"password", "finish"}:  {(*fleet.Config).FinishPassword, "Only the new password is accepted.", ""},
		{"routes", ""}:          {renewRoutes, "The keys for routes are new.", ""},
		{"hints", ""}:           {renewHints, "There is a new key for hints.", ""},
		{"operator", ""}: {c.renewOperator, "operator/operator.key is new, and the only key that the fleet obeys. " +
			"If hash slots have ever moved, run `muster move --finish` now.", ""},
	}[[2]string{c.What, c.Step}]
	if !ok {
		return step, errors.New("say one of: certificates; authority begin, switch or finish; " +
			"password begin or finish; routes; hints; operator")
	}
	return step, nil
}

func (c *rotateCmd) Run(ctx context.Context) error {
	step, err := c.step()
	if err != nil {
		return err
	}
	f, err := c.loadLocked(ctx, (*fleet.Config).Lock, "rotate")
	if err != nil {
		return err
	}
	if c.What != "operator" {
		f, err = reconcile(ctx, f)
		if err != nil {
			return err
		}
	}
	if c.What == "routes" || c.What == "operator" || c.What == "authority" && c.Step == "begin" {
		if err := upgrade.CheckFinished(ctx, f); err != nil {
			return err
		}
	}
	client := admin.NewClient(f)
	if err := c.check(ctx, f, client); err != nil {
		return err
	}
	// A repeated `begin` goes on with the secret that the first made.
	isRepeat := c.Step == "begin" && (c.What == "authority" && f.HasTwoAuthorities() || c.What == "password" && f.HasTwoPasswords())
	if isRepeat && c.Stolen {
		return fmt.Errorf("this rotation had begun already, so the thief may have its secret too. Go on with `%s`, "+
			"and once it has finished, begin another", client.Command("rotate "+c.What+" "+step.then, ""))
	}
	if err := step.take(f, ctx); err != nil {
		return err
	}
	if isRepeat {
		fmt.Println("This rotation had begun already, so no new secret has been made.")
	}
	fmt.Println(step.done)
	if err := spreadOrOverrule(ctx, f, c.What == "operator" && c.mayUndo()); err != nil {
		return err
	}
	if c.What == "operator" && !onKubernetes(f) {
		signAfresh(ctx, f)
	}
	if c.What == "operator" && f.Bundle() != nil { // the old key could read hints.key, or choose it
		if err := renewHintKey(ctx, f, c.Unchecked); err != nil {
			return fmt.Errorf("the operator's key is new, but %w", err)
		}
		return spread(ctx, f)
	}
	if step.then != "" {
		fmt.Println("Then:", client.Command("rotate "+c.What+" "+step.then, ""))
	}
	return nil
}

// check returns an error if the step could do harm now.
func (c *rotateCmd) check(ctx context.Context, f *fleet.Config, client *admin.Client) error {
	if c.Unchecked {
		return nil
	}
	switch c.What {
	case "certificates", "authority", "password":
		if err := upkeep.CheckCredentials(ctx, client); err != nil {
			return fmt.Errorf("%w\nA step could cut off a voter that lacks the last one. "+
				"Wait for it, or pass --unchecked: a host that is down catches up when it returns", err)
		}
	}
	return nil
}
