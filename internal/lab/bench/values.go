package bench

import (
	"fmt"
	"strconv"

	"example.com/muster/internal/lab/bench/oracle"
)

// maxValueSize is the most that the store takes.
const maxValueSize = 1 << 20

func (l *Load) writesJSON() bool { return l.Values == "json" }

// appendValue appends what the write stamped stamp gives to a key.
func (l *Load) appendValue(buf []byte, identity, stamp uint64) []byte {
	size := l.ValueSize
	if l.VariedSizes {
		size = oracle.VariedSize(identity, size)
	}
	if l.writesJSON() {
		return oracle.AppendContext(buf, identity, stamp, size)
	}
	return oracle.AppendValue(buf, identity, stamp, size)
}

// sizeLimits bounds ValueSize.
func (l *Load) sizeLimits() (least, most int) {
	least, most = oracle.MinValueSize, maxValueSize
	if l.writesJSON() {
		least, most = oracle.MinContextSize, most/2 // since a context's size is not exact
	}
	if l.VariedSizes {
		least, most = least*4, most/oracle.MostTimes
	}
	return least, most
}

// valuesName differs between loads that could not use each other's sessions because of their values.
func (l *Load) valuesName() string {
	name := strconv.Itoa(l.ValueSize)
	if l.writesJSON() {
		name += "j"
	}
	if l.VariedSizes {
		name += "v"
	}
	return name
}

func (l *Load) describeValues() string {
	text := fmt.Sprint(l.ValueSize, " bytes")
	if l.writesJSON() {
		text = "about " + text + " of JSON"
	}
	if l.VariedSizes {
		text += " at the median"
	}
	return text
}
