package backup

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

const (
	// A backup has the first format that can hold it. repliesFormat added remembered replies, and salvage.go has the third.
	// levelsFormat keeps a build that does not check a backup's feature level from emptying a fleet that could not load it.
	firstFormat, repliesFormat, levelsFormat = 1, 2, 4

	manifestFile = "manifest.json"
	sumsFile     = "SHA256SUMS"
	// longestManifest allows for a salvage that has each hash slot twice.
	longestManifest = 2*keyspace.MaxDescentBytes + 64<<20
)

// A Manifest describes a backup. It is never encrypted, and says nothing of any one session.
type Manifest struct {
	Format int `json:"format"`
	// Salvage marks one, from levelsFormat on.
	Salvage bool `json:"salvage,omitzero"`
	// Fleet is the name of the fleet that the backup came from. It is only for people.
	Fleet string `json:"fleet"`
	// Formations are those of its groups, as far as their witnesses showed them.
	Formations []witness.Formation `json:"formations,omitempty"`
	// Recipients are the age keys for which the files are encrypted, if they are.
	Recipients []string `json:"recipients,omitempty"`
	// RecordsDoubt is set if the writer marked each part that may have a session which has come back. Otherwise any part may.
	RecordsDoubt bool `json:"records_doubt,omitzero"`
	// Parts are in the order in which the groups were cut, except that those which are in doubt come first.
	// Of two sessions that carry one alias, the one in the later part keeps it.
	Parts Parts `json:"parts"`
	// Signer is the key of the operator who made the backup. Earlier releases signed none.
	Signer    ed25519.PublicKey `json:"signer,omitempty"`
	Signature []byte            `json:"signature,omitempty"`
}

// Parts has at most one for each group.
type Parts []Part

// UnmarshalJSON refuses more than a fleet can have, before they have taken memory.
func (all *Parts) UnmarshalJSON(text []byte) error {
	return bounded.DecodeList(text, keyspace.HashSlots, all)
}

// A Part is the file of one group.
type Part struct {
	Group int       `json:"group"`
	CutAt time.Time `json:"cut_at"`
	// HashSlots are the group's. Each hash slot is in exactly one part.
	HashSlots []keyspace.Range `json:"hash_slots"`
	Sessions  int              `json:"sessions"`
	// Counter is at least every version, fence and token that the group had given out. See [Blur].
	Counter uint64 `json:"counter"`
	// Level is the feature level that the group had. It is zero if release 7 or earlier made the cut.
	Level int `json:"feature_level,omitzero"`
	// HasReplies is set if the file has the reply to every write that could still be repeated at the cut.
	HasReplies bool `json:"has_replies,omitzero"`
	// DatedIDs is set if the group kept a horizon of IDs. Births then covers every dated ID that it had applied.
	DatedIDs bool          `json:"dated_ids,omitzero"`
	Births   writeid.Spans `json:"births,omitempty"`
	// AwaitsRepair is set if the group was closed to aliases at the cut. A recovery may then have
	// brought back a session in it, with an alias that has since passed to another.
	AwaitsRepair bool `json:"awaits_repair,omitzero"`
	// MayHideReturn is set if a recovery below feature level 4, which closes nothing, may have done the same.
	MayHideReturn bool `json:"may_hide_return,omitzero"`
	// Last is where the log ended, in a salvage.
	Last storage.EntryID `json:"last,omitzero"`
	// Descent is which writes it includes, in a salvage.
	Descent keyspace.Descent `json:"descent,omitzero"`

	File   string `json:"file"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`

	verified blockSums
	// itemsLevel is what the items need that have been read. The last release's command can copy a group that is above its own level.
	itemsLevel int
}

// NeededLevel returns the feature level that the part needs, as far as its manifest and the reading of its file have shown.
func (p *Part) NeededLevel() int { return max(p.Level, p.itemsLevel) }

// inDoubt reports whether the part may have a session that has come back.
func (p *Part) inDoubt() bool { return p.AwaitsRepair || p.MayHideReturn }

