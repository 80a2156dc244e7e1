package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/admin"
	"example.com/muster/internal/fleet"
)

type rotateCmd struct {
	fleetFlag
	What      string `arg:"" enum:"certificates,authority,password,routes" help:"One of: ${enum}."`
	Step      string `arg:"" optional:"" help:"For the authority: begin, switch or finish. For the password: begin or finish."`
	Unchecked bool   `help:"Do not first check that the last step has reached every voter."`
}

// A rotationStep changes the fleet's folder, and leaves something to do.
type rotationStep struct {
	take func(*fleet.Config) error
	done string
	// then is the next step, if any.
	then string
}

func (c *rotateCmd) step() (rotationStep, error) {
	step, ok := map[[2]string]rotationStep{
		{"certificates", ""}:    {(*fleet.Config).RenewCertificates, "Every voter has a new certificate.", ""},
		{"authority", "begin"}:  {(*fleet.Config).BeginAuthority, "ca.pem now trusts a second authority. Give it to your clients too.", "switch"},
		{"authority", "switch"}: {(*fleet.Config).SwitchAuthority, "Every voter has a certificate from the new authority.", "finish"},
		{"authority", "finish"}: {(*fleet.Config).FinishAuthority, "ca.pem trusts only the new authority.", ""},
		{"password", "begin"}:   {(*fleet.Config).BeginPassword, "The last line of passwords is a second password. Move your clients to it.", "finish"},
		{"password", "finish"}:  {(*fleet.Config).FinishPassword, "Only the new password is accepted.", ""},
		{"routes", ""}:          {(*fleet.Config).RenewRouteKeys, "Every group has a new key for its route.", ""},
	}[[2]string{c.What, c.Step}]
	if !ok {
		return step, errors.New("say one of: certificates; authority begin, switch or finish; password begin or finish; routes")
	}
	return step, nil
}

func (c *rotateCmd) Run(ctx context.Context) error {
	step, err := c.step()
	if err != nil {
		return err
	}
	f, unlock, err := c.loadLocked(ctx, (*fleet.Config).Lock, "rotate")
	if err != nil {
		return err
	}
	defer unlock()
	client := admin.NewClient(f)
	routes := c.What == "routes" // they are only hints, so new keys cut nobody off
	if !c.Unchecked && !routes {
		if err := client.CheckCredentials(ctx); err != nil {
			return fmt.Errorf("%w\nA step could cut off a voter that lacks the last one. Copy credentials/ to it, or pass --unchecked", err)
		}
	}
	if err := step.take(f); err != nil {
		return err
	}
	fmt.Println(step.done)
	if routes {
		fmt.Println("Copy routes.pub and credentials/ to any voter that has a folder of its own. Voters read these keys when they start.")
	} else {
		fmt.Println("Copy credentials/, without passwords, to any voter that has a folder of its own. None needs a restart.")
	}
	if step.then != "" {
		fmt.Println("Then:", client.Command("rotate "+c.What+" "+step.then, ""))
	}
	return nil
}
