package fleet

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A voter listens on three consecutive ports, and is known by the first.
const (
	PeerOffset    = 1
	HTTPOffset    = 2
	PortsPerVoter = 3

	// DefaultBasePort is the first port used on each host.
	DefaultBasePort = 7000
	maxClientPort   = math.MaxUint16 - HTTPOffset
)

// Voter names one slot of one group.
type Voter struct {
	Group int `json:"group"`
	Slot  int `json:"slot"`
}

// String returns the name used for the voter's files, such as "g3-s1", or "w0-s1" in a witness.
func (v Voter) String() string { return fmt.Sprintf("%s-s%d", GroupLabel(v.Group), v.Slot) }

// GroupLabel returns the short name of a data group or a witness, such as "g3" or "w0".
func GroupLabel(group int) string {
	if w, ok := witness.Of(group); ok {
		return fmt.Sprint("w", w)
	}
	return fmt.Sprint("g", group)
}

// parseVoter is the inverse of [Voter.String].
func parseVoter(name string) (v Voter, ok bool) {
	var kind rune
	_, _ = fmt.Sscanf(name, "%c%d-s%d", &kind, &v.Group, &v.Slot) // the comparison below finds any error
	if kind == 'w' {
		v.Group = witness.Group(v.Group)
	}
	return v, v.String() == name && v.Group >= 0 && roster.Widest(v.Group).Has(v.Slot)
}

// All yields every voter of the data groups, group by group.
func (c *Config) All() iter.Seq[Voter] { return VotersOf(0, c.Groups) }

// Shape returns that of a data group or a witness. All of a fleet's witnesses have one shape.
func (c *Config) Shape(group int) roster.Shape {
	if !witness.Is(group) || len(c.WitnessVoters) == 0 {
		return roster.Five
	}
	return roster.ShapeOf(len(c.WitnessVoters[0]))
}

// VotersIn returns the voters of some data groups or witnesses, group by group.
func (c *Config) VotersIn(groups ...int) (voters []Voter) {
	for _, group := range groups {
		for slot := range c.Shape(group).Slots() {
			voters = append(voters, Voter{group, slot})
		}
	}
	return voters
}

// VotersOf yields the voters of the data groups from first up to, but not including, end.
func VotersOf(first, end int) iter.Seq[Voter] {
	return func(yield func(Voter) bool) {
		for i := first * Slots; i < end*Slots; i++ {
			if !yield(Voter{Group: i / Slots, Slot: i % Slots}) {
				return
			}
		}
	}
}

// HasGroup returns an error unless the fleet has this data group.
func (c *Config) HasGroup(group int) error {
	if group >= c.Groups && group < len(c.Voters) {
		return fmt.Errorf("group %d has been retired: this fleet's groups are 0 to %d", group, c.Groups-1)
	}
	if group < 0 || group >= c.Groups {
		return fmt.Errorf("there is no group %d: this fleet's groups are 0 to %d", group, c.Groups-1)
	}
	return nil
}

// Has returns an error unless the fleet has this data group and slot.
func (c *Config) Has(group, slot int) error {
	return cmp.Or(c.HasGroup(group), checkSlot(roster.Five, slot))
}

// HasVoter is like Has, but the voter may be a witness's.
func (c *Config) HasVoter(v Voter) error {
	if w, ok := witness.Of(v.Group); ok {
		return cmp.Or(c.HasWitness(w), checkSlot(c.Shape(v.Group), v.Slot))
	}
	return c.Has(v.Group, v.Slot)
}

func checkSlot(shape roster.Shape, slot int) error {
	if !shape.Has(slot) {
		return fmt.Errorf("there is no slot %d: a group's slots are 0 to %d", slot, shape.Slots()-1)
	}
	return nil
}

// Addr returns a voter's home address, as clients dial it. It is empty for a sixth slot that was added after this file was read.
func (c *Config) Addr(group, slot int) string {
	if slot == roster.SixthSlot && c.Shape(group) == roster.Five {
		return ""
	}
	return c.row(group)[slot]
}

// VotersOn returns the voters in service that a host runs, and so needs credentials for.
func (c *Config) VotersOn(host string) []Voter { return c.votersByHost()[host] }

func (c *Config) votersByHost() map[string][]Voter {
	voters := map[string][]Voter{}
	for v := range c.Everyone() {
		for _, addr := range c.Homes(v) {
			voters[HostOf(addr)] = append(voters[HostOf(addr)], v)
		}
	}
	return voters
}

// AddrsByHost returns the addresses at which each host may have a voter running, in retired groups too.
func (c *Config) AddrsByHost() map[string][]string {
	addrs := map[string][]string{}
	for _, addr := range c.everyHome() {
		addrs[HostOf(addr)] = append(addrs[HostOf(addr)], addr)
	}
	return addrs
}

func (c *Config) everyAddr() []string { return append(c.everyHome(), c.heirAddrs()...) }

func (c *Config) everyHome() []string {
	return slices.AppendSeq(slices.Concat(slices.Concat(c.Voters, c.WitnessVoters)...), maps.Values(c.SecondHomes))
}