// Blur returns a bound on a group's counter. The counter itself may be the newest session's fence, and a manifest is never encrypted.
// The bound does not overtake the clock, by which a later recovery outnumbers whatever a restored group has given out.
func Blur(counter uint64, wall time.Time) uint64 {
	const step = 1 << 24
	bound := (counter/step + 1) * step
	if now := uint64(max(wall.UnixMicro(), 0)); now > counter {
		return min(bound, now)
	}
	return max(bound, counter) // a bound that has overflowed is no use
}

// Encrypted reports whether reading the sessions takes an identity.
func (m *Manifest) Encrypted() bool { return len(m.Recipients) > 0 }

// Totals returns the number of sessions, the size of the files, and the greatest counter.
func (m *Manifest) Totals() (sessions int, bytes int64, counter uint64) {
	for _, p := range m.Parts {
		sessions, bytes, counter = sessions+p.Sessions, bytes+p.Bytes, max(counter, p.Counter)
	}
	return sessions, bytes, counter
}

// Level returns the feature level that a fleet needs to hold all the parts, and to take every write that theirs took.
func (m *Manifest) Level() int {
	level := session.FloorLevel
	for _, p := range m.Parts {
		level = max(level, p.NeededLevel())
	}
	return level
}

// Births covers every dated ID that the fleet had applied, and reports whether any of its groups refused undated ones.
func (m *Manifest) Births() (births writeid.Spans, datedIDs bool) {
	for _, p := range m.Parts {
		datedIDs = datedIDs || p.DatedIDs
		for _, span := range p.Births {
			births.Add(span)
		}
	}
	return births, datedIDs
}

func (m *Manifest) fileOf(group int) string {
	name := fmt.Sprintf("group-%04d.sessions", group)
	if m.Encrypted() {
		name += ".age"
	}
	return name
}

// files returns the names of all of a backup's files, in the order in which they are finished.
func (m *Manifest) files() (names []string) {
	for _, p := range m.Parts {
		names = append(names, p.File)
	}
	return append(names, manifestFile, sumsFile)
}

// sums returns the contents of sumsFile, given those of manifestFile.
func (m *Manifest) sums(manifest []byte) (text []byte) {
	for _, p := range m.Parts {
		text = fmt.Appendf(text, "%s  %s\n", p.SHA256, p.File)
	}
	return fmt.Appendf(text, "%x  %s\n", sha256.Sum256(manifest), manifestFile)
}

// maxCounter is far above the wall clock in microseconds, and far enough below what a version can hold.
const maxCounter = 1 << 61

// check verifies that the parts name their own files, and together are a whole fleet.
func (m *Manifest) check() error {
	var all []keyspace.Range
	covered := 0
	for _, p := range m.Parts {
		if p.File != m.fileOf(p.Group) || p.Sessions < 0 || p.Counter > maxCounter || keyspace.CheckRanges(p.HashSlots) != nil ||
			slices.ContainsFunc(p.Births, func(s writeid.Span) bool { return !s.Valid() }) {
			return fmt.Errorf("its entry for group %d is malformed", p.Group)
		}
		for _, r := range p.HashSlots {
			all, covered = append(all, r), covered+r.Len()
		}
	}
	slices.SortFunc(all, func(a, b keyspace.Range) int { return a.First - b.First })
	if !m.IsSalvage() && (keyspace.CheckRanges(all) != nil || covered != keyspace.HashSlots) {
		return errors.New("its groups do not cover every hash slot exactly once")
	}
	return nil
}

// quoteNames quotes those that are not one plain word. Whoever can write a manifest could otherwise put lines and terminal codes into a plan.
func (m *Manifest) quoteNames() {
	quote := func(name string) string {
		if strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' }) {
			return strconv.QuoteToASCII(name)
		}
		return name
	}
	m.Fleet = quote(m.Fleet)
	for i, recipient := range m.Recipients {
		m.Recipients[i] = quote(recipient)
	}
}

// holds reports whether a hash slot belongs in this part.
func (p *Part) holds(hashSlot int) bool {
	i, _ := slices.BinarySearchFunc(p.HashSlots, hashSlot, func(r keyspace.Range, hashSlot int) int { return r.Last - hashSlot })
	return i < len(p.HashSlots) && p.HashSlots[i].First <= hashSlot
}
