package main

import (
	"errors"
	"fmt"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
)

type discardCmd struct {
	Data    string `required:"" placeholder:"PATH" help:"A voter's data directory, or a host's whole folder. In a pod it is /data."`
	Confirm string `placeholder:"PLAN" help:"Carry out the plan with this ID."`
}

func (c *discardCmd) Run() error {
	plan, err := backups.PlanDiscard(c.Data)
	switch {
	case err != nil:
		return err
	case plan.Logs() == 0:
		fmt.Println("No log has been set aside there.")
		return nil
	case c.Confirm != plan.ID:
		plan.Print(printer())
		fmt.Printf("Nothing has been changed. To carry out plan %s:\n  muster discard --data %s --confirm %[1]s\n", plan.ID, admin.ShellWord(c.Data))
		if c.Confirm != "" {
			return errors.New("these are not the logs that were confirmed: look at the new plan, and confirm that")
		}
		return nil
	}
	if err := plan.CarryOut(); err != nil {
		return err
	}
	fmt.Printf("Deleted %s.\n", admin.Count(plan.Logs(), "log"))
	return nil
}
