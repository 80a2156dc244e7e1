package datadir

import (
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/storage"
)

// Every start and every promise leaves a manifest until a voter is seated, and a scan finds them in no useful order.
func TestThousandsOfStartsDoNotMakeAVotersOwnStorageSuperseded(t *testing.T) {
	d := Dir{Genuine: func(s marks.Set, _ ...marks.Mark) marks.Set { return s }}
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
func TestOpenBugThousandsOfStartsHideTheSealOfAnInterruptedLearner(t *testing.T) {
	learner := Manifest{Seals: []roster.Seal{{2}}}
	after := func(starts int) evidence.Condition {
		d := Dir{Genuine: func(s marks.Set, _ ...marks.Mark) marks.Set { return s }}
		found := storage.Contents{Manifests: [][]byte{binfmt.JSON(Manifest{Seals: []roster.Seal{{3}}, Seated: true})}}
		for i := range starts {
			d.Manifest = Manifest{Seals: []roster.Seal{{1, byte(i), byte(i >> 8)}}}
			found.Manifests = append(found.Manifests, binfmt.JSON(d.Manifest))
		}
		found.Manifests = append(found.Manifests, binfmt.JSON(learner))
		c, err := d.summarize(found, nil)
		succeed(t, err)
		return c.Condition(learner.Seal(), false)
	}
	if got := after(8000); got != evidence.Current {
		t.Fatalf("[refused] after 8,000 starts the storage is %s", got)
	}
	openbug.Shows(t, after(9000) == evidence.Superseded, "after 9,000 starts a voter's own storage seems superseded")
}
