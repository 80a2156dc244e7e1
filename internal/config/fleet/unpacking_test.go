package fleet

import (
	"maps"
	"os"
	"testing"

	"example.com/muster/internal/config/bundle"
)

// interrupt makes a change to two groups stop after it has replaced the bundle, and before it has replaced fleet.toml.
// A directory in the place of one of its files stands in for a kill.
func interrupt(t *testing.T, c *Config, change func() error) {
	t.Helper()
	obstacle := c.path(certificatePath(Voter{1, 0}))
	ok(t, os.MkdirAll(obstacle, 0o700))
	if err := change(); err == nil || c.Published().Groups != 2 || must(Load(c.Dir)).Groups != 1 {
		t.Fatalf("the change has not stopped halfway: %v", err)
	}
	ok(t, os.Remove(obstacle))
}

func interruptedGrow(t *testing.T) *Config {
	c := onHosts(t)
	interrupt(t, c, func() error { return c.Become(must(c.Resized(c.Extend(2, c.Hosts()), nil))) })
	return c
}

func wantUnpacked(t *testing.T, c *Config) {
	t.Helper()
	ok(t, c.CheckUnedited())
	before := contentsOf(c)
	if kept := must(c.Unpack(t.Context())); len(kept) > 0 || before[unpackingFile] != "" || !maps.Equal(before, contentsOf(c)) {
		t.Errorf("the files were not the bundle's, and unpacking it kept %v", kept)
	}
}

func TestAChangeThatStoppedAfterItsBundleIsFinishedByTheNextCommand(t *testing.T) {
	c := interruptedGrow(t)
	ok(t, c.FinishUnpacking(t.Context()))
	wantUnpacked(t, c)

	c = interruptedGrow(t)
	ok(t, addUser(t, c, "smf", "write"))
	wantUnpacked(t, c)
}

func TestAFileThatAnInterruptedCatchUpLeftIsNotTakenForAnEdit(t *testing.T) {
	c := onHosts(t)
	ahead := copyOf(t, c)
	resized(t, ahead, 2)
	interrupt(t, c, func() error {
		_, err := c.Take(t.Context(), ahead.WholeBundle(), "")
		return err
	})
	ok(t, apply(t, c, ApplyOptions{}))
	wantUnpacked(t, c)
	offer(t, c, ahead, bundle.Same)
}

func TestFinishingAChangeOverwritesNoLaterEditAndUsesNoOtherBundlesFiles(t *testing.T) {
	c := interruptedGrow(t)
	edited := contentsOf(c)[configFile] + "# a later edit\n"
	ok(t, os.WriteFile(c.path(configFile), []byte(edited), public), c.FinishUnpacking(t.Context()))
	if contentsOf(c)[configFile] != edited {
		t.Error("the edit is gone")
	}

	// This is what a command leaves if it dies before it has replaced the bundle.
	record := contentsOf(interruptedGrow(t))[unpackingFile]
	c = onHosts(t)
	before := contentsOf(c)
	ok(t, os.WriteFile(c.path(unpackingFile), []byte(record), secret), c.FinishUnpacking(t.Context()))
	if !maps.Equal(before, contentsOf(c)) {
		t.Error("the folder has changed")
	}
}
