package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/store/memory"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

const (
	// DefaultMaxStoreMiB suits a few large groups.
	DefaultMaxStoreMiB = 2048

	defaultRoundIntervalMS, longestRoundIntervalMS = 4, 10

	shortestIDWindowSeconds, defaultIDWindowSeconds, longestIDWindowSeconds = 30, 120, 3600

	shortestSuspectAfterMS, defaultSuspectAfterMS, longestSuspectAfterMS = 50, 140, 2000

	shortestHealAfterSeconds, defaultHealAfterSeconds, longestHealAfterSeconds = 1, 600, 365 * 24 * 3600

	largestStoreMiB, largestVolumeGiB = 1 << 20, 1 << 20
)

// Settings are the choices in fleet.toml that an operator may change. A voter
// reads them when it starts. Empty fields mean the defaults.
type Settings struct {
	// With "manual", a group that has lost its majority waits for `muster recover`, so an operator decides even when old or
	// copied disks look like a power cut. It is off because voters on their own disks must rejoin unaided (promise 4), which
	// takes an empty group 1.4 s. Turn it on if the witnesses' disks may be restored or copied without your knowledge. See
	// journal/roll-call.md and journal/bugs/rollback-that-no-mark-shows.md.
	RollCall string `toml:"roll_call"` // "auto", "manual" or "fenced"
	// With "rebuild", a voter on an old copy of its own disk sets that aside and rejoins with no `muster replace`: in 0.6 s, if
	// its group is empty. It is off so that a process on copied data stays refused until an operator names it
	// (promise 3). Turn it on if volumes are routinely restored from snapshots, and no operator is at hand. See
	// journal/bugs/a-refused-copy-is-rebuilt.md.
	SupersededStorage string `toml:"superseded_storage"` // "refuse" or "rebuild"
	// For these two, "required" protects clients on loopback too, and "off" admits those that cannot use TLS, or send a
	// password, from anywhere. Both are off because "auto" lets a trial on one machine work with
	// no set-up, and still protects every other address. Choose "required" on a machine that others share, and "off" only on
	// a network that you trust. No journal entry is about it; the nearest is journal/users.md.
	ClientTLS       string `toml:"client_tls"`      // "auto", "required" or "off"
	ClientPassword  string `toml:"client_password"` // "auto", "required" or "off"
	MaxStoreMiB     int64  `toml:"max_store_mib"`
	RoundIntervalMS int64  `toml:"round_interval_ms"`
	SuspectAfterMS  int64  `toml:"suspect_after_ms"`
	IDWindowSeconds int64  `toml:"id_window_seconds"`
	EventBufferMiB  int64  `toml:"event_buffer_mib"`
	// HealAfterSeconds is how long a voter is silent before its heir takes over. See heirs.go.
	HealAfterSeconds int64 `toml:"heal_after_seconds"`
	// With "async", a fleet in two zones is laid out like any other, so a write need not cross between them, and a group outlives
	// the zone that lacks its majority and its witnesses'. It is off because the other zone's loss can then take saved
	// writes along. Choose it only for sessions that can be made again. Empty means "sync". See journal/two-sites.md.
	SecondSite string `toml:"second_site"`
	// VolumeGiB is the size of a data voter's volume on Kubernetes. It is written down because a StatefulSet's cannot change.
	VolumeGiB int64 `toml:"volume_gib"`
	// UnmarkedWrites is in the files of fleets that have no witnesses yet. See [Config.WaivesMarks].
	UnmarkedWrites string `toml:"unmarked_writes"`
	// Witnesses is how many keep a record of each group. With 1 a fleet runs five processes fewer for each 40 groups. That is
	// off because such a witness's outage stops its groups. Choose it only where those processes cost too much. It is 0
	// in a fleet of an earlier release that has not been enrolled. See journal/witnesses.md.
	Witnesses int64 `toml:"witnesses"`
}

// byName returns the settings by their names in fleet.toml.
func (s Settings) byName() map[string]any {
	values := map[string]any{}
	for field, value := range reflect.ValueOf(s).Fields() {
		values[field.Tag.Get("toml")] = value.Interface()
	}
	return values
}

// FencedRollCall reports whether a group restarts beside three voters that are not known to be dead.
//
// That saves a `recover` where addresses vanish with their pods. It is off because three copies could then become ready beside
// three originals that are paused for a minute, though no write would be lost.
// Turn it on if the network gives no evidence of death. See journal/witness-founding.md.
func (c *Config) FencedRollCall() bool { return c.RollCall == "fenced" && !c.LacksThirdSite() }

// CheckPodNetwork returns an error until an operator has chosen what three voters at new addresses are to do, since that is usual there.
func (c *Config) CheckPodNetwork() error {
	if c.choseRollCall {
		return nil
	}
	return fmt.Errorf(`on the pods' network, three pods of a group that are made anew look like copies of three that are paused. `+
		`Add one line to %s: roll_call = "fenced" restarts such a group after a minute, and is recommended; `+
		`roll_call = "auto" has it wait for `+"`muster recover`", c.path(configFile))
}

func (s Settings) checkFenced() error {
	if s.RollCall == "fenced" && s.Witnesses == 0 {
		return errors.New(`roll_call = "fenced" needs witnesses to do the fencing, and this fleet has none: use "auto"`)
	}
	return nil
}

// ManualRollCall reports whether every roll call needs an operator's order.
func (s Settings) ManualRollCall() bool { return s.RollCall == "manual" }

// RebuildSuperseded reports whether a slot's superseded storage counts as empty.
func (s Settings) RebuildSuperseded() bool { return s.SupersededStorage == "rebuild" }

// MaxStoreBytes is the size at which a group refuses writes that would grow it.
func (s Settings) MaxStoreBytes() int64 { return s.MaxStoreMiB << 20 }

