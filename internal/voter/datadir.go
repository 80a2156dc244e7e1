package voter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/replica"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
	"example.com/muster/internal/voter/evidence"
	"example.com/muster/internal/voter/timers"
)

// A dataDir is this process's access to its data directory. The process writes
// only in a subdirectory of its own. It reads all of them, and afresh each time,
// since another process may have written there and then died.
type dataDir struct {
	*env
	own      *storage.Writer // nil while the disk is failing
	manifest manifest        // the one in own; it has at least one seal
	// wasFull is set from when a write finds no room until this process is seated.
	wasFull bool
	// busy runs after a scan has failed because a live process keeps writing in the directory.
	busy timers.Timer
	// genuine adds to a set those of some marks that this group has signed.
	genuine func(marks.Set, ...marks.Mark) marks.Set
	// ofMember is set while a Raft node runs, whose roster is newer than any on disk.
	ofMember bool
}

// A manifest is what a process writes in each subdirectory that it makes, for
// whoever reads the directory next.
type manifest struct {
	// Term has been promised to a roll call, or salvaged. Other terms are in the log.
	Term uint64 `json:"term,omitzero"`
	// Seals are oldest first. After a reseal there are two, since the group may
	// or may not commit the new one.
	Seals []roster.Seal `json:"seals"`
	// Seated is set once the writer has been seated. Without it, storage that
	// lacks the current seal counts as empty and not as superseded.
	Seated bool `json:"seated,omitzero"`
	// SetAside means that the older subdirectories may hold writes that the group lacks. Whoever
	// is seated next keeps them for an operator, instead of deleting them.
	SetAside bool             `json:"set_aside,omitzero"`
	Ballot   *evidence.Ballot `json:"pledge,omitempty"`
	Shutdown *ShutdownNotice  `json:"farewell,omitempty"`
	Fork     *Fork            `json:"fork,omitempty"`
	Marks    marks.Set        `json:"marks,omitempty"`
}

// seal returns the hash of the seal that was written last.
func (m *manifest) seal() roster.SealHash { return m.Seals[len(m.Seals)-1].Hash() }

// contents is what a read of the directory found.
type contents struct {
	evidence.Summary
	log      *storage.LogInfo // the best one, if the logs were scanned and there is one
	setAside bool             // in any manifest
}

func (d *dataDir) seal() roster.SealHash { return d.manifest.seal() }

func (d *dataDir) newSeal() (seal roster.Seal) {
	d.fillRandom(seal[:])
	return seal
}

// begin moves this process into a new subdirectory with this manifest.
func (d *dataDir) begin(m manifest) error {
	d.close()
	var own *storage.Writer
	var err error
	d.outage.MakeSubdirectory(func() { own, err = d.cfg.Disk.Begin(encode(m)) })
	if err != nil {
		return err
	}
	d.own, d.manifest = own, m
	return nil
}

// beginAndScan scans second. The subdirectories that begin lists will be
// deleted one day, so no term in them may go unseen.
func (d *dataDir) beginAndScan(m manifest) (contents, error) {
	if err := d.begin(m); err != nil {
		return contents{}, err
	}
	return d.scanLogs()
}

// amend durably replaces the manifest with an edited one.
func (d *dataDir) amend(edit func(*manifest)) error {
	edit(&d.manifest)
	return d.own.ReplaceManifest(encode(d.manifest))
}

// setAsideIf makes sure that the older subdirectories will be kept, if there is a reason.
func (d *dataDir) setAsideIf(reason bool) error {
	if !reason || d.manifest.SetAside {
		return nil
	}
	return d.amend(func(m *manifest) { m.SetAside = true })
}

// reseal adds a new seal, and keeps the last one.
func (d *dataDir) reseal() error {
	return d.amend(func(m *manifest) { m.Seals = []roster.Seal{m.Seals[len(m.Seals)-1], d.newSeal()} })
}

func (d *dataDir) close() {
	if d.own != nil {
		d.own.Close()
		d.own = nil
	}
}

