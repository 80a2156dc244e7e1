package main

import "fmt"

// unprovedFlag is embedded by the subcommands that load sessions from files.
type unprovedFlag struct {
	// AllowUnproved loads another fleet's backup, an earlier key's, or a salvage of disks. It is off because whoever can write
	// to the folder can forge such a file. Turn it on once you have checked its signer or checksum. See journal/unsafe-defaults.md.
	AllowUnproved bool `help:"Load a file that no present operator of this fleet has signed. First check its signer or checksum."`
}

// allowingUnproved returns the flag as the end of a command line, if it is needed.
func allowingUnproved(needed bool) string {
	if needed {
		return " --allow-unproved"
	}
	return ""
}

// refuseUnproved follows a plan that was confirmed without the flag. The command has it.
func refuseUnproved(command string) error {
	return fmt.Errorf(`this plan loads sessions that may be forged, as it says under "Unproved".
Nothing has been changed. Check who has signed them, or their checksum. If they are the ones that you saved:
  %s`, command)
}
