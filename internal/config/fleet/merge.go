package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
)

// A Side is whose version to keep of what both sides of a split have changed. The zero value is neither.
type Side string

const (
	Mine   Side = "mine"
	Theirs Side = "theirs"
)

// merge adds the changes of a bundle that has split from the draft, and makes it a parent. It returns the items
// that both have changed. Of those it keeps this side's unless told otherwise, with two exceptions: what either
// took away stays away, and two changes of where voters run need a side to be chosen.
func (d *draft) merge(other *bundle.Bundle, o ApplyOptions) (conflicts []string, err error) {
	if err := d.needAuthority(); err != nil && !reflect.DeepEqual(other.Trust, d.parents[0].Trust) {
		return nil, err
	}
	theirs, err := unpack(other, d.folder.operatorKeys())
	if err != nil {
		return nil, err
	}
	if len(d.merged) == 0 {
		d.own = changedItems(d.before, d.files)
	}
	m := merger{keep: o.Keep, check: o.CheckMerge, mine: map[string]bool{}, both: map[string]bool{}}
	m.theirs = itemsOf(other.Beyond(d.parents[0]))
	for _, parent := range d.parents {
		maps.Copy(m.mine, itemsOf(parent.Beyond(other)))
	}
	for _, item := range changedItems(d.before, d.files) {
		m.mine[item] = true
	}
	for name, text := range theirs {
		switch item := itemOf(name); {
		case item == usersPath || item == membersPath || item == configFile || bytes.Equal(text, d.files[name]):
		case item == formedFile || item == goneFile:
			d.files[name] = slices.Concat(d.files[name], text)
		case item == certificatesItem && d.files[name] == nil, m.takes(item):
			d.files[name] = text
		}
	}
	if err := cmp.Or(d.mergeUsers(&m, theirs), d.mergeMembers(theirs)); err != nil {
		return nil, err
	}
	if err := d.mergeConfig(&m, theirs[configFile]); err != nil {
		return nil, err
	}
	d.parents, d.merged = append(d.parents, other), append(d.merged, theirs)
	return slices.Sorted(maps.Keys(m.both)), nil
}

// mergeConfig starts from the text of the side whose addresses are to stand, and writes the rest into it.
func (d *draft) mergeConfig(m *merger, theirText []byte) error {
	mine, err := d.config()
	theirs, theirErr := parseConfig(d.folder.Dir, theirText)
	members, membersErr := d.members()
	if err := cmp.Or(err, theirErr, membersErr); err != nil {
		return err
	}
	differing := differences(d.files[configFile], theirText)
	base, other, text := mine, theirs, d.files[configFile]
	if !m.mine[configFile] && m.theirs[configFile] || differing[placementItem] && m.takes(placementItem) {
		base, other, text = theirs, mine, theirText
	}
	if m.both[placementItem] && m.keep == "" {
		return fmt.Errorf("both operators have changed %s: say whose to keep, with --keep mine or --keep theirs",
			placementItem)
	} else if len(base.Voters) < len(other.Voters) && (m.both[routeKeysFile] || !m.both[placementItem]) {
		return errors.New("that would drop groups which a resize has added: keep the other side")
	}
	next := base
	if m.both[placementItem] {
		next = base.withGroupsOf(other)
	}
	for host, member := range members {
		if member.Key != nil && next.ZoneOf(host) == "" {
			next, err = next.withZones(Host{host, other.ZoneOf(host)})
			if err != nil {
				return err
			}
		}
	}
	for _, item := range slices.Sorted(maps.Keys(differing)) {
		if machine, isZone := strings.CutPrefix(item, zoneItem); isZone && m.takes(item) == (other == theirs) {
			moved := *next
			moved.Zones = next.WithoutZonesOf(machine).Zones
			next, err = moved.withZones(Host{machine, other.ZoneOf(machine)})
			if err != nil {
				return err
			}
		}
	}
	text = base.edit(string(text), next)
	for name := range differing {
		if value, isSetting := other.Settings.byName()[name]; isSetting && m.takes(name) == (other == theirs) {
			text = withSetting(text, name, value)
		}
	}
	d.files[configFile] = text
	for _, side := range []*Config{mine, theirs} {
		if m.check != nil && m.both[placementItem] && !side.HasHomesOf(next) {
			err = cmp.Or(err, m.check(side, next))
		}
	}
	return err
}

