package datadir

import (
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/storage"
)

// A process scans its directory at every step towards a seat, but reads a large log only once for each boot key.
// Its first scan builds the replica as it goes, and the later ones pass over the files that have not changed.

// ForgetReading makes the next scan read everything again, and load nothing.
func (d *Dir) ForgetReading() {
	d.Unload()
	d.cache = &storage.ScanCache{Above: d.Limits.Large}
}

// LoadAsItScans has the next scan of a large log do most of the work of Load.
func (d *Dir) LoadAsItScans() {
	d.cache.NewSink = func(log *storage.LogInfo) storage.Sink { return replica.NewLoader(log, d.Limits.Retained) }
}

// Unload frees the memory of whatever was loaded ahead.
func (d *Dir) Unload() {
	d.held = nil
	if d.cache != nil {
		d.cache.DropSink()
	}
}

// Hold offers Load the replica of a member that has stopped, and whose log is in Own. Its Tail must be the rest of that member's log.
func (d *Dir) Hold(r *replica.Replica) { d.held, d.heldBy = r, d.Own }

// Load returns the replica of the best log that a scan has found.
func (d *Dir) Load(c *Contents) (r *replica.Replica, err error) {
	defer d.Unload()
	if d.held != nil && d.heldBy.Wrote(c.Log) && d.held.Last() == c.Log.Last {
		d.held.SetSource(c.Log)
		return d.held, nil
	}
	d.held = nil
	d.Timer.Block(func() { r, err = replica.Load(d.Disk, c.Log, d.Limits.Retained) })
	return r, err
}

// LoadBase is Load for a process that is about to be sent a snapshot. It returns nil unless that is likely to save much.
func (d *Dir) LoadBase(c *Contents) *replica.Replica {
	if c.Log == nil || c.Damage != "" || d.WasFull || c.Log.Bytes <= d.Limits.Large || c.Roster.Level < replica.KeepLevel {
		d.Unload()
		return nil
	}
	r, err := d.Load(c)
	if err != nil || r.Sessions.Bytes() <= d.Limits.Large {
		return nil
	}
	return r
}
