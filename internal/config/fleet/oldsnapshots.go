package fleet

import (
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// Until a fleet has witnesses, and until those have left the groups' hosts, the snapshots of those hosts are a whole fleet.
// If they are ever restored, no voter can tell. But the clients have not gone back, and so one invariant protects them:
//
//	A credential is either retired, or every users.json that has had it was guarded.
//
// A guarded users.json has retired credentials, so no earlier release reads it. If the witnesses are apart it also names their
// hosts, and a voter that has it takes no receipt from a witness elsewhere. A relayed read needs a leader that has the credential.
// [draft.guardUsers] keeps the invariant for every change, and `muster status` fails while a retired credential reaches a key.
//
// See journal/bugs/old-snapshots-serve-old-data.md.

// hostsApart returns the witnesses' own hosts, or none unless those have a majority of every witness.
func (c *Config) hostsApart() []string {
	if !c.HasWitnesses() {
		return nil
	}
	byHost := c.votersByHost()
	own := slices.DeleteFunc(slices.Clone(c.WitnessHosts), func(host string) bool { return hasDataVoter(byHost[host]) })
	for _, group := range c.WitnessGroups() {
		var members []roster.Process
		for slot := range c.row(group) {
			for _, addr := range c.Homes(Voter{group, slot}) {
				members = append(members, roster.Process{Slot: slot, Addr: addr})
			}
		}
		if hasMajorityOutside(own, members) {
			return nil
		}
	}
	return own
}

func hasMajorityOutside(hosts []string, members []roster.Process) bool {
	outside := map[int]bool{}
	for _, m := range members {
		if !slices.Contains(hosts, HostOf(m.Addr)) {
			outside[m.Slot] = true
		}
	}
	return len(outside) > Spare
}

func hasDataVoter(voters []Voter) bool {
	return slices.ContainsFunc(voters, func(v Voter) bool { return !witness.Is(v.Group) })
}

func (c *Config) partsWitnessesIn(next *Config) bool {
	return len(c.hostsApart()) == 0 && len(next.hostsApart()) > 0
}

// RetiresCredentialsIn reports whether a change to next leaves snapshots behind that only new credentials make harmless.
// None can where clients need no password, or where one machine has everything.
func (c *Config) RetiresCredentialsIn(next *Config) bool {
	return (!c.HasWitnesses() && next.HasWitnesses() || c.partsWitnessesIn(next)) &&
		len(next.votersByHost()) > 1 && next.NeedsPassword(HostOf(next.Addr(0, 0)))
}

// guardUsers brings the guard of the draft's users up to date, and retires the credentials of each parent that had less of one,
// and any password that comes from an edit.
func (d *draft) guardUsers() error {
	next, err := d.config()
	if err != nil {
		return err
	}
	list, listErr := users.Parse(d.files[usersPath])
	list.WitnessHosts = next.hostsApart()
	unedited, lessGuarded := slices.Clone(d.generated), 0
	for _, earlier := range append([]bundle.Files{d.before}, d.merged...) {
		was, err := parseConfig(d.folder.Dir, earlier[configFile])
		retires := err == nil && was.RetiresCredentialsIn(next) // a first bundle has nothing before it
		if !retires && len(list.Retired) == 0 {
			continue
		}
		had, hadErr := users.Parse(earlier[usersPath])
		if err := errors.Join(listErr, hadErr); err != nil {
			return fmt.Errorf("%s: %w", usersPath, err)
		}
		wasApart := was != nil && len(had.WitnessHosts) > 0
		if wasApart {
			if err := d.checkGuardHolds(earlier, was, next); err != nil {
				return err
			}
		}
		if retires || len(had.Retired) == 0 || len(list.WitnessHosts) > 0 && !wasApart {
			list.RetireAllOf(&had)
			lessGuarded++
		}
		unedited = append(unedited, had.Default...)
	}
	if lessGuarded > len(d.merged) { // every host has yet to take this change, and would refuse a successor in it
		list.RetireAllOf(&list)
	}
	if len(list.Retired) > 0 {
		passwords := list.Default
		list.Default = unedited
		list.SetDefault(passwords)
		d.files[usersPath] = list.Text()
	}
	return nil
}

// checkGuardHolds returns an error if the draft would let a witness on old snapshots pass the guard that a parent has.
// A fleet that shares again gives the guard up, but either with consent, or with a status that fails.
func (d *draft) checkGuardHolds(parent bundle.Files, was, next *Config) error {
	const risk = "restored hosts could then serve old data to the present credentials"
	if len(next.hostsApart()) == 0 && !next.AcceptsSharing && !next.SharesUnasked() {
		return errors.New("witness_hosts would no longer name the witnesses' hosts, and " + risk + ": list them, or to accept that, " + HowToAcceptSharing)
	}
	had, _ := parseMembers(parent[membersPath]) // a fleet with no bundle has none
	have, _ := d.members()
	for _, host := range next.WitnessHosts {
		if key := had[host].Key; key != nil && key.Equal(have[host].Key) && !slices.Contains(was.WitnessHosts, host) {
			return fmt.Errorf("%s may have snapshots from when it held a witness beside the groups, and %s: "+
				"first run `muster host remove %[1]s`, and then add it --for-witnesses", host, risk)
		}
	}
	return nil
}

// checkNotLeftBehind returns an error if a host that may have been restored from before a parting would learn a later credential.
func (c *Config) checkNotLeftBehind(files bundle.Files, next *Config, host string) error {
	own := c.Published()
	if own == nil {
		own, _ = Load(c.Dir) // a folder that has neither runs no voter
	}
	list, _ := users.Parse(files[usersPath]) // which has been checked
	if own == nil || !list.HasSuccessors() || !hasDataVoter(own.VotersOn(host)) || !own.partsWitnessesIn(next) {
		return nil
	}
	return fmt.Errorf("%s has files from before the witnesses left the groups' hosts, so it may be serving old data, and must not admit the new credentials. "+
		"First stop `muster up` on every such host. Then start each with --join, and the file that `muster host add NAME` writes", host)
}

var errLeftBehind = errors.New("most of that witness is not on witness_hosts, so its hosts may be serving old snapshots: " +
	"stop `muster up` on them, and run `muster apply`")

// witnessCheck returns a test that fails for a witness that a list's guard rules out.
// Until there is a credential to protect, the witness may still be on its way, and its groups need it.
func witnessCheck(list *users.List) func(members []roster.Process) error {
	hosts, applies := list.WitnessHosts, judgesWitnesses(list)
	return func(members []roster.Process) error {
		if applies && hasMajorityOutside(hosts, members) {
			return errLeftBehind
		}
		return nil
	}
}

func judgesWitnesses(list *users.List) bool {
	return len(list.WitnessHosts) > 0 && list.HasSuccessors()
}

// CheckWitness returns an error for a witness that must not vouch for what this voter's users read. It does no I/O.
func (cr *Credentials) CheckWitness(members []roster.Process) error {
	return (*cr.users.witnessCheck.Load())(members)
}