// RoundInterval is the time between a busy leader's rounds, or zero if that follows the load.
func (s Settings) RoundInterval() time.Duration {
	return time.Duration(s.RoundIntervalMS) * time.Millisecond
}

// SuspectAfter is how long a busy leader may be silent before it is replaced.
func (s Settings) SuspectAfter() time.Duration {
	return time.Duration(cmp.Or(s.SuspectAfterMS, defaultSuspectAfterMS)) * time.Millisecond
}

// IDWindow is how long a write's ID is remembered at least.
func (s Settings) IDWindow() time.Duration {
	return time.Duration(cmp.Or(s.IDWindowSeconds, defaultIDWindowSeconds)) * time.Second
}

// HealAfter is how long a voter must be silent before its heir claims the slot.
func (s Settings) HealAfter() time.Duration {
	return time.Duration(cmp.Or(s.HealAfterSeconds, defaultHealAfterSeconds)) * time.Second
}

// VoterMemoryMiB is the memory that one voter may come to use, and so the limit to give its container.
func (s Settings) VoterMemoryMiB() int64 { return memory.ForStore(s.MaxStoreBytes()).Total >> 20 }

// ReservedMemoryMiB is the part of that to set aside for each voter of a machine, and so what its container requests.
func (s Settings) ReservedMemoryMiB() int64 {
	return memory.ForStore(s.MaxStoreBytes()).Reserved() >> 20
}

// LeastDiskGiB is the disk that a voter with a full store may come to use: two snapshots and a log.
func (s Settings) LeastDiskGiB() int64 { return s.diskGiB(3) }

// AmpleDiskGiB also has room for the log that a recovery sets aside, while the store is at most two thirds full.
// It is never so small that a cloud would refuse to make the volume.
func (s Settings) AmpleDiskGiB() int64 { return max(s.diskGiB(4), 4) }

func (s Settings) diskGiB(stores int64) int64 { return (stores*s.MaxStoreMiB+1023)/1024 + 1 }

// NeedsTLS reports whether clients and HTTP reads must use TLS to reach a
// voter that is known by, or listens on, these hosts.
func (s Settings) NeedsTLS(hosts ...string) bool { return needed(s.ClientTLS, hosts) }

// AdmitsAnyone reports whether passwords are turned off by name.
func (s Settings) AdmitsAnyone() bool { return s.ClientPassword == "off" }

// NeedsPassword is like NeedsTLS, for the password of the fleet's own user, or root. Others need one unless AdmitsAnyone.
func (s Settings) NeedsPassword(hosts ...string) bool { return needed(s.ClientPassword, hosts) }

func needed(setting string, hosts []string) bool {
	if setting != "auto" {
		return setting != "off"
	}
	return slices.ContainsFunc(hosts, func(host string) bool { return !IsLoopback(host) })
}

// IsLoopback reports whether host is certain to mean this machine. It resolves
// no names, so that voters and clients cannot disagree.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// IsForeignName reports whether a Host header has a name other than localhost and our own.
// Any site can point its name at 127.0.0.1, and a browser then lets it read what is served there.
func IsForeignName(header, own string) bool {
	host := (&url.URL{Host: header}).Hostname()
	_, err := netip.ParseAddr(host)
	return err != nil && host != "" && !strings.EqualFold(host, "localhost") && !strings.EqualFold(host, own)
}

func (s *Settings) fillDefaults() {
	s.RollCall = cmp.Or(s.RollCall, "auto")
	s.SupersededStorage = cmp.Or(s.SupersededStorage, "refuse")
	s.ClientTLS = cmp.Or(s.ClientTLS, "auto")
	s.ClientPassword = cmp.Or(s.ClientPassword, "auto")
	s.MaxStoreMiB = cmp.Or(s.MaxStoreMiB, DefaultMaxStoreMiB)
}

func (s Settings) check() error {
	return errors.Join(
		between("max_store_mib", s.MaxStoreMiB, 1, largestStoreMiB),
		between("event_buffer_mib", cmp.Or(s.EventBufferMiB, 1), 1, session.DefaultEventBufferMiB+s.MaxStoreMiB/2), // sessions keep half of the store
		between("volume_gib", cmp.Or(s.VolumeGiB, 1), 1, largestVolumeGiB),
		between("id_window_seconds", cmp.Or(s.IDWindowSeconds, defaultIDWindowSeconds), shortestIDWindowSeconds, longestIDWindowSeconds),
		between("round_interval_ms", cmp.Or(s.RoundIntervalMS, defaultRoundIntervalMS), 1, longestRoundIntervalMS),
		between("suspect_after_ms", s.SuspectAfter().Milliseconds(), shortestSuspectAfterMS, longestSuspectAfterMS),
		between("heal_after_seconds", cmp.Or(s.HealAfterSeconds, defaultHealAfterSeconds), shortestHealAfterSeconds, longestHealAfterSeconds),
		between("witnesses", cmp.Or(s.Witnesses, DefaultWitnesses), 1, witness.MaxList),
		oneOf("roll_call", s.RollCall, "auto", "manual", "fenced"),
		s.checkFenced(),
		oneOf("second_site", cmp.Or(s.SecondSite, "sync"), "sync", "async"),
		oneOf("superseded_storage", s.SupersededStorage, "refuse", "rebuild"),
		oneOf("client_tls", s.ClientTLS, "auto", "required", "off"),
		oneOf("client_password", s.ClientPassword, "auto", "required", "off"),
	)
}

func oneOf(setting, value string, allowed ...string) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf(`%s is %q: it must be "%s"`, setting, value, strings.Join(allowed, `" or "`))
}

func between(name string, value, least, most int64) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %d: it must be from %d to %d", name, value, least, most)
	}
	return nil
}
