package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/witness"
)

func initialise(t *testing.T, flags string) (*fleet.Config, error) {
	var c initCmd
	if _, err := kong.Must(&c).Parse(append(strings.Fields(flags), "--dir", t.TempDir())); err != nil {
		return nil, err
	}
	if err := c.Run(); err != nil {
		return nil, err
	}
	return fleet.Load(c.Dir)
}

func TestInitPutsWitnessesOnTheGroupsHostsOnlyIfToldTo(t *testing.T) {
	const five = "--groups 2 --hosts a,b,c,d,e"
	for flags, want := range map[string]string{
		five:                                "saved writes can be lost",
		five + " --witness-hosts v,w,x,y,z": "shares: false, accepts: false",
		five + " --witnesses-share-hosts":   "shares: true, accepts: true",
		five + " --witness-hosts v,w,x,y,z --witnesses-share-hosts": "can't be used together",
		"--groups 2":                                           "shares: true, accepts: false",
		"--groups 2 --hosts a --allow-crowding":                "shares: true, accepts: false",
		"--groups 2 --kubernetes core --witnesses-share-hosts": "accepts: true",
	} {
		f, err := initialise(t, flags)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("shares: %v, accepts: %v", f.WitnessesShareHosts(), f.AcceptsSharing)
		}
		if !strings.Contains(got, want) {
			t.Errorf("muster init %s: got %q, want %q", flags, got, want)
		}
	}
}

func TestManifestsTakeTheFlagsThatInitPrints(t *testing.T) {
	f, err := initialise(t, "--groups 1 --kubernetes core")
	if err != nil {
		t.Fatal(err)
	}
	// The bad size is found after sharing has been checked, and keeps the manifests out of the test's output.
	c := manifestsCmd{Image: "muster", WitnessNodes: "muster=witness", WitnessStorageClass: "plain", Memory: "1Mi"}
	if err := c.Run(f); err == nil || strings.Contains(err.Error(), "--witness-nodes") {
		t.Errorf("got %v", err)
	}
}

func TestInitSizesAFleetForItsLoad(t *testing.T) {
	const load = "--sessions 1000000 --session-bytes 4096 --writes 5000 --reads 0"
	const carrier = "--sessions 9000000 --session-bytes 1100 --labels 3 --writes 250000 --reads 600000"
	for flags, want := range map[string]string{
		carrier:                             "8 groups of 4106 MiB on 0 GiB, 4 witnesses",
		load + " --reads 500000":            "5 groups",
		load + " --writes 70000":            "9 groups",
		load:                                "2 groups of 3109 MiB on 0 GiB",
		load + " --kubernetes core":         "2 groups of 3109 MiB on 14 GiB",
		load + " --groups 1":                "1 groups of 6217 MiB",
		load + " --labels 13":               "4 groups",
		"--groups 1 --kubernetes core":      "1 groups of 2048 MiB on 9 GiB",
		"":                                  "pass --groups, or else --sessions",
		load + " --groups 8 --writes 40000": ", 4 witnesses",
		"--groups 5 --witness-pairs 2 --kubernetes core": ", 4 witnesses",
		"--groups 5 --witness-pairs 3":                   "must be from 1 to 2",
		"--sessions 5":                                   "must be used together",
		"--groups 1 --labels 3":                          "--labels needs --sessions",
		load + " --max-store-mib 64":                     "can't be used together",
		load + " --reads=-1":                             "the rate of reads is -1",
		load + " --sessions 99000000 --groups 1":         "too few to hold those sessions",
		load + " --sessions 99000000000":                 "it must be from 1 to 16384",
	} {
		f, err := initialise(t, flags)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("%d groups of %d MiB on %d GiB, %d witnesses", f.Groups, f.MaxStoreMiB, f.VolumeGiB, len(f.WitnessVoters))
		}
		if !strings.Contains(got, want) {
			t.Errorf("muster init %s: got %q, want %q", flags, got, want)
		}
	}
}

func TestInitPutsAMajorityInOneOfSeveralZonesOnlyIfToldTo(t *testing.T) {
	const two, three = "--hosts a@x,b@x,c@x,d@y,e@y", "--hosts a@x,b@x,c@y,d@y,e@z"
	const loses, lacks = "could lose saved writes", "each witness has 3 voters in y, which has hosts for 2"
	for flags, refusal := range map[string]string{
		two + " --second-site async --witnesses-share-hosts":             loses,
		two + " --second-site async --witness-hosts p@x,q@x,r@y,s@y,t@z": loses,
		two + " --witnesses-share-hosts":                                 lacks,
		two + " --witness-hosts p@x,q@x,r@x,s@y,t@y":                     lacks,
		three + " --witness-hosts p@x,q@x,r@x,s@y,t@y":                   loses,
		three + " --witness-hosts p@x,q@x,r@x,s@x,t@x":                   loses,
		three + " --witness-hosts p@x,q@x,r@y,s@y,t@z":                   "",
		two + " --witness-hosts p@x,q@x,r@y,s@y,t@z":                     "",
		two + " --witness-hosts p@x,q@x,r@y,s@y,t@y":                     "",
		two + " --witnesses-share-hosts --allow-crowding":                "",
		"--hosts a@x,b@x,c@x,d@x,e@x --witnesses-share-hosts":            "",
	} {
		f, err := initialise(t, "--groups 1 "+flags)
		if (refusal != "") != (err != nil) || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("muster init %s: got %v", flags, err)
		} else if err == nil && (f.FarSite(0) != nil) != strings.HasPrefix(flags, two) {
			t.Errorf("muster init %s: only a fleet in two zones should wait for the second", flags)
		}
	}
}

