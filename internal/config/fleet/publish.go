package fleet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/witness"
)

// Publish changes fleet.toml from c to next, and signs that with any keys and certificates that it calls for.
func (c *Config) Publish(ctx context.Context, note string, next *Config) error {
	return c.amend(ctx, note, func(d *draft) error {
		keys, err := c.parseRouteKeys(d.files[routeKeysFile])
		if err := cmp.Or(d.setConfig(next), err); err != nil {
			return err
		}
		d.extendRouteKeys(keys, len(next.Voters))
		return nil
	})
}

// PublishRecords signs the folder's list of formed groups, if the bundle lacks it.
func (c *Config) PublishRecords(ctx context.Context, note string) error {
	if b, err := c.readHead(bundleFile); b == nil {
		return err
	}
	return c.amend(ctx, note, func(*draft) error { return nil })
}

// setConfig edits the folder's fleet.toml, so the operator's comments are published with it.
func (d *draft) setConfig(next *Config) error {
	edits, err := d.edited()
	if err := cmp.Or(err, d.folder.CheckUnedited()); err != nil {
		return err
	}
	d.published = pick(edits, []string{configFile})
	d.files[configFile], err = d.folder.rewrite(next)
	return err
}

// CheckUnedited returns an error if the folder's fleet.toml differs from the published one in more than comments.
// Only Apply checks an edit, so no other command may plan from one, or publish it.
func (c *Config) CheckUnedited() error {
	published := c.Published()
	if published == nil {
		return c.checkReadable(bundleFile)
	}
	edited, err := Load(c.Dir)
	if err == nil {
		err = published.checkEdit(edited)
	}
	if err != nil {
		return err
	}
	sameZones := maps.EqualFunc(edited.Zones, published.Zones, slices.Equal)
	sameRoles := edited.hasWitnessHostsOf(published) && edited.hasKeyHomesOf(published) && edited.hasHeirsOf(published)
	if !edited.HasHomesOf(published) || !sameZones || !sameRoles || edited.Settings != published.Settings {
		return fmt.Errorf("%s has an edit that the fleet lacks, so nothing has been changed: "+
			"`muster apply` checks and publishes it, and `muster pull` puts the fleet's file back", c.path(configFile))
	}
	return nil
}

// checkEdit returns an error if an edit of c changes what only a resize may, as putting an old file back does.
func (c *Config) checkEdit(edited *Config) error {
	if edited.Name != c.Name {
		return fmt.Errorf("%s is of %s, and this fleet is %s: `muster pull` puts it right",
			configFile, edited.Name, c.Name)
	}
	if edited.Groups != c.Groups || edited.FirstGroups != c.FirstGroups || len(edited.Voters) != len(c.Voters) {
		return fmt.Errorf("%s does not list the fleet's groups, of which %d are in service. If it is an old file, "+
			"`muster pull` puts the latest back. To change the groups, use `muster resize`", configFile, c.Groups)
	}
	if edited.HasWitnesses() != c.HasWitnesses() {
		return fmt.Errorf("an edit of %s cannot give a fleet witnesses, or take them away: `muster pull` puts the fleet's file back", configFile)
	}
	if edited.FeatureLevel != c.FeatureLevel {
		return fmt.Errorf("only `muster upgrade --finish` changes feature_level in %s: `muster pull` puts the fleet's file back", configFile)
	}
	if edited.FormedWitnesses != c.FormedWitnesses {
		return fmt.Errorf("only `muster resize` changes formed_witnesses in %s: `muster pull` puts the fleet's file back", configFile)
	}
	if first := witness.Group(0); edited.Shape(first) != c.Shape(first) {
		return fmt.Errorf("the fleet's witnesses have %v slots, and only `muster widen` changes that: `muster pull` puts the fleet's file back", c.Shape(first))
	}
	if len(edited.WitnessVoters) < len(c.WitnessVoters) {
		return fmt.Errorf("%s leaves out witness %d, which may keep records: `muster pull` puts the fleet's file back", configFile, len(edited.WitnessVoters))
	}
	return nil
}

// Unpublished names the files that have been edited since the folder's bundle was signed.
func (c *Config) Unpublished() (names []string) {
	if b := c.Bundle(); b != nil {
		signed := bundle.Files{configFile: b.File(configFile), operatorsPath: b.Trust.Files[operatorsPath]}
		d := &draft{folder: c, before: signed}
		edits, _ := d.edited() // Apply reports that
		names = slices.Sorted(maps.Keys(pick(edits, slices.Collect(maps.Keys(d.before)))))
	}
	return names
}

// LowersStoreLimit reports whether max_store_mib is lower than in the folder's bundle.
func (c *Config) LowersStoreLimit() bool {
	published := c.Published()
	return published != nil && c.MaxStoreBytes() < published.MaxStoreBytes()
}

// DropsOperator reports whether the folder's operators.pem lacks a key that its bundle lists.
func (c *Config) DropsOperator() bool {
	b := c.Bundle()
	listed, err := c.Operators() // Apply reports a file that is damaged
	return err == nil && b != nil && slices.ContainsFunc(b.Trust.Operators, func(k ed25519.PublicKey) bool { return !bundle.HasKey(listed, k) })
}

