// Package fleet reads and writes a fleet's folder: where the voters run, how
// keys map to groups, and the credentials that everyone proves themselves with.
//
//	fleet.toml                  settings, and every voter's home address
//	routes.pub                  the public keys that check each group's route
//	credentials/ca.pem          the authorities that voters and clients trust
//	credentials/operators.pem   the public keys that may sign orders
//	credentials/passwords       the default user's passwords, one a line; voters do not need them
//	credentials/users.json      the users, and the hashes of their passwords
//	credentials/hints.key       the key that authenticates routing hints
//	credentials/gG.key          the key that signs one group's route
//	credentials/gG-sS.pem       one voter's certificate and key
//	operator/                   the authority's and the operator's private keys
//	credentials/hosts.json      the hosts' public keys, and which of their certificates are revoked
//	bundle                      all of the above but operator/, as it was last published
//	bundle.packets              on a host, the other hosts' encrypted parts of it
//	host.key                    on a host, its name and private key
//	hosts/NAME.join             what a host needs for its first start
//	cluster/sites.toml          in a pod, what `muster site` has said
//	known-addresses.json        where the voters' names last led; only a cache
//	lock                        held by a command that changes the fleet
//	formed                      the groups that have been formed
//	served/gG                   a group of which a voter has run from this folder
//	confirmed                   for Kubernetes, the time of the last code that was taken
//	gone                        dead hosts whose removal is unfinished
//	heirs/gG-sS                 on a host, a slot whose heir it runs
//	logs/gG-sS.log              one voter's output, under muster up
//	data/gG-sS/                 one voter's storage, by default
//	witness/wW-sS/              the same for a witness's voter, whose certificate and log are named likewise
//
// A voter needs fleet.toml, routes.pub, the four shared credentials, its group's
// key and its own certificate. Nothing here makes a process a voter: a
// certificate says only which slot its holder may claim.
package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/textfile"
)

const (
	// Slots is the number of voters in a data group.
	Slots = roster.DataSlots
	// MaxGroups leaves every group at least one hash slot.
	MaxGroups = keyspace.HashSlots

	configFile = "fleet.toml"
	// format is the version of fleet.toml that this program reads and writes.
	format = 1
)

// ErrNoFleet is wrapped by Load's error if the folder has no fleet.toml.
var ErrNoFleet = errors.New("no fleet")

// Config is a checked fleet.toml. It is safe for concurrent use.
type Config struct {
	// Dir is the fleet's folder.
	Dir string `toml:"-"`

	Format int `toml:"format"`
	// Name tells this fleet from all others. It is in every certificate and
	// every data directory, so it can never change.
	Name string `toml:"name"`
	// Groups is how many are in service. They are numbered from 0.
	Groups int `toml:"groups"`
	// FirstGroups is how many the fleet began with, which decides the owners of
	// hash slots that have never moved. The file has it only once it has been resized.
	FirstGroups int `toml:"first_groups"`
	// FeatureLevel is zero in a fleet that release 7 made, until its upgrade is finished. See level.go.
	FeatureLevel int `toml:"feature_level"`
	// EncryptBackups makes every backup need a recipient, or the operator's word. It is off in older fleets, whose
	// nightly jobs would fail unseen. `muster init` turns it on wherever clients need TLS. See journal/unsafe-defaults.md.
	EncryptBackups bool `toml:"encrypt_backups"`
	Settings
	// Voters holds each group's five home addresses, as clients dial them. A
	// voter may run elsewhere: its group's roster says where. Rows are
	// never removed: those from Groups on are of retired groups.
	Voters [][]string `toml:"voters"`
	// WitnessVoters is like Voters, for the witnesses. See witnesses.go.
	WitnessVoters [][]string `toml:"witness_voters"`
	// FormedWitnesses, unless zero, is how many of those have groups. A grow has added the rest, and has yet to form them.
	FormedWitnesses int `toml:"formed_witnesses"`
	// WitnessHosts run no data group's voter. If there are any, plans put the witnesses' voters only there.
	WitnessHosts []string `toml:"witness_hosts"`
	// AcceptsSharing means that the file gives that list, and gives it empty. See sharing.go.
	AcceptsSharing bool `toml:"-"`
	// SecondHomes has, by Voter.String, the addresses to which slots are moving. See homes.go.
	SecondHomes map[string]string `toml:"second_homes"`
	// Heirs has, by GroupLabel and slot, the addresses that take over from silent voters. See heirs.go.
	Heirs map[string][]string `toml:"heirs"`
	// Zones lists each zone's machines. A voter uses it to choose who should lead, and to tell its far voters.
	Zones map[string][]string `toml:"zones"`
	// PodZones names the two zones of a fleet on Kubernetes that has no more. See twosites.go.
	PodZones []string `toml:"pod_zones"`
	// Sites has the zones and hosts that are drained or lost. See sites.go.
	Sites Sites `toml:"sites"`
	// KeyHomes says, by name, which zones lead which hash slots. See keyhomes.go.
	KeyHomes map[string]KeyHome `toml:"homes"`

	resized       bool // the file has first_groups
	choseRollCall bool // it has roll_call
	ambiguities   []string
	nodes         map[string]string // see [Cluster]
}

