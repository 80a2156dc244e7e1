package fleet

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// What a fleet has unless told otherwise.
const (
	DefaultDir  = "./fleet"
	DefaultHost = "127.0.0.1"
	// DefaultWitnesses keep a record of each group.
	DefaultWitnesses = 2
)

// Options describe a new fleet. Only Groups is needed.
type Options struct {
	Groups int
	// Hosts defaults to DefaultHost alone, and BasePort to DefaultBasePort.
	Hosts    []Host
	BasePort int
	// Voters, if set, gives the addresses outright, in place of Hosts and BasePort.
	Voters [][]string
	// WitnessHosts and WitnessVoters do the same for the witnesses. The first defaults to Hosts.
	WitnessHosts  []Host
	WitnessVoters [][]string
	// WitnessSlots is 5 or 6. It defaults to 6 if WitnessHosts have room for that, and is ignored beside WitnessVoters.
	WitnessSlots int
	// PodZones is for Voters that are pods. See [Config.PodZones].
	PodZones []string
	// AcceptsSharing lets the witnesses share several hosts with the data groups.
	AcceptsSharing bool
	// WitnessPairs is how many pairs share the groups, or with one witness to a group how many of those. It defaults to one for each 40.
	WitnessPairs int
	Settings
	// Unbundled is for a fleet whose files reach its voters in some other way, as on Kubernetes.
	Unbundled bool
	// NamesHeirs has the fleet name heirs wherever it has hosts to spare, now or later.
	NamesHeirs bool
	// Unenrolled leaves out the witnesses, as releases before them did. No command sets it: it is for tests of upgrades.
	Unenrolled bool
}

// Init writes a new fleet's folder. It never touches an existing fleet.
func Init(dir string, o Options) (*Config, error) {
	path := filepath.Join(dir, configFile)
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s exists already: use that fleet, or choose another --dir", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !IsEmpty(filepath.Join(dir, "data")) {
		return nil, fmt.Errorf("%s has voters' data but no %s: restore that file, or choose another --dir", dir, configFile)
	}
	if !IsEmpty(filepath.Join(dir, operatorDir)) {
		return nil, fmt.Errorf("%s has a fleet's keys, which a new fleet would overwrite: `muster pull` rebuilds "+
			"that fleet's folder. If an interrupted `muster init` left them, delete them",
			filepath.Join(dir, operatorDir))
	}
	c, err := o.Draft(dir)
	if err != nil {
		return nil, err
	}
	return c, c.create(!o.Unbundled, slices.Concat(o.Hosts, o.WitnessHosts)...)
}

// Draft lays out a new fleet and checks it, without writing anything.
func (o Options) Draft(dir string) (*Config, error) {
	const nameEntropy = 10 // base-32 digits
	if !o.Unenrolled {
		o.Witnesses = cmp.Or(o.Witnesses, DefaultWitnesses)
	}
	c := &Config{
		Dir: dir, Format: format, Name: "fleet-" + strings.ToLower(rand.Text()[:nameEntropy]),
		Groups: o.Groups, FirstGroups: o.Groups, Settings: o.Settings, Voters: o.Voters, WitnessVoters: o.WitnessVoters, PodZones: o.PodZones,
	}
	if !o.Unenrolled {
		c = c.AtNewestLevel()
	}
	c.choseRollCall = o.RollCall != "" || !c.runsInPods()
	c.Settings.fillDefaults()
	if o.NamesHeirs {
		c.Heirs = map[string][]string{}
	}
	shape := o.WitnessShape()
	if len(o.Hosts) == 0 {
		o.Hosts = []Host{{Name: DefaultHost}}
	}
	if len(o.WitnessHosts) == 0 {
		o.WitnessHosts = o.Hosts
	}
	for _, h := range o.WitnessHosts {
		if !slices.Contains(o.Hosts, h) {
			c.WitnessHosts = append(c.WitnessHosts, h.Name)
		}
	}
	c.AcceptsSharing = o.AcceptsSharing && c.HasWitnesses() && len(c.WitnessHosts) == 0
	x := o.Crossing()
	if x.Exists() || len(o.PodZones) > 0 {
		c.SecondSite = cmp.Or(c.SecondSite, "sync")
	}
	if c.Voters == nil && CheckGroups(c.Groups) == nil {
		c.Voters = x.placeAfter(nil, o.Groups, o.Hosts, cmp.Or(o.BasePort, DefaultBasePort))
		if c.HasWitnesses() && c.Settings.check() == nil {
			c.WitnessVoters = x.placeWitnesses(o.WitnessCount(), shape, o.WitnessHosts, cmp.Or(o.BasePort, DefaultBasePort))
			if o.BasePort >= firstUnprivilegedPort && slices.ContainsFunc(slices.Concat(c.WitnessVoters...), isPrivileged) {
				return nil, fmt.Errorf("the witnesses take the ports below the base port, and would need some below %d: give a higher --base-port", firstUnprivilegedPort)
			}
		}
	}
	c, err := c.withZones(slices.Concat(o.Hosts, o.WitnessHosts)...)
	if err != nil {
		return nil, err
	}
	if o.Voters == nil && !x.Exists() {
		c.numberBesideWitnesses(cmp.Or(o.BasePort, DefaultBasePort))
	}
	c.EncryptBackups = !o.Unenrolled && len(c.Voters) > 0 && c.NeedsTLS(HostOf(c.Addr(0, 0)))
	return c, c.CheckFenced()
}

