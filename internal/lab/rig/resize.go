package rig

import (
	"context"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Enlarge writes the files for a fleet of more groups, and starts their voters, which it
// returns by group. `muster resize` then has only to form them and move hash slots.
// That command cannot choose the addresses, since it knows nothing of other rigs' ports.
func (f *Fleet) Enlarge(groups int) (added [][]*Process) {
	f.t.Helper()
	old := f.Config
	voters := slices.Concat(old.Voters, f.layOut(len(old.Voters), max(groups, len(old.Voters))))[:groups]
	if f.Pods {
		f.WriteFilesToGrow(groups)
	} else {
		next, err := old.Resized(voters, nil)
		f.must(err)
		f.must(old.Become(next))
	}
	f.Reload()
	for _, group := range f.Config.WitnessGroups()[len(old.WitnessVoters):] {
		for _, v := range f.Config.VotersIn(group) {
			f.homes[v] = f.homes[fleet.Voter{Group: witness.Group(0), Slot: v.Slot}]
		}
		f.Witnesses = append(f.Witnesses, f.StartGroup(group))
	}
	for group := old.Groups; group < groups; group++ {
		added = append(added, f.StartGroup(group))
	}
	return added
}

// WriteFilesToGrow runs a grow of pods until it needs the folder outside the cluster, and then the command that it asks for.
func (f *Fleet) WriteFilesToGrow(groups int) {
	f.t.Helper()
	asked, _ := f.Run("resize", "--groups", strconv.Itoa(groups))
	f.must(Says(asked, "--files-only"))
	f.MustRun("resize", strings.Fields(filesOnlyStep.FindString(asked))...)
}

var filesOnlyStep = regexp.MustCompile(`--groups \d+ --files-only( --confirm \w+)?`)

// Reload reads fleet.toml again. For pods it applies the manifests, and
// updates the files of those that are running, as a kubelet would.
func (f *Fleet) Reload() {
	f.t.Helper()
	config, err := fleet.Load(f.Config.Dir)
	f.must(err)
	f.Config, f.Groups = config, config.Groups
	if !f.Pods {
		return
	}
	f.Apply()
	for _, p := range f.processes {
		if p.Running() && p.Group < f.Groups {
			_, _, err := f.manifests.prepare(p.Place, filepath.Join(f.Root, "pods", p.Name), f.SharedNodes)
			f.must(err)
		}
	}
}

// Owners returns the map of hash slots that the witnesses' records show.
func (f *Fleet) Owners() keyspace.Map {
	f.t.Helper()
	client := admin.NewClient(f.Config)
	defer client.Close()
	var census *owners.Census
	f.Await("each hash slot has one owner", func() error {
		census = client.Census(context.Background())
		return census.Check()
	})
	return census.Map
}