// discard deletes a subdirectory whose seal nobody has been told of.
func (d *dataDir) discard() {
	if d.own != nil {
		d.own.Discard()
		d.own = nil
	}
}

// failed records an error that has cost this process its subdirectory.
func (d *dataDir) failed(err error) { d.wasFull = d.wasFull || storage.IsFull(err) }

// roomForManifests is enough for the subdirectories of a claim, a promise and a join.
const roomForManifests = 64 << 10

// checkRoom writes and deletes a padded manifest. A process with room to claim and
// none to promise would spoil every roll call, and never say that it needs space.
func (d *dataDir) checkRoom() (err error) {
	d.clock.Block(func() {
		var trial *storage.Writer
		if trial, err = d.cfg.Disk.Begin(append(encode(manifest{}), bytes.Repeat([]byte{' '}, roomForManifests)...)); err == nil {
			trial.Discard()
		}
	})
	return err
}

// readManifests summarizes the directory without its logs.
func (d *dataDir) readManifests() (contents, error) { return d.summarize(d.cfg.Disk.ReadManifests()) }

// scanLogs summarizes the manifests and the logs.
func (d *dataDir) scanLogs() (c contents, err error) {
	d.clock.Disk.Scan = d.clock.Block(func() { c, err = d.summarize(d.cfg.Disk.ScanLogs()) })
	if errors.Is(err, storage.ErrChanging) {
		d.busy = d.clock.RestAfterScan()
	}
	if err == nil && c.Seated && c.log == nil && c.Damage == "" {
		c.Damage = "a voter has sat on this storage, but it has no log"
	}
	return c, err
}

// checkAndScan is scanLogs for a process that is about to offer its storage as
// evidence. It fails if the storage has been swapped, so that the process salvages its memory.
func (d *dataDir) checkAndScan() (contents, error) {
	if err := d.own.Check(); err != nil {
		return contents{}, err
	}
	return d.scanLogs()
}

// load reads the best log that a scan has found.
func (d *dataDir) load(c *contents) (r *replica.Replica, err error) {
	d.clock.Block(func() { r, err = replica.Load(d.cfg.Disk, c.log) })
	return r, err
}

var errSealGone = errors.New("the seal that this process wrote is no longer in its data directory")

func (d *dataDir) summarize(found storage.Contents, err error) (contents, error) {
	if err != nil {
		return contents{}, err
	}
	c := contents{Summary: evidence.Summary{Term: found.Term, Foreign: len(found.Foreign) > 0}}
	for _, raw := range found.Manifests {
		var m manifest
		if err := json.Unmarshal(raw, &m); err != nil {
			found.Damage = append(found.Damage, fmt.Sprintf("unreadable manifest: %v", err))
		}
		c.add(&m)
		c.Marks = d.genuine(c.Marks, m.Marks...)
	}
	if !c.Holds(d.seal()) {
		return contents{}, errSealGone
	}
	if found.Log != nil {
		if r, err := replica.RosterAtEnd(found.Log); err != nil {
			found.Damage = append(found.Damage, err.Error())
		} else if err := d.checkLevel(r); err != nil {
			return contents{}, err // it is not damage, which would be rebuilt
		} else {
			c.Last, c.Roster, c.log = found.Log.Last, r, found.Log
			if !d.ofMember {
				d.known.Adopt(r)
			}
		}
	}
	if len(found.Damage) > 0 {
		c.Damage = found.Damage[0]
	}
	return c, nil
}

func (c *contents) add(m *manifest) {
	c.Term, c.Seated, c.setAside = max(c.Term, m.Term), c.Seated || m.Seated, c.setAside || m.SetAside
	for _, seal := range m.Seals {
		c.Seals = append(c.Seals, seal.Hash())
	}
	if m.Ballot != nil {
		c.Ballots = append(c.Ballots, *m.Ballot)
	}
	if m.Shutdown != nil {
		c.Shutdowns = append(c.Shutdowns, *m.Shutdown)
	}
	if m.Fork != nil {
		c.Forks = append(c.Forks, *m.Fork)
	}
}