// PeerPorts returns each peer port that the fleet uses: first those of a host that goes by one of some names,
// and then the rest in a random order. Those matter where each voter has a name of its own, and so may run on any machine.
func (c *Config) PeerPorts(host ...string) []uint16 {
	onHost := map[uint16]bool{}
	for name, addrs := range c.AddrsByHost() {
		for _, addr := range addrs {
			if _, port, err := SplitAddr(addr); err == nil {
				peer := uint16(port + PeerOffset)
				onHost[peer] = onHost[peer] || slices.Contains(host, name)
			}
		}
	}
	var first, rest []uint16
	for port, here := range onHost {
		if here {
			first = append(first, port)
		} else {
			rest = append(rest, port)
		}
	}
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return append(first, rest...)
}

// Peers returns the home addresses of a group's voters, by slot.
func (c *Config) Peers(group int) []string { return slices.Clone(c.row(group)) }

// Local reports whether every voter's home is on this machine's loopback.
func (c *Config) Local() bool {
	for v := range c.Everyone() {
		if !IsLoopback(HostOf(c.Addr(v.Group, v.Slot))) {
			return false
		}
	}
	return true
}

// DataDir returns where a voter keeps its storage unless told otherwise.
func (c *Config) DataDir(group, slot int) string {
	if witness.Is(group) { // apart, so that a restore of data/ leaves it alone
		return filepath.Join(c.Dir, "witness", Voter{group, slot}.String())
	}
	return filepath.Join(c.Dir, "data", Voter{group, slot}.String())
}

// UnlistedData returns the voters that have storage in the folder, though the file has no row for their groups.
// Even a retired group keeps its row, so the file is from before those groups were added.
func (c *Config) UnlistedData() (voters []Voter, _ error) {
	if err := c.CheckDataDisk(Voter{}); err != nil {
		return nil, err
	}
	dirs, err := os.ReadDir(filepath.Dir(c.DataDir(0, 0)))
	for _, dir := range dirs {
		if v, ok := parseVoter(dir.Name()); ok && !witness.Is(v.Group) && v.Group >= len(c.Voters) && c.HasData(v) {
			voters = append(voters, v)
		}
	}
	return voters, unlessAbsent(err)
}

// HasData reports whether there may be anything in a voter's default data directory.
func (c *Config) HasData(v Voter) bool { return !IsEmpty(c.DataDir(v.Group, v.Slot)) }

// LogPath returns where `muster up` keeps a voter's output.
func (c *Config) LogPath(v Voter) string { return filepath.Join(c.Dir, "logs", v.String()+".log") }

// slotOfRank is a plain rotation. Init chooses which host gets which slot so that
// this order spreads leaders evenly, also when a host has failed. A sixth slot comes last, so that adding it moves no leader.
func slotOfRank(group, rank int) int {
	if rank == roster.SixthSlot {
		return rank
	}
	if w, ok := witness.Of(group); ok {
		group = w
	}
	return (group + rank) % Slots
}

// SplitAddr takes a voter's client address apart.
func SplitAddr(addr string) (host string, port int, err error) {
	host, digits, err := net.SplitHostPort(addr)
	if err == nil {
		port, err = strconv.Atoi(digits)
	}
	if err != nil || !isHost(host) || port < 1 || port > maxClientPort {
		return "", 0, fmt.Errorf("%q is not a voter's address: write HOST:PORT, with a port from 1 to %d", addr, maxClientPort)
	}
	return host, port, nil
}

// JoinAddr is the inverse of SplitAddr.
func JoinAddr(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// HostOf returns the host of a client address, or "" if that is malformed.
func HostOf(addr string) string {
	host, _, _ := SplitAddr(addr)
	return host
}

// PeerAddr returns where the voter with this client address listens for peers.
// A malformed address yields one that cannot be dialled.
func PeerAddr(addr string) string { return offset(addr, PeerOffset) }

// HTTPAddr is like PeerAddr, for HTTP.
func HTTPAddr(addr string) string { return offset(addr, HTTPOffset) }

func offset(addr string, by int) string {
	host, port, err := SplitAddr(addr)
	if err != nil {
		return ""
	}
	return JoinAddr(host, port+by)
}

// SameHost reports whether two names are one to a certificate, which knows no case, and has an IP address as bytes.
func SameHost(a, b string) bool {
	ipA, ipB := net.ParseIP(a), net.ParseIP(b)
	return strings.EqualFold(a, b) || ipA != nil && ipA.Equal(ipB)
}

func isHost(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	labels := strings.Split(strings.ToLower(strings.ReplaceAll(host, "_", "-")), ".")
	return !slices.ContainsFunc(labels, func(label string) bool { return !isLabel(label) })
}

// checkAddresses verifies that every voter has three ports to itself.
func (c *Config) checkAddresses() error {
	type listener struct {
		host string
		port int
	}
	taken := make(map[listener]Voter, c.Groups*Slots)
	for group, addrs := range c.Voters {
		if len(addrs) != Slots {
			return fmt.Errorf("voters lists %d addresses for group %d: it must list %d", len(addrs), group, Slots)
		}
	}
	for v := range c.Everyone() {
		for _, addr := range c.Homes(v) {
			host, port, err := SplitAddr(addr)
			if err != nil {
				return fmt.Errorf("voter %v: %w", v, err)
			}
			for near := port - HTTPOffset; near <= port+HTTPOffset; near++ {
				if other, ok := taken[listener{host, near}]; ok {
					return fmt.Errorf("voters %v and %v overlap on %s: each needs its own port and the next two",
						other, v, addr)
				}
			}
			taken[listener{host, port}] = v
		}
	}
	return nil
}

// hostPart is HostOf for an address that has been checked, at a fraction of the cost.
func hostPart(addr string) string { return addr[:strings.LastIndexByte(addr, ':')] }
