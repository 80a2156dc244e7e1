package storage

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

const (
	// These names are part of the format on disk.
	manifestName = "note"

	openSuffix         = ".open"
	closedSuffix       = ".closed"
	snapshotSuffix     = ".snapshot"
	replySegmentSuffix = ".annex"
	saltsSuffix        = ".salts"
	newSuffix          = ".new"
	spareSuffix        = ".spare"
	goneSuffix         = ".gone"
	asideSuffix        = ".aside"
	unrescuedSuffix    = ".memos" + asideSuffix

	subdirDigits = 16
)

// fileName names a file of a log. Segments count from 0 in each series, and so do snapshots.
// The caller numbers the reply segments.
type fileName struct {
	series, number uint64
	suffix         string
}

func (n fileName) String() string {
	return fmt.Sprintf("%04d-%08d%s", n.series, n.number, n.suffix)
}

func parseFileName(name string) (n fileName, ok bool) {
	stem, suffix, _ := strings.Cut(name, ".")
	series, number, _ := strings.Cut(stem, "-")
	n.series, _ = strconv.ParseUint(series, 10, 64)
	n.number, _ = strconv.ParseUint(number, 10, 64)
	n.suffix = "." + suffix
	return n, n.kind() != 0 && n.String() == name
}

func (n fileName) with(suffix string) fileName {
	n.suffix = suffix
	return n
}

func (n fileName) compare(m fileName) int {
	return cmp.Or(cmp.Compare(n.series, m.series), cmp.Compare(n.number, m.number))
}

var kinds = map[string]kind{
	openSuffix: segmentKind, closedSuffix: segmentKind, snapshotSuffix: snapshotKind, replySegmentSuffix: replySegmentKind,
	saltsSuffix: saltsKind,
}

func (n fileName) kind() kind { return kinds[n.suffix] }

// salt derives a file's salt from its subdirectory's secret. Every file has a different one, so
// neither a misplaced file nor stale bytes of an earlier file can be mistaken for this file's.
func (n fileName) salt(secret uint64) uint64 {
	seed := append(make([]byte, 0, 32), byte(n.kind()))
	for _, v := range [...]uint64{secret, n.series, n.number} {
		seed = binary.LittleEndian.AppendUint64(seed, v)
	}
	sum := sha256.Sum256(seed)
	return binary.LittleEndian.Uint64(sum[:])
}

// isSubdir reports whether name is that of a complete subdirectory.
func isSubdir(name string) bool {
	return len(name) == subdirDigits && strings.Trim(name, "0123456789abcdef") == ""
}

// IsAside reports whether name is that of a subdirectory which was set aside.
func IsAside(name string) bool { return strings.HasSuffix(name, asideSuffix) && startsAsSubdir(name) }

// IsUnread is IsAside, unless a voter still reads that subdirectory's memos.
func IsUnread(name string) bool { return IsAside(name) && !strings.HasSuffix(name, unrescuedSuffix) }

func startsAsSubdir(name string) bool {
	return len(name) > subdirDigits && isSubdir(name[:subdirDigits])
}

// isLeftover reports whether name is that of a half-made or half-removed subdirectory.
func isLeftover(name string) bool {
	return (strings.HasSuffix(name, newSuffix) || strings.HasSuffix(name, goneSuffix)) && startsAsSubdir(name)
}

// logOffset is a point between two records of a series.
type logOffset struct {
	segment uint64
	offset  int64
}

func (p logOffset) before(q logOffset) bool {
	return p.segment < q.segment || p.segment == q.segment && p.offset < q.offset
}
