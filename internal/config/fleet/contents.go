package fleet

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/witness"
)

// A bundle's files are named by their paths in a folder. What only one host may have is under hosts/NAME/.
const (
	hostsDir = "hosts"
	// noHost names the packet in which the authority keeps every group's key.
	noHost = ""
)

// The files of each part of a bundle. Any other name is ignored, so an operator cannot stand in for the authority.
// The first bundles had routes.pub only in the operator's part. Where the authority's has it, that counts.
// movesFile may be in a bundle of an earlier release, which kept the owners of hash slots there.
const movesFile = "moves.json"

var (
	trustedFiles = []string{trustPath, operatorsPath, membersPath, routeKeysFile}
	publicFiles  = []string{configFile, routeKeysFile, formedFile, goneFile, movesFile}
	sharedFiles  = []string{usersPath, hintKeyPath, changingKeysPath}
	privateFiles = []string{passwordsPath}

	// editable are those that an operator may change by hand, for `muster apply` to publish.
	editable = []string{configFile, operatorsPath, hintKeyPath, passwordsPath}
)

func onHost(host, name string) string { return hostsDir + "/" + host + "/" + name }

func matches(pattern, name string) bool {
	matched, _ := path.Match(pattern, name)
	return matched
}

func isCertificate(name string) bool { return matches(onHost("*", certificatesPattern), name) }
func isRouteKey(name string) bool    { return matches(credentialsDir+"/g*.key", name) }

// splitHost is the inverse of onHost.
func splitHost(name string) (host, rest string, ok bool) {
	rest, ok = strings.CutPrefix(name, hostsDir+"/")
	if !ok {
		return "", name, false
	}
	return strings.Cut(rest, "/")
}

func modeOf(name string) fs.FileMode {
	if name == trustPath || name == operatorsPath || slices.Contains(publicFiles, name) {
		return public
	}
	return secret
}

func pick(from bundle.Files, names []string) bundle.Files {
	picked := bundle.Files{}
	for _, name := range names {
		if text, ok := from[name]; ok {
			picked[name] = text
		}
	}
	return picked
}

// pack checks some files, and sorts them into a bundle's parts.
func pack(dir string, files bundle.Files) (*bundle.Contents, error) {
	c, err := checkFiles(dir, files)
	if err != nil {
		return nil, err
	}
	operators, _ := parseOperators(files[operatorsPath])
	members, _ := parseMembers(files[membersPath])
	contents := &bundle.Contents{
		Fleet: c.Name, Operators: operators, Hosts: map[string]ed25519.PublicKey{}, Trusted: pick(files, trustedFiles),
		Public: pick(files, publicFiles), Shared: pick(files, sharedFiles), Private: pick(files, privateFiles),
		Packets: map[string]bundle.Files{noHost: {}},
	}
	byHost := c.certifiedByHost()
	for host, m := range members {
		if m.Key == nil {
			continue
		}
		contents.Hosts[host], contents.Packets[host] = m.Key, bundle.Files{}
		for _, v := range byHost[host] {
			if !witness.Is(v.Group) { // which has no route
				contents.Packets[host][routeKeyPath(v.Group)] = files[routeKeyPath(v.Group)]
			}
		}
	}
	for name, text := range files {
		if host, rest, ok := splitHost(name); ok && contents.Packets[host] != nil || isRouteKey(name) {
			contents.Packets[host][rest] = text
		}
	}
	return contents, nil
}

// unpack returns the files that some keys can read.
func unpack(b *bundle.Bundle, keys []ed25519.PrivateKey) (bundle.Files, error) {
	c, err := b.Open(keys...)
	if err != nil {
		return nil, err
	}
	files := pick(c.Public, publicFiles)
	maps.Copy(files, pick(c.Trusted, trustedFiles))
	maps.Copy(files, pick(c.Shared, sharedFiles))
	maps.Copy(files, pick(c.Private, privateFiles))
	for host, packet := range c.Packets {
		for name, text := range packet {
			if isRouteKey(name) {
				files[name] = text
			} else if name == hostKeyFile || isCertificate(onHost(host, name)) {
				files[onHost(host, name)] = text
			}
		}
	}
	return files, nil
}

// checkFiles returns an error unless a voter could start on the files that all share.
func checkFiles(dir string, files bundle.Files) (*Config, error) {
	c, err := parseConfig(dir, files[configFile])
	if err != nil {
		return nil, err
	}
	return c, errors.Join(
		checkFile(files, routeKeysFile, c.parseRouteKeys), checkFile(files, trustPath, parseTrust),
		checkFile(files, operatorsPath, parseOperators), checkFile(files, membersPath, parseMembers),
		checkFile(files, usersPath, users.Parse), checkFile(files, hintKeyPath, parseKey))
}

func checkFile[T any](files bundle.Files, name string, parse func([]byte) (T, error)) error {
	if _, err := parse(files[name]); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// An item is what a change is said to have changed, so that two which changed different ones can be merged.
// Most are files. Each user is one, and all the certificates together are. A change of
// fleet.toml also lists each setting that it changed, and whether it changed where voters run.
const (
	userItem         = "user "
	removedItem      = "removed user "
	certificatesItem = "certificates"
	placementItem    = "the voters' addresses"
	retiredItem      = "the retired credentials"
)

func itemOf(name string) string {
	switch _, _, isHosts := splitHost(name); {
	case isCertificate(name):
		return certificatesItem
	case isHosts:
		return membersPath
	case isRouteKey(name):
		return routeKeysFile
	}
	return name
}

// isAuthoritys reports whether only the authority can change an item.
func isAuthoritys(item string) bool {
	return item == certificatesItem || slices.Contains(trustedFiles, item)
}

func changedItems(before, after bundle.Files) []string {
	items := map[string]bool{}
	for _, files := range []bundle.Files{before, after} {
		for name := range files {
			if name != usersPath && !bytes.Equal(before[name], after[name]) {
				items[itemOf(name)] = true
			}
		}
	}
	if items[configFile] {
		maps.Copy(items, differences(before[configFile], after[configFile]))
	}
	was, _ := users.Parse(before[usersPath])
	is, _ := users.Parse(after[usersPath])
	if len(was.Retired) != len(is.Retired) { // which only grows
		items[retiredItem] = true
	}
	for _, u := range slices.Concat(was.Users, is.Users) {
		old, _ := was.Find(u.Name)
		if now, _ := is.Find(u.Name); now == nil {
			items[removedItem+u.Name] = true
		} else if !reflect.DeepEqual(old, now) {
			items[userItem+u.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(items))
}

// differences returns the items in which two texts of fleet.toml differ.
func differences(a, b []byte) map[string]bool {
	items := map[string]bool{}
	one, _ := parseConfig("", a)
	other, _ := parseConfig("", b)
	if one == nil || other == nil {
		return items
	}
	for name, value := range one.Settings.byName() {
		if value != other.Settings.byName()[name] {
			items[name] = true
		}
	}
	if !one.HasHomesOf(other) || !one.hasKeyHomesOf(other) || !one.hasWitnessHostsOf(other) {
		items[placementItem] = true
	}
	for zone, machines := range one.Zones {
		for _, machine := range machines {
			if now := other.ZoneOf(machine); now != "" && now != zone {
				items[zoneItem+machine] = true
			}
		}
	}
	return items
}

const zoneItem = "the zone of "

func itemsOf(changes []bundle.Change) map[string]bool {
	items := map[string]bool{}
	for _, change := range changes {
		for _, item := range change.Items {
			items[item] = true
		}
	}
	return items
}
