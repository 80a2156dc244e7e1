package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"example.com/muster/internal/store/witness"
)

// A slot's heir is an address on another host of its zone. That host has the slot's certificate, and runs nothing for it
// until the voter has long been silent (see package heirs). It has no other voter or heir of the group, so it is no more
// at risk, nor worth more to a thief, than any of the group's hosts. Like a home, an heir says only where a process may run.
//
// Whoever signs a change keeps the heirs in step with it, so no command plans them. See journal/heirs.md.

// Heir returns the address of a slot's heir, or "".
func (c *Config) Heir(v Voter) string {
	if row := c.Heirs[GroupLabel(v.Group)]; v.Slot < len(row) {
		return row[v.Slot]
	}
	return ""
}

// HeirOn returns that address if it is on a host, and the slot has no home there.
func (c *Config) HeirOn(v Voter, host string) string {
	if addr := c.Heir(v); addr != "" && HostOf(addr) == host && c.HomeOn(v, host) == "" {
		return addr
	}
	return ""
}

// Places returns every address at which `muster up` would run a slot's process: its homes, and then its heir's.
func (c *Config) Places(v Voter) []string {
	if heir := c.Heir(v); heir != "" {
		return append(c.Homes(v), heir)
	}
	return c.Homes(v)
}

// AddrOn returns the address that a slot's process has on a host: its home's or its heir's there, or else its first home's.
func (c *Config) AddrOn(v Voter, host string) string {
	return cmp.Or(c.HomeOn(v, host), c.HeirOn(v, host), c.Addr(v.Group, v.Slot))
}

// HeirsByHost returns the addresses of each host's heirs.
func (c *Config) HeirsByHost() map[string][]string {
	addrs := map[string][]string{}
	for _, addr := range c.heirAddrs() {
		addrs[HostOf(addr)] = append(addrs[HostOf(addr)], addr)
	}
	return addrs
}

// CountHeirs returns how many slots have one.
func (c *Config) CountHeirs() int { return len(c.heirAddrs()) }

func (c *Config) heirAddrs() []string {
	return slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(c.Heirs))...), func(addr string) bool { return addr == "" })
}

// certifiedByHost is votersByHost, and then the slots to which each host is heir.
func (c *Config) certifiedByHost() map[string][]Voter {
	voters := c.votersByHost()
	for v := range c.Everyone() {
		if host := HostOf(c.Heir(v)); c.HeirOn(v, host) != "" {
			voters[host] = append(voters[host], v)
		}
	}
	return voters
}

// namesHeirs is false of a file from an earlier release, which could not read them, until an operator asks.
func (c *Config) namesHeirs() bool { return c.Heirs != nil || c.HealAfterSeconds != 0 }

func (c *Config) hasHeirsOf(other *Config) bool {
	return (c.Heirs == nil) == (other.Heirs == nil) && maps.EqualFunc(c.Heirs, other.Heirs, slices.Equal)
}

// checkHeirs checks only the form, since a command's change may outdate some until it is signed.
func (c *Config) checkHeirs() error {
	for _, addr := range c.heirAddrs() {
		if _, _, err := SplitAddr(addr); err != nil {
			return fmt.Errorf("heirs: %w", err)
		}
	}
	return nil
}

// An heirPlan is a configuration whose heirs are being chosen.
type heirPlan struct {
	*Config
	hosts []Host
	ports map[string][]int // that are taken, by host
	// load counts each host's voters and heirs, and inherits the slots that it would take from each other host.
	load     map[string]int
	inherits map[[2]string]int
}

// keepHeirs returns a plan with those of the heirs that still suit, and why each of the others does not.
func (c *Config) keepHeirs(hosts []Host) (*heirPlan, map[Voter]error) {
	p := &heirPlan{Config: c.clone(), hosts: hosts, ports: map[string][]int{}, load: map[string]int{}, inherits: map[[2]string]int{}}
	p.Heirs = map[string][]string{}
	for _, addr := range p.everyAddr() {
		p.take(addr)
	}
	unsuited := map[Voter]error{}
	for v := range c.Everyone() {
		if addr := c.Heir(v); addr == "" {
			continue
		} else if err := cmp.Or(p.checkHost(v, c.HostAt(addr)), p.checkPorts(addr)); err != nil {
			unsuited[v] = err
		} else {
			p.name(v, addr)
		}
	}
	return p, unsuited
}

func (p *heirPlan) take(addr string) {
	host, port, _ := SplitAddr(addr)
	p.ports[host] = append(p.ports[host], port)
	p.load[host]++
}

func (p *heirPlan) name(v Voter, addr string) {
	label := GroupLabel(v.Group)
	row := p.Heirs[label]
	row = append(row, make([]string, p.Shape(v.Group).Slots()-len(row))...)
	row[v.Slot], p.Heirs[label] = addr, row
	p.take(addr)
	p.inherits[[2]string{HostOf(addr), HostOf(p.Addr(v.Group, v.Slot))}]++
}

var (
	errHeirsHost    = errors.New("that is not one of the fleet's hosts for such voters")
	errHeirsZone    = errors.New("that host is in another zone than the slot's home")
	errHeirsCrowded = errors.New("that host has another voter or heir of the group")
	errHeirsPorts   = errors.New("another voter or heir has one of those three ports")
)