func TestManifestsScheduleNoUnencryptedBackupUnlessToldTo(t *testing.T) {
	f, err := initialise(t, "--groups 1 --kubernetes core --witnesses-share-hosts")
	if err != nil {
		t.Fatal(err)
	}
	for _, told := range []bool{false, true} {
		c := manifestsCmd{Image: "muster", Memory: "1Mi", BackupSchedule: "@daily", BackupClaim: "backups", BackupUnencrypted: told}
		if err := c.Run(f); strings.Contains(fmt.Sprint(err), "--backup-recipient") == told {
			t.Errorf("with --backup-unencrypted=%v: got %v", told, err)
		}
	}
}

const onFiveHosts = "--groups 1 --hosts 127.0.0.11,127.0.0.12,127.0.0.13,127.0.0.14,127.0.0.15 --witnesses-share-hosts"

func TestAnInterruptedChangeThatHasMissedHostsFails(t *testing.T) {
	f, err := initialise(t, onFiveHosts)
	if err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := spread(ctx, f); !strings.Contains(fmt.Sprint(err), "interrupted") {
		t.Errorf("got %v", err)
	}
}

func TestAnOperatorMustChooseToLeaveAProtectedFleetsBackupUnencrypted(t *testing.T) {
	for flags, protected := range map[string]bool{"--groups 1": false, "--groups 1 --kubernetes core --witnesses-share-hosts": true} {
		f, err := initialise(t, flags)
		if err != nil {
			t.Fatal(err)
		}
		if err := new(destinationFlags).checkEncryption(f); (err != nil) != protected {
			t.Errorf("%s: got %v", flags, err)
		}
		for _, c := range []destinationFlags{{Unencrypted: true}, {Recipient: []string{"age1"}}} {
			if err := c.checkEncryption(f); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestInitGivesWitnessesSixSlotsWhereTheirHostsHaveRoom(t *testing.T) {
	const three, two = "--hosts a@x,b@x,c@y,d@y,e@z", "--hosts a@x,b@x,c@x,d@y,e@y"
	for flags, want := range map[string]string{
		"":                                    "5 slots",
		"--witness-slots 6":                   "6 slots",
		"--witness-slots 3":                   "must be one of",
		"--kubernetes core":                   "6 slots",
		"--kubernetes core --witness-slots 5": "5 slots",
		"--kubernetes core --witnesses-share-hosts":                     "5 slots",
		"--hosts a,b,c,d,e --witness-hosts p,q,r,s,t,u":                 "6 slots",
		"--hosts a,b,c,d,e --witness-hosts p,q,r,s,t --witness-slots 6": "needs six hosts",
		"--hosts a,b,c,d,e,f --witnesses-share-hosts --witness-slots 6": "6 slots",
		three + " --witness-hosts p@x,q@x,r@y,s@y,t@z,u@z":              "6 slots, map[x:2 y:2 z:2]",
		three + " --witness-hosts p@x,q@x,r@x,s@y,t@y,u@z":              "5 slots",
		two + " --witness-hosts p@x,q@x,r@y,s@y,t@y,u@y":                "6 slots, map[x:2 y:4]",
		two + " --witness-hosts p@x,q@x,r@x,s@y,t@y,u@y":                "5 slots, map[x:2 y:3]",
	} {
		f, err := initialise(t, "--groups 2 "+flags)
		got := fmt.Sprint(err)
		if err == nil {
			zones := map[string]int{}
			for _, addr := range f.WitnessVoters[1] {
				zones[f.HostAt(addr).Zone]++
			}
			got = fmt.Sprintf("%d slots, %v", len(f.WitnessVoters[1]), zones)
		}
		if !strings.Contains(got, want) {
			t.Errorf("muster init %s: got %q, want %q", flags, got, want)
		}
	}
}

func TestWitnessesOnKubernetesAreWidenedOnlyWithThePodsCode(t *testing.T) {
	f, err := initialise(t, "--groups 2 --kubernetes core --pod-zones x,y --witness-slots 5")
	require.NoError(t, err)
	c := widenCmd{fleetFlag: fleetFlag{Dir: f.Dir}}
	require.NoError(t, rig.Says(fmt.Sprint(c.widenPods(t.Context(), f)), "exec operator-0 -- muster widen"))
	c.Confirm = widening(f).code(time.Now())
	require.NoError(t, c.widenPods(t.Context(), f))
	wide, err := fleet.Load(f.Dir)
	require.NoError(t, err)
	for w, row := range wide.WitnessVoters {
		sixth := fleet.Voter{Group: witness.Group(w), Slot: 5}
		_, err := wide.Credentials(sixth.Group, sixth.Slot)
		if err != nil || !slices.Equal(row[:5], f.WitnessVoters[w]) || wide.PinnedZone(sixth) != "y" {
			t.Errorf("witness %d is at %v, with its sixth slot in %q: %v", w, row, wide.PinnedZone(sixth), err)
		}
	}
}
