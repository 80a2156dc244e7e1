package datadir

import (
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/storage"
)

// Every start and every promise leaves a manifest until a voter is seated, and a scan finds them in no useful order.
func TestThousandsOfStartsDoNotMakeAVotersOwnStorageSuperseded(t *testing.T) {
	d := Dir{}
	var found storage.Contents
	for i := range 9000 {
		d.Manifest = Manifest{Seals: []roster.Seal{{1, byte(i), byte(i >> 8)}}, Term: uint64(i % 2 * i), Shutdown: &evidence.ShutdownNotice{}}
		found.Manifests = append(found.Manifests, binfmt.JSON(d.Manifest))
	}
	promised := Manifest{Seals: []roster.Seal{{2}}, Term: 10000}
	seated := Manifest{Seals: []roster.Seal{{3}}, Seated: true, Shutdown: &evidence.ShutdownNotice{Boot: roster.BootKey{3}}}
	found.Manifests = append(found.Manifests, binfmt.JSON(promised), binfmt.JSON(seated))

	c, err := d.summarize(found, nil)
	if err != nil || c.Check() != nil {
		t.Fatal(err, c.Check())
	}
	for name, m := range map[string]Manifest{"the last voter's": seated, "the last promiser's": promised} {
		if got := c.Condition(m.Seal(), false); got != evidence.Current {
			t.Errorf("[refused] if %s seal is the committed one, the storage is %s", name, got)
		}
	}
	if c.Shutdowns[0].Boot != seated.Shutdown.Boot {
		t.Error("the last voter's shutdown notice is not reported first")
	}
}

// The group has seated a learner, which was killed before it recorded that. A scan finds its manifest last.
func TestThousandsOfStartsDoNotHideTheSealOfAnInterruptedLearner(t *testing.T) {
	learner := Manifest{Seals: []roster.Seal{{2}}}
	r := foundedBy(true)
	r.Roster.Seats[0].Issued++
	r.Roster.Seats[0].Learner = roster.Occupant{Generation: r.Roster.Seats[0].Issued, Seal: learner.Seal()}
	disk := memfs.New()
	leaveLog(t, disk, learner, r)
	d := processOn(disk)
	found, err := d.Disk.Rescan(nil)
	succeed(t, err)

	earlier := [][]byte{binfmt.JSON(Manifest{Seals: []roster.Seal{{3}}, Seated: true})}
	for i := range 9000 {
		d.Manifest = Manifest{Seals: []roster.Seal{{1, byte(i), byte(i >> 8)}}}
		earlier = append(earlier, binfmt.JSON(d.Manifest))
	}
	found.Manifests = append(earlier, found.Manifests...)
	// A claimant scans the logs once, and then makes its claims from the manifests alone.
	for _, read := range []storage.Contents{found, {Manifests: found.Manifests}} {
		c, err := d.summarize(read, nil)
		succeed(t, err)
		if got := c.Condition(learner.Seal(), false); got != evidence.Current {
			t.Errorf("[refused] after 9,000 starts the storage is %s", got)
		}
	}
}
