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
// If they are ever restored, no voter can tell. But the clients have not gone back, so old hosts must not know their credentials:
//
//   - The change that ends such a time lists the credentials that it had, and `muster status` fails until all have been replaced.
//   - A restored host must not learn the new ones from a bundle. An earlier release cannot read that list, and this one refuses.
//   - A host that has them, and joins restored ones, takes no receipt from their witnesses, and relays no read to their leader.
//
// See journal/bugs/old-snapshots-serve-old-data.md.

// hostsHoldAWitness reports whether the groups' hosts have a majority of some witness.
func (c *Config) hostsHoldAWitness() bool {
	held := map[int]map[int]bool{} // by witness and slot
	for _, voters := range c.votersByHost() {
		if !hasDataVoter(voters) {
			continue
		}
		for _, v := range voters {
			if witness.Is(v.Group) {
				if held[v.Group] == nil {
					held[v.Group] = map[int]bool{}
				}
				held[v.Group][v.Slot] = true
			}
			if len(held[v.Group]) >= roster.Quorum {
				return true
			}
		}
	}
	return false
}

func hasDataVoter(voters []Voter) bool {
	return slices.ContainsFunc(voters, func(v Voter) bool { return !witness.Is(v.Group) })
}

func (c *Config) partsWitnessesIn(next *Config) bool {
	return len(next.WitnessHosts) > 0 && c.hostsHoldAWitness() && !next.hostsHoldAWitness()
}

// RetiresCredentialsIn reports whether a change to next leaves snapshots behind that only new credentials make harmless.
// None can where clients need no password, or where one machine has everything.
func (c *Config) RetiresCredentialsIn(next *Config) bool {
	return (!c.HasWitnesses() && next.HasWitnesses() || c.partsWitnessesIn(next)) &&
		len(next.votersByHost()) > 1 && next.NeedsPassword(HostOf(next.Addr(0, 0)))
}

// listRetired adds to the users' list the credentials that the draft's change retires.
func (d *draft) listRetired() error {
	next, err := d.config()
	if err != nil {
		return err
	}
	for _, earlier := range append([]bundle.Files{d.before}, d.merged...) {
		was, err := parseConfig(d.folder.Dir, earlier[configFile])
		if err != nil || !was.RetiresCredentialsIn(next) { // a first bundle has nothing before it
			continue
		}
		had, hadErr := users.Parse(earlier[usersPath])
		list, err := users.Parse(d.files[usersPath])
		if err := errors.Join(err, hadErr); err != nil {
			return fmt.Errorf("%s: %w", usersPath, err)
		}
		list.Retire(had.Credentials()...)
		if len(d.merged) == 0 { // every host has yet to take this change, and would refuse a successor in it
			list.Retire(list.Credentials()...)
		}
		d.files[usersPath] = list.Text()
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

var errLeftBehind = errors.New("that witness runs on the groups' hosts, which it has left, so those may be serving old snapshots: stop `muster up` on them, and run `muster apply`")

// WitnessCheck returns a test that fails for a witness with a majority on the groups' hosts, which it had left before some credential
// was made. Until there is such a credential the witness may still be on its way, and its groups need it.
func (c *Config) WitnessCheck(list *users.List) func(members []roster.Process) error {
	if !list.HasSuccessors() || len(c.WitnessHosts) == 0 || c.hostsHoldAWitness() {
		return func([]roster.Process) error { return nil }
	}
	left := map[string]bool{}
	for host, voters := range c.votersByHost() {
		left[host] = hasDataVoter(voters)
	}
	return func(members []roster.Process) error {
		shared := map[int]bool{}
		for _, m := range members {
			if left[HostOf(m.Addr)] {
				shared[m.Slot] = true
			}
		}
		if len(shared) < roster.Quorum {
			return nil
		}
		return errLeftBehind
	}
}

// CheckWitness is [Config.WitnessCheck] for every credential that this voter may have admitted. It does no I/O.
func (cr *Credentials) CheckWitness(members []roster.Process) error {
	return (*cr.users.witnessCheck.Load())(members)
}

// judgeWitnessesIn must have returned before the table admits anyone.
func (f *followedUsers) judgeWitnessesIn(l *Layout) {
	f.judgedIn = l
	f.witnessCheck.Store(new(l.WitnessCheck(f.table.List())))
}
