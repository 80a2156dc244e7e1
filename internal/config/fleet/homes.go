package fleet

import (
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/store/witness"
)

// A slot moves to another host in four steps:
//
//  1. fleet.toml gives it a second home.
//  2. That host starts an empty process, which stands by.
//  3. The operator's replace order hands the slot over, through the group's log.
//  4. fleet.toml makes the second home the only one.
//
// A slot whose home is lost stays at step 3 until its site returns. The process at its second home is then called a stand-in.
//
// The file says only where processes should run. Whichever step it shows, the roster says who votes.

// SecondHome returns the address to which a slot is moving, or "".
func (c *Config) SecondHome(v Voter) string { return c.SecondHomes[v.String()] }

// Homes returns a slot's home, followed by its second home if it has one.
func (c *Config) Homes(v Voter) []string {
	homes := []string{c.Addr(v.Group, v.Slot)}
	if len(c.SecondHomes) > 0 && c.SecondHome(v) != "" {
		homes = append(homes, c.SecondHome(v))
	}
	return homes
}

// HomeOn returns the address at which a host should run a process for a slot, or "".
func (c *Config) HomeOn(v Voter, host string) string {
	for _, addr := range c.Homes(v) {
		if HostOf(addr) == host {
			return addr
		}
	}
	return ""
}

// Relocations returns the moves that have begun.
func (c *Config) Relocations() (moves []Relocation) {
	for v := range c.Everyone() {
		if homes := c.Homes(v); len(homes) > 1 {
			moves = append(moves, Relocation{v, HostOf(homes[0]), HostOf(homes[1])})
		}
	}
	return moves
}

// WithSecondHomes returns the configuration in which some moves have begun. It writes nothing.
func (c *Config) WithSecondHomes(moves ...Relocation) (*Config, error) {
	return c.WithSecondHomesBeside(nil, moves...)
}

// WithSecondHomesBeside is WithSecondHomes that avoids some more addresses.
// A host keeps a process that the file has left out, and so its ports, until another serves in its slot.
func (c *Config) WithSecondHomesBeside(inUse []string, moves ...Relocation) (*Config, error) {
	next := c.clone()
	for _, m := range moves {
		if next.HomeOn(m.Voter, m.To) == "" {
			next.SecondHomes[m.Voter.String()] = JoinAddr(m.To, next.freePort(m.Group, m.To, inUse))
		}
	}
	return next, next.check()
}

// WithSecondHomeAt returns the configuration in which a slot is moving to this address.
func (c *Config) WithSecondHomeAt(v Voter, addr string) *Config {
	next := c.clone()
	next.SecondHomes[v.String()] = addr
	return next
}

// Arrived returns the configuration in which these slots have only their second homes.
func (c *Config) Arrived(voters ...Voter) *Config {
	next := c.Stayed(voters...)
	for _, v := range voters {
		next.row(v.Group)[v.Slot] = c.SecondHome(v)
	}
	return next
}

// Relocated returns the configuration in which some moves have ended. Only its hosts are exact, and not its ports.
func (c *Config) Relocated(moves ...Relocation) *Config {
	for _, m := range moves {
		c = c.WithSecondHomeAt(m.Voter, JoinAddr(m.To, c.freePort(m.Group, m.To, nil))).Arrived(m.Voter)
	}
	return c
}

// Stayed returns the configuration in which these slots have only their first homes.
func (c *Config) Stayed(voters ...Voter) *Config {
	next := c.clone()
	for _, v := range voters {
		delete(next.SecondHomes, v.String())
	}
	return next
}

func (c *Config) clone() *Config {
	next := *c
	next.Voters, next.WitnessVoters, next.SecondHomes = cloneRows(c.Voters), cloneRows(c.WitnessVoters), map[string]string{}
	maps.Copy(next.SecondHomes, c.SecondHomes)
	return &next
}

func cloneRows(rows [][]string) (clones [][]string) {
	for _, row := range rows {
		clones = append(clones, slices.Clone(row))
	}
	return clones
}

// freePort returns a port of a host for a group's voter. A witness's is among the witnesses' ports or below them, if
// there is room, since a grow takes those after the data voters'. Any other comes after all of the host's, retired ones included.
func (c *Config) freePort(group int, host string, inUse []string) int {
	portsOf := func(addrs []string) (ports []int) {
		for _, addr := range addrs {
			if _, port, _ := SplitAddr(addr); hostPart(addr) == hostPart(JoinAddr(host, 0)) {
				ports = append(ports, port)
			}
		}
		return ports
	}
	listed := portsOf(c.everyAddr())
	used := slices.Concat(listed, portsOf(inUse))
	isFree := func(free int) bool {
		return !slices.ContainsFunc(used, func(port int) bool { return max(free-port, port-free) < PortsPerVoter })
	}
	if witness.Is(group) {
		for free := c.highestWitnessPort(); free >= firstUnprivilegedPort; free -= PortsPerVoter {
			if isFree(free) {
				return free
			}
		}
	}
	free := c.BasePort()
	for _, port := range listed {
		free = max(free, port+PortsPerVoter)
	}
	for !isFree(free) {
		free += PortsPerVoter
	}
	return free
}

func (c *Config) highestWitnessPort() (highest int) {
	for _, addr := range slices.Concat(c.WitnessVoters...) {
		_, port, _ := SplitAddr(addr)
		highest = max(highest, port)
	}
	return highest
}

func (c *Config) checkSecondHomes() error {
	const advice = "put back what `muster rebalance` or `muster host remove` wrote"
	moves := c.Relocations()
	if len(moves) < len(c.SecondHomes) {
		return fmt.Errorf("second_homes lists a slot that is not in service: %s", advice)
	}
	moving := map[int]bool{}
	for _, m := range moves {
		if m.From == m.To {
			return fmt.Errorf("both homes of %v are on %s: %s", m.Voter, m.To, advice)
		}
		if c.IsLost(m.From) {
			continue
		} else if moving[m.Group] {
			return fmt.Errorf("second_homes moves two slots of %s at once: %s", witness.GroupName(m.Group), advice)
		}
		moving[m.Group] = true
	}
	return nil
}

const secondHomesHeading = "# The slots that are moving to other hosts. `muster rebalance` finishes that."

// renderSecondHomes returns the lines of fleet.toml that list the second homes, if there are any.
func (c *Config) renderSecondHomes() (text string) {
	if len(c.SecondHomes) > 0 {
		text = secondHomesHeading + "\n"
	}
	for _, m := range c.Relocations() {
		text += fmt.Sprintf("second_homes.%v = %q\n", m.Voter, c.SecondHome(m.Voter))
	}
	return text
}

// HasHomesOf reports whether two configurations put every slot in the same places, and agree on which of those are drained or lost.
func (c *Config) HasHomesOf(other *Config) bool {
	return c.Groups == other.Groups && slices.EqualFunc(c.Voters, other.Voters, slices.Equal) &&
		slices.EqualFunc(c.WitnessVoters, other.WitnessVoters, slices.Equal) && maps.Equal(c.SecondHomes, other.SecondHomes) &&
		maps.Equal(c.Sites, other.Sites) && c.FormedWitnesses == other.FormedWitnesses
}

// WithHomesOf returns the configuration that differs from c only so that it [Config.HasHomesOf] another with as many groups.
func (c *Config) WithHomesOf(other *Config) *Config {
	next := *c
	next.Voters, next.WitnessVoters, next.SecondHomes, next.Sites = other.Voters, other.WitnessVoters, other.SecondHomes, other.Sites
	return next.UsingWitnesses(other.WitnessesInUse())
}