// Load reads and checks dir/fleet.toml.
func Load(dir string) (*Config, error) {
	path := filepath.Join(dir, configFile)
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(dir, operatorDir, operatorKeyFile)); err == nil {
			return nil, fmt.Errorf("%w in %s, only its keys: `muster pull --dir %[2]s --from HOST:PORT` rebuilds the "+
				"folder from any voter", ErrNoFleet, dir)
		}
		return nil, fmt.Errorf("%w in %s: check --dir, or make one with `muster init --dir %[2]s --groups N`", ErrNoFleet, dir)
	}
	if err != nil {
		return nil, err
	}
	c, err := parseConfig(dir, text)
	if err == nil {
		err = c.newAmbiguity()
	}
	if err == nil {
		c, err = c.onOwnCluster()
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

func parseConfig(dir string, text []byte) (*Config, error) {
	c, path := &Config{Dir: dir}, filepath.Join(dir, configFile)
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c); err != nil {
		return nil, explainTOML(path, err)
	}
	c.choseRollCall = c.RollCall != ""
	c.Settings.fillDefaults()
	c.ambiguities, c.AcceptsSharing = ambiguitiesOf(text), c.WitnessHosts != nil && len(c.WitnessHosts) == 0
	c.resized, c.FirstGroups = c.FirstGroups != 0, cmp.Or(c.FirstGroups, len(c.Voters))
	if err := cmp.Or(c.check(), c.checkLevel(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// explainTOML points at the offending line.
func explainTOML(path string, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("%s:%d: unknown setting %q: correct or remove it", path, line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("%s:%d: correct this line:\n%s", path, line, bad.String())
	}
	return fmt.Errorf("%s: %w", path, err)
}

func (c *Config) check() error {
	switch {
	case c.Format == 0:
		return errors.New("it names no format, so it is empty or damaged: put back a good copy")
	case c.Format != format:
		return fmt.Errorf("format is %d, and this muster reads format %d: use the version that wrote the file", c.Format, format)
	case !isLabel(c.Name):
		return fmt.Errorf("name is %q: it must be the lower-case letters, digits and hyphens that `muster init` wrote", c.Name)
	case CheckGroups(c.Groups) != nil:
		return CheckGroups(c.Groups)
	case len(c.Voters) < c.Groups || len(c.Voters) > c.Groups && !c.resized:
		return fmt.Errorf("groups is %d but voters lists %d: put the number back, and change it with `muster resize`", c.Groups, len(c.Voters))
	case c.FirstGroups < 1 || c.FirstGroups > len(c.Voters):
		return fmt.Errorf("first_groups is %d: put back what `muster resize` wrote", c.FirstGroups)
	}
	if err := c.Settings.check(); err != nil {
		return err
	}
	if err := c.checkWitnesses(); err != nil {
		return err
	}
	if err := c.checkZones(); err != nil {
		return err
	}
	if err := c.checkAddresses(); err != nil {
		return err
	}
	return cmp.Or(c.checkPodZones(), c.checkSites(), c.checkKeyHomes(), c.checkSecondHomes(), c.checkHeirs())
}

// CheckGroups returns an error unless a fleet can have so many groups.
func CheckGroups(groups int) error {
	if groups < 1 || groups > MaxGroups {
		return fmt.Errorf("groups is %d: it must be from 1 to %d", groups, MaxGroups)
	}
	return nil
}

// isLabel reports whether s can be one label of a DNS name.
func isLabel(s string) bool {
	const maxLabel = 63
	return s != "" && len(s) <= maxLabel && strings.Trim(s, "-") == s &&
		strings.Trim(s, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}
