package main

import (
	"context"
	"fmt"

	"example.com/muster/internal/operate/backup"
	"example.com/muster/internal/store/keyspace"
)

// backupFlags are embedded by the subcommands that read a backup.
type backupFlags struct {
	From     string `required:"" placeholder:"FOLDER" help:"The backup's folder."`
	Identity string `placeholder:"FILE" help:"The age identity file, if the backup is encrypted."`
}

func (f backupFlags) open() (*backup.Backup, error) {
	b, err := backup.Open(f.From)
	if err == nil && f.Identity != "" {
		err = b.UseIdentity(f.Identity)
	}
	return b, err
}

type verifyCmd struct {
	backupFlags
}

func (c *verifyCmd) Run(ctx context.Context) error {
	b, err := c.open()
	if err != nil {
		return err
	}
	if !b.Readable() {
		if err := b.CheckSums(ctx); err != nil {
			return err
		}
		printer().Backup(b)
		fmt.Println("  Every checksum is sound. To check that it can be decrypted, give --identity.")
		return nil
	}
	meter := newMeter()
	sessions, _, _ := b.Totals()
	meter.Begin("verifying", sessions, "session")
	split, err := b.Split(ctx, keyspace.Even(1), meter.Advance)
	if err == nil {
		printer().Split(split)
	}
	return err
}