// checkHost disregards second homes. They come and go, and the heir may be voting meanwhile.
func (p *heirPlan) checkHost(v Voter, h Host) error {
	isThere := func(addr string) bool { return addr != "" && strings.Trim(hostPart(addr), "[]") == h.Name }
	switch {
	case slices.ContainsFunc(p.row(v.Group), isThere) || slices.ContainsFunc(p.Heirs[GroupLabel(v.Group)], isThere):
		return errHeirsCrowded
	case !slices.Contains(p.hosts, h) || !p.MayRun(h.Name, v.Group):
		return errHeirsHost
	case h.Zone != p.HostAt(p.Addr(v.Group, v.Slot)).Zone:
		return errHeirsZone
	}
	return nil
}

func (p *heirPlan) checkPorts(addr string) error {
	host, port, _ := SplitAddr(addr)
	if slices.ContainsFunc(p.ports[host], func(other int) bool { return max(port-other, other-port) < PortsPerVoter }) {
		return errHeirsPorts
	}
	return nil
}

// fill names an heir for each slot that lacks one and can have one. It spreads what each host leaves over the others.
// Where hosts are too few, the slots take turns, by their ranks.
func (p *heirPlan) fill(m members) {
	voters, base := slices.Collect(p.Everyone()), p.BasePort()
	slices.SortStableFunc(voters, func(a, b Voter) int { return rankOf(a) - rankOf(b) })
	inZone := map[string][]Host{}
	for _, h := range p.hosts {
		if p.Sites.Of(h) != Lost {
			inZone[h.Zone] = append(inZone[h.Zone], h)
		}
	}
	for _, v := range voters {
		if p.Heir(v) != "" {
			continue
		}
		home := p.HostAt(p.Addr(v.Group, v.Slot))
		cost := func(h Host) []int { return []int{p.inherits[[2]string{h.Name, home.Name}], p.load[h.Name]} }
		best := Host{}
		for _, h := range inZone[home.Zone] {
			if (best.Name == "" || slices.Compare(cost(h), cost(best)) < 0) && p.checkHost(v, h) == nil && !m.mayStillHold(h.Name, v.Group) {
				best = h
			}
		}
		if best.Name == "" {
			continue
		}
		port := base
		if witness.Is(v.Group) {
			port = p.freePort(v.Group, best.Name, nil)
		} else if taken := p.ports[best.Name]; len(taken) > 0 { // as freePort would, without reading every address again
			port = max(base, slices.Max(taken)+PortsPerVoter)
		}
		if port <= maxClientPort {
			p.name(v, JoinAddr(best.Name, port))
		}
	}
}

// heirHosts returns the hosts that have a key, or will get one with this draft.
func (d *draft) heirHosts(c *Config) (hosts []Host, _ error) {
	members, err := d.members()
	names := slices.Concat(slices.Collect(maps.Keys(members)), slices.Collect(maps.Keys(c.votersByHost())))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if m, known := members[name]; !known || m.Key != nil {
			hosts = append(hosts, c.machine(name))
		}
	}
	return hosts, err
}

// nameHeirs brings the draft's heirs in step with its homes and hosts. That takes the authority, as any change of those does.
func (d *draft) nameHeirs() error {
	c, err := d.config()
	if err != nil || !d.bundled || !c.namesHeirs() || d.needAuthority() != nil {
		return err
	}
	hosts, err := d.heirHosts(c)
	plan, _ := c.keepHeirs(hosts)
	members, _ := d.members() // heirHosts has read them
	plan.fill(members)
	if err != nil || plan.hasHeirsOf(c) {
		return err
	}
	if edits, _ := d.edited(); bytes.Equal(edits[configFile], d.files[configFile]) {
		d.published = pick(edits, []string{configFile})
	}
	lines := slices.DeleteFunc(strings.Split(strings.TrimSuffix(string(d.files[configFile]), "\n")+"\n", "\n"), func(line string) bool {
		return line == heirsHeading || heirsSetting.MatchString(line)
	})
	d.files[configFile] = []byte(strings.Join(beforeTables(lines, plan.renderHeirs()), "\n"))
	if _, err := d.config(); err != nil {
		return fmt.Errorf("the heirs in %s cannot be brought up to date: give each group one line, as in heirs.g0 = [...]", configFile)
	}
	return nil
}

// checkHeirsEdit returns an error if an operator has named an heir that nameHeirs would drop.
func (d *draft) checkHeirsEdit(published, edited *Config) error {
	hosts, err := d.heirHosts(edited)
	for label, row := range edited.Heirs {
		if v, ok := parseVoter(label + "-s0"); !ok || edited.HasVoter(v) != nil || len(row) > edited.Shape(v.Group).Slots() {
			return fmt.Errorf(`heirs.%s must name a group in service, and list an address or "" for each of its slots`, label)
		}
	}
	_, unsuited := edited.keepHeirs(hosts)
	for v := range edited.Everyone() {
		if unsuited[v] != nil && edited.Heir(v) != published.Heir(v) {
			return fmt.Errorf(`%s cannot be the heir of %v, since %w: choose another, or write "" to have one chosen`, edited.Heir(v), v, unsuited[v])
		}
	}
	return err
}

const heirsHeading = "# By slot, where another host takes over from a voter that has been silent for heal_after_seconds."

var heirsSetting = regexp.MustCompile(`^heirs(\.\w+)?\s*=`)

func (c *Config) renderHeirs() (text string) {
	if c.Heirs == nil {
		return ""
	}
	for v := range c.Everyone() {
		if row := c.Heirs[GroupLabel(v.Group)]; v.Slot == 0 && row != nil {
			text += fmt.Sprintf("heirs.%s = [%s]\n", GroupLabel(v.Group), quoted(row))
		}
	}
	return heirsHeading + "\n" + cmp.Or(text, "heirs = {} # no zone has a host to spare yet\n")
}