// ApplyOptions say how to publish an operator's edits.
type ApplyOptions struct {
	// Splits are the fleet's bundles that have split from the folder's. See [draft.merge] for Keep.
	Splits []*bundle.Bundle
	Keep   Side
	// CheckMerge, if set, is given each side of a split whose addresses the merge changes, and may refuse that.
	CheckMerge func(side, merged *Config) error
	// Force accepts a placement that puts a group at risk.
	Force  bool
	DryRun bool
	Show   func(Difference)
}

// A Difference is what Apply is about to publish.
type Difference struct {
	// Before is the fleet.toml that the fleet has, and After the one that it is to have.
	Before, After string
	// Edited are the other files that differ, and Conflicts the items that both sides of a split have changed.
	Edited, Conflicts []string
}

// Apply signs the edits in the folder, and ends any splits. In a folder with no bundle it signs the first.
func (c *Config) Apply(ctx context.Context, o ApplyOptions) error {
	if !o.DryRun {
		return c.amend(ctx, "apply", func(d *draft) error { return d.applyEdits(o) })
	}
	d, err := c.openDraft()
	if err == nil {
		err = d.applyEdits(o)
	}
	if err == nil {
		_, err = d.sign("apply")
	}
	if err == nil {
		err = cmp.Or(d.guardHeirs(ctx), d.guardParting(ctx))
	}
	return err
}

// beginBundles makes a draft that has no parent the fleet's first bundle.
func (d *draft) beginBundles() error {
	if d.bundled {
		return nil
	} else if d.folder.rotatingAuthority() {
		return errors.New("the authority is being rotated: run `muster rotate authority finish` first")
	}
	d.bundled = true
	return d.needAuthority()
}

func (d *draft) applyEdits(o ApplyOptions) error {
	if err := d.beginBundles(); err != nil {
		return err
	}
	published, err := d.config()
	if err != nil {
		return err
	}
	edits, err := d.edited()
	if err != nil {
		return err
	}
	maps.Copy(d.files, edits)
	before := d.before[configFile]
	if edits[operatorsPath] != nil {
		if err := checkFile(edits, operatorsPath, parseEditedOperators); err != nil {
			return err
		}
	}
	if edits[passwordsPath] != nil {
		list, listErr := users.Parse(d.files[usersPath])
		passwords, err := readParsed(d.folder.PasswordsPath(), parseEditedPasswords)
		if err := cmp.Or(err, listErr, d.setPasswords(list, passwords)); err != nil {
			return err
		}
	}
	edited, err := d.config()
	if err == nil && edits[configFile] != nil {
		err = edited.Ambiguity()
	}
	if err != nil {
		return err
	}
	var conflicts []string
	for _, other := range o.Splits {
		both, mergeErr := d.merge(other, o)
		conflicts, err = append(conflicts, both...), cmp.Or(err, mergeErr)
		before = other.File(configFile)
	}
	delete(edits, configFile)
	o.Show(Difference{string(before), string(d.files[configFile]), slices.Sorted(maps.Keys(edits)), conflicts})
	return cmp.Or(err, published.checkEdit(edited), d.checkHosts(published, edited, o.Force), d.checkHeirsEdit(published, edited),
		published.checkKeyHomesEdit(edited, o.Force), published.checkCrossingEdit(edited, o.Force))
}

// checkHosts returns an error if an edit moves a voter to a host with no key, or unless forced, puts a group at risk.
func (d *draft) checkHosts(published, edited *Config, force bool) error {
	members, err := d.members()
	for v := range edited.Everyone() {
		group := v.Group
		if v.Slot > 0 || published.HasVoter(v) != nil {
			continue
		}
		moved, readdressed := 0, 0
		for slot, addr := range edited.row(group) {
			if addr != published.Addr(group, slot) {
				readdressed++
			}
			if host := HostOf(addr); host != HostOf(published.Addr(group, slot)) {
				moved++
				if members[host].Key == nil {
					return fmt.Errorf("%v would be on %s, which is not one of the fleet's hosts: "+
						"correct the name, or first run `muster host add %[2]s`", Voter{group, slot}, host)
				}
			}
		}
		hostBefore, zoneBefore := published.crowding(group)
		switch host, zone := edited.crowding(group); {
		case force:
		case moved > 1:
			return fmt.Errorf("%d voters of %s would change hosts at once, and each starts empty: "+
				"move one at a time, or pass --force", moved, witness.GroupName(group))
		case readdressed > Spare:
			return fmt.Errorf("%d voters of %s would change addresses at once, and commands could not find them: "+
				"change one host's and restart it, or pass --force and restart each `muster up` by hand", readdressed, witness.GroupName(group))
		case host > hostBefore || zone > max(zoneBefore, Spare):
			return fmt.Errorf("%s would have %d voters on one host, and %d in one zone: "+
				"choose another host, or pass --force", witness.GroupName(group), host, zone)
		}
	}
	return err
}

// crowding returns the most voters of a group that one host has, and that one zone has.
func (c *Config) crowding(group int) (onHost, inZone int) {
	hosts, zones := map[string]int{}, map[string]int{}
	for _, addr := range c.row(group) {
		host := HostOf(addr)
		hosts[host]++
		onHost = max(onHost, hosts[host])
		if zone := c.ZoneOf(host); zone != "" {
			zones[zone]++
			inZone = max(inZone, zones[zone])
		}
	}
	return onHost, inZone
}
