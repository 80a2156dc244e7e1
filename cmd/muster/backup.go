package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/store/backup"
)

// stream, in place of a folder, means standard output or input.
const stream = "-"

// destinationFlags are embedded by the subcommands that write sessions to files.
type destinationFlags struct {
	To        string   `required:"" placeholder:"FOLDER" help:"Where to write it: a new or empty folder, or - for one stream on standard output."`
	Recipient []string `xor:"encryption" placeholder:"AGE-KEY" help:"Encrypt the sessions for this age public key. It may be repeated. Without one, they are not encrypted."`

	// Unencrypted saves keeping a key. It is off because whoever can read the backup then has every session. Turn it on
	// if its folder is encrypted and guarded as the voters' volumes are. See journal/unsafe-defaults.md.
	Unencrypted bool `xor:"encryption" help:"Accept that. A fleet that uses TLS needs this or a recipient."`
}

// checkEncryption spares only the unattended jobs of an older fleet. One that began to fail would leave its fleet with no backup.
func (c *destinationFlags) checkEncryption(f *fleet.Config) error {
	attended := term.IsTerminal(int(os.Stdin.Fd())) && onTerminal()
	mustChoose := f.EncryptBackups || attended && f.NeedsTLS(fleet.HostOf(f.Addr(0, 0)))
	if len(c.Recipient) > 0 || c.Unencrypted || !mustChoose {
		return nil
	}
	return errors.New("the backup would show every session to whoever can read it: give --recipient, or accept that with --unencrypted")
}

func (c *destinationFlags) options() (backups.BackupOptions, error) {
	options := backups.BackupOptions{Dir: c.To, Recipients: c.Recipient}
	if c.To != stream {
		return options, nil
	} else if term.IsTerminal(int(os.Stdout.Fd())) {
		return options, errors.New("a backup cannot go to a terminal: redirect the output, and give kubectl exec no -t")
	}
	options.Stream, os.Stdout = os.Stdout, os.Stderr // so that nothing which is printed can get into the stream
	return options, nil
}

type backupCmd struct {
	fleetFlag
	destinationFlags
	Keep    int           `nonzero:"" placeholder:"N" help:"Afterwards delete all but the newest N backups of this fleet in the folders beside that one."`
	MaxRate float64       `default:"200" placeholder:"MIB" help:"The most MiB a second to take from the fleet (default: ${default})."`
	Timeout time.Duration `default:"30s" help:"How long to wait for a group that does not answer (default: ${default})."`
}

func (c *backupCmd) Run(ctx context.Context) error {
	switch {
	case !(c.MaxRate > 0):
		return errors.New("--max-rate must be above zero")
	case c.Keep < 0 || c.Keep > 0 && c.To == stream:
		return errors.New("--keep needs a number above zero, and a folder for --to")
	}
	options, err := c.options()
	if err != nil {
		return err
	}
	options.BytesPerSecond, options.Patience = c.MaxRate*(1<<20), c.Timeout
	f, err := c.loadLocked(ctx, (*fleet.Config).LockForBackup, "backup")
	if err != nil {
		return err
	}
	if err := c.checkEncryption(f); err != nil {
		return err
	}
	if c.Keep > 0 {
		backup.DiscardAbandoned(c.To)
	}
	meter := newMeter()
	b, err := backups.Backup(ctx, admin.NewClient(f), options, meter)
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	backups.PrintBackup(printer(), b)
	fmt.Printf("Backed up in %.1f s.\n", meter.elapsed())
	if c.Keep == 0 {
		return nil
	}
	pruned, err := b.Prune(ctx, c.Keep)
	for _, dir := range pruned {
		fmt.Printf("Deleted the older backup in %s.\n", dir)
	}
	if err != nil {
		return fmt.Errorf("the backup was written, but not all of the older ones were deleted: %w", err)
	}
	return nil
}
