package main

import (
	"fmt"

	"example.com/muster/internal/operate/rescue"
)

// deadFlag is embedded by the subcommands that write off processes which they cannot reach.
type deadFlag struct {
	Dead rescue.Dead `placeholder:"NAME" help:"Witnesses, groups or voters that do not answer and that you know to have stopped for good, as in w1,w0-s2."`
}

// refuseUnlessDead follows a plan that is right only if some witnesses or their voters are dead, and the flag leaves one out.
// The command is the one that names them all.
func refuseUnlessDead(command string) error {
	return fmt.Errorf("this plan goes on without witnesses or voters that may be alive. If they are only paused or cut off, "+
		"both sides could serve the same sessions, and one side's writes would be lost.\n"+
		"Nothing has been changed. Bring them back. Or make sure that they have stopped, and name them:\n  %s", command)
}
