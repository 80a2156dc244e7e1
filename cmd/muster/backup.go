package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/fleet"
)

type backupCmd struct {
	fleetFlag
	To        string        `required:"" placeholder:"FOLDER" help:"Where to write the backup: a new or empty folder."`
	Recipient []string      `placeholder:"AGE-KEY" help:"Encrypt the sessions for this age public key. It may be repeated. Without one, the backup is not encrypted."`
	MaxRate   float64       `default:"200" placeholder:"MIB" help:"The most MiB a second to take from the fleet (default: ${default})."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for a group that does not answer (default: ${default})."`
}

func (c *backupCmd) Run(ctx context.Context) error {
	if !(c.MaxRate > 0) {
		return errors.New("--max-rate must be above zero")
	}
	f, unlock, err := c.loadLocked(ctx, (*fleet.Config).LockForBackup, "backup")
	if err != nil {
		return err
	}
	defer unlock()
	meter := newMeter()
	options := admin.BackupOptions{Dir: c.To, Recipients: c.Recipient, BytesPerSecond: c.MaxRate * (1 << 20), Patience: c.Timeout}
	b, err := admin.NewClient(f).Backup(ctx, options, meter)
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	printer().Backup(b)
	fmt.Printf("Backed up in %.1f s.\n", meter.elapsed())
	return nil
}
