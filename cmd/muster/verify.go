package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/term"

	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/keyspace"
)

// backupFlags are embedded by the subcommands that read a backup.
type backupFlags struct {
	From     string `required:"" placeholder:"PATH" help:"The backup's folder or file, or - for standard input. A pipe is kept in TMPDIR or /var/tmp meanwhile."`
	Identity string `placeholder:"FILE" help:"The age identity file, if the backup is encrypted."`
}

func (f backupFlags) open(ctx context.Context) (*backup.Backup, error) {
	return backup.Only(f.openAll(ctx))
}

// openAll returns several only if they follow each other on standard input.
func (f backupFlags) openAll(ctx context.Context) (all []*backup.Backup, err error) {
	if f.From == stream {
		all, err = openStandardInput(ctx)
	} else {
		all = make([]*backup.Backup, 1)
		all[0], err = backup.Open(f.From)
	}
	for i := 0; err == nil && f.Identity != "" && i < len(all); i++ {
		err = all[i].UseIdentity(f.Identity)
	}
	return all, err
}

// openStandardInput uses /var/tmp, because /tmp is often in memory.
func openStandardInput(ctx context.Context) ([]*backup.Backup, error) {
	if term.IsTerminal(int(os.Stdin.Fd())) {
		return nil, errors.New("the path - reads a backup from standard input: redirect that, and give kubectl exec -i and no -t")
	}
	var all []*backup.Backup
	opened := make(chan error, 1)
	go func() { // a read of a pipe cannot be interrupted
		var err error
		all, err = backup.OpenStreams(os.Stdin, cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"))
		opened <- err
	}()
	select {
	case err := <-opened:
		return all, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type verifyCmd struct {
	backupFlags
}

func (c *verifyCmd) Run(ctx context.Context) error {
	b, err := c.open(ctx)
	if err != nil {
		return err
	}
	if !b.Readable() {
		if err := b.CheckSums(ctx); err != nil {
			return err
		}
		backups.PrintBackup(printer(), b)
		fmt.Println("  Every checksum is sound. To check that it can be decrypted, give --identity.")
		return nil
	}
	if b.IsSalvage() {
		if _, err := b.Tally(ctx); err != nil {
			return err
		}
		backups.PrintSalvage(printer(), b)
		fmt.Println("  Every checksum and every session is sound.")
		return nil
	}
	meter := newMeter()
	sessions, _, _ := b.Totals()
	meter.Begin("verifying", sessions, "session")
	split, err := b.Split(ctx, keyspace.Even(1), meter.Advance)
	if err == nil {
		backups.PrintSplit(printer(), split)
	}
	return err
}
