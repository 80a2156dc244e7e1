package datadir

import (
	"time"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/storage"
)

// A process scans its directory at every step towards a seat, but reads a large log only once until it has a leader or a new boot key.
// Its first scan builds the replica as it goes, and the later ones pass over the files that have not changed.

// ForgetReading makes the next scan read everything again, and load nothing.
func (d *Dir) ForgetReading() {
	d.StopLoading()
	d.cache, d.longestScan, d.Timer.Disk.Reading = &storage.ScanCache{Above: d.Limits.Large}, 0, 0
}

// StopLoading is for a process that has its replica. Its scans still pass over what they have read.
func (d *Dir) StopLoading() {
	d.Unload()
	d.loadsAhead, d.Timer.Disk.Load = false, 0
}

// LoadAsItScans has the next scan of a large log do the work of Load.
func (d *Dir) LoadAsItScans() {
	d.cache.NewSink = func(log *storage.LogInfo) storage.Sink { return replica.NewLoader(d.Disk, log, d.Limits.Retained) }
	d.loadsAhead = true
}

// estimateLoad has the others wait for a Load that the scans have not prepared. A member has its replica, and needs none.
func (d *Dir) estimateLoad(log *storage.LogInfo, scan time.Duration) {
	d.longestScan, d.Timer.Disk.Load = max(d.longestScan, scan), 0
	if log == nil || log.Bytes <= d.Limits.Large {
		return
	}
	d.Timer.Disk.Reading = d.longestScan
	if d.loadsAhead && !log.IsLoaded() {
		d.Timer.Disk.Load = d.longestScan
	}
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
	return d.read(c.Log)
}

// LoadCopy is Load for a caller that only looks. It leaves whatever was loaded ahead for the founding that may follow.
func (d *Dir) LoadCopy(c *Contents) (*replica.Replica, error) { return d.read(c.Log.WithoutSink()) }

func (d *Dir) read(log *storage.LogInfo) (r *replica.Replica, err error) {
	d.Timer.Block(func() { r, err = replica.Load(d.Disk, log, d.Limits.Retained) })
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