// withGroupsOf adds the groups and witnesses that only the other side of a split has, or has in service.
func (c *Config) withGroupsOf(other *Config) *Config {
	next := *c
	next.Groups, next.resized = max(c.Groups, other.Groups), c.resized || other.resized
	next.Voters = slices.Concat(c.Voters, other.Voters[min(len(c.Voters), len(other.Voters)):])
	copy(next.Voters[c.Groups:], other.Voters[min(c.Groups, other.Groups):other.Groups])
	next.WitnessVoters = slices.Concat(c.WitnessVoters, other.WitnessVoters[min(len(c.WitnessVoters), len(other.WitnessVoters)):])
	return next.UsingWitnesses(max(c.WitnessesInUse(), other.WitnessesInUse()))
}

// withSetting returns a text of fleet.toml in which a setting has a value. Zero is the same as none.
func withSetting(text []byte, name string, value any) []byte {
	line := fmt.Appendf(nil, "%s = %#v", name, value)
	if reflect.ValueOf(value).IsZero() {
		line = nil
	}
	if present := regexp.MustCompile(`(?mi)^[ \t]*` + name + `\s*=\s*[^\s#]+`); present.Match(text) {
		return present.ReplaceAllLiteral(text, line)
	}
	return slices.Concat(line, []byte("\n"), text)
}

// A merger knows the items that each side has changed, and collects those that both have.
type merger struct {
	keep               Side
	check              func(side, merged *Config) error
	mine, theirs, both map[string]bool
}

// takes reports whether to take the other side's version of an item that differs.
func (m *merger) takes(item string) bool {
	if m.mine[item] && m.theirs[item] {
		m.both[item] = true
		return m.keep == Theirs
	}
	return m.theirs[item]
}

func (d *draft) mergeUsers(m *merger, theirFiles bundle.Files) error {
	mine, err := users.Parse(d.files[usersPath])
	theirs, theirErr := users.Parse(theirFiles[usersPath])
	passwords, passwordErr := parsePasswords(d.files[passwordsPath])
	if err := cmp.Or(err, theirErr, passwordErr); err != nil {
		return err
	}
	for _, u := range theirs.Users {
		switch own, _ := mine.Find(u.Name); {
		case own == nil && m.theirs[userItem+u.Name] && !m.mine[removedItem+u.Name]:
			mine.Add(u)
		case own != nil && !reflect.DeepEqual(*own, u) && m.takes(userItem+u.Name):
			*own = u
		}
	}
	mine.Users = slices.DeleteFunc(mine.Users, func(u users.User) bool {
		their, _ := theirs.Find(u.Name)
		return their == nil && m.theirs[removedItem+u.Name]
	})
	mine.Retire(theirs.Retired...)
	mine.EverNamed = mine.EverNamed || theirs.EverNamed
	return d.setPasswords(mine, passwords)
}

// mergeMembers takes, of each host, the later generation, and within that a key. Certificates go with it.
func (d *draft) mergeMembers(theirFiles bundle.Files) error {
	mine, err := d.members()
	theirs, theirErr := parseMembers(theirFiles[membersPath])
	if err := cmp.Or(err, theirErr); err != nil {
		return err
	}
	for host, their := range theirs {
		own, known := mine[host]
		switch {
		case !known || their.Generation > own.Generation || their.Generation == own.Generation && own.Key == nil:
			mine[host] = their
			d.copyFiles(host, theirFiles)
		case their.Generation < own.Generation:
			d.copyFiles(host, d.before)
		default:
			for slot, withdrawn := range their.Former {
				if _, noted := own.Former[slot]; !noted {
					mine[host] = mine[host].withFormer(slot, withdrawn)
				}
			}
		}
		merged := mine[host]
		merged.StolenUnder = cmp.Or(merged.StolenUnder, own.StolenUnder, their.StolenUnder)
		mine[host] = merged
	}
	d.setMembers(mine)
	return nil
}

// copyFiles gives a host the key and the certificates that it has in some other files.
func (d *draft) copyFiles(host string, from bundle.Files) {
	d.dropFiles(host)
	for name, text := range from {
		if strings.HasPrefix(name, onHost(host, "")) {
			d.files[name] = text
		}
	}
}