const configText = `# A Muster fleet. "muster apply" publishes an edit, and voters read settings when they start.
format = %d

# The name can never change, and only "muster resize" may change the groups.
name = %q
groups = %d

# "auto": a group that lost its majority restarts by itself once all five slots
# answer and the evidence is clear. "manual": only on "muster recover".
%s

# What a voter does on an old backup or an outdated copy of its slot's disk.
# "refuse": wait for "muster replace". "rebuild": treat the disk as empty.
superseded_storage = %q

# For clients and HTTP reads: "auto" (required except on loopback), "required" or "off".
client_tls = %q
client_password = %q

# A group that holds this much answers OOM to writes that would grow it.
max_store_mib = %d

# The time between a busy group's rounds, from 1 to 10. A request waits half of it on
# average, and a longer one needs less CPU. Unless it is set, it follows how busy the machine is.
%s

# How long a busy leader may be silent before it is replaced, from 50 to 2000.
# Heartbeats and the other waits follow from it.
%s

# How long a write may be repeated with its ID, from 30 to 3600. Each costs 72 bytes for that
# time and up to 105 s more. Clients must stop repeating before it ends; the Go client asks, and does.
# It takes effect once all five voters of a group are of a release that knows it.
%s

# One row a group: the client addresses of slots 0 to 4. Each voter also listens
# on the next two ports, for peers and for HTTP.
voters = [
`

func (c *Config) renderEventBuffer() string {
	if c.EventBufferMiB == 0 {
		return ""
	}
	return fmt.Sprintf("\n# How much each group keeps of the events that consumers have yet to read.\nevent_buffer_mib = %d\n", c.EventBufferMiB)
}

// optional renders a setting as a comment, unless it is set.
func optional[T int64 | string](name string, value, usual T) string {
	if value == *new(T) {
		return fmt.Sprintf("# %s = %#v", name, usual)
	}
	return fmt.Sprintf("%s = %#v", name, value)
}

// render writes the file from a template, since an encoder would leave out the
// comments and the row for each group.
func (c *Config) render() []byte {
	var b bytes.Buffer
	rollCall := fmt.Sprintf("roll_call = %q", c.RollCall)
	if !c.choseRollCall {
		rollCall = "# " + rollCall
	}
	fmt.Fprintf(&b, configText, c.Format, c.Name, c.Groups,
		rollCall, c.SupersededStorage, c.ClientTLS, c.ClientPassword, c.MaxStoreMiB,
		optional("round_interval_ms", c.RoundIntervalMS, defaultRoundIntervalMS),
		optional("suspect_after_ms", c.SuspectAfterMS, defaultSuspectAfterMS),
		optional("id_window_seconds", c.IDWindowSeconds, defaultIDWindowSeconds))
	for group := range c.Voters {
		b.WriteString(c.renderRow(group) + "\n")
	}
	b.WriteString("]\n" + c.renderLevel() + c.renderEncryptBackups() + c.renderWitnesses() + c.renderVolume() + c.renderHealAfter() + c.renderEventBuffer() + c.renderTwoSites() + c.renderUnmarkedWrites() + c.renderFirstGroups() + c.renderZones() + c.renderKeyHomes() + c.renderCommandsLines() + c.renderHeirs())
	return b.Bytes()
}

func (c *Config) renderRow(group int) string {
	return fmt.Sprintf("  [%s], %s", quoted(c.Voters[group]), c.rowLabel(group))
}

func (c *Config) rowLabel(group int) string {
	if group >= c.Groups {
		return fmt.Sprintf("# group %d, retired", group)
	}
	return fmt.Sprintf("# group %d", group)
}

func (c *Config) renderVolume() string {
	if c.VolumeGiB == 0 {
		return ""
	}
	return fmt.Sprintf("\n# The size of each voter's volume. Kubernetes refuses a change once the manifests have been applied.\nvolume_gib = %d\n", c.VolumeGiB)
}

func (c *Config) renderHealAfter() string {
	if !c.namesHeirs() {
		return ""
	}
	return "\n# How long a voter must be silent before its heir takes over. It should outlast a reboot.\n" +
		optional("heal_after_seconds", c.HealAfterSeconds, defaultHealAfterSeconds) + "\n"
}

func (c *Config) renderUnmarkedWrites() string {
	if c.UnmarkedWrites == "" {
		return ""
	}
	return fmt.Sprintf("\n# `muster migrate` removes this.\nunmarked_writes = %q\n", c.UnmarkedWrites)
}

func (c *Config) renderFirstGroups() string {
	if !c.resized {
		return ""
	}
	return fmt.Sprintf("\n# It decides the owners of hash slots that have never moved, so it can never change.\nfirst_groups = %d\n", c.FirstGroups)
}

// quoted lists the elements of an array of strings.
func quoted(words []string) string { return `"` + strings.Join(words, `", "`) + `"` }

func (c *Config) renderEncryptBackups() string {
	if !c.EncryptBackups {
		return ""
	}
	return "\n# A backup or a salvage needs --recipient, or else --unencrypted.\nencrypt_backups = true\n"
}
