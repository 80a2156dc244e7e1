package voter

import (
	"bufio"
	"fmt"
	"os"
	"time"
)

var (
	latenessFile    *bufio.Writer
	latenessFlushAt time.Duration
)

// recordLateness writes how late each Work of a leader is to a file in $MUSTER_LATENESS, for tools/lateness.
func recordLateness(v *Voter, now time.Duration) {
	l, dir := v.leader(), os.Getenv("MUSTER_LATENESS")
	if l == nil || dir == "" {
		return
	}
	if latenessFile == nil {
		f, err := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
		must(err)
		latenessFile = bufio.NewWriterSize(f, 1<<20)
	}
	if late := now - v.spare.Wake; late > 0 {
		busy := 0
		if l.dispatcher.Busy {
			busy = 1
		}
		fmt.Fprintln(latenessFile, now.Microseconds(), late.Microseconds(), busy, l.since.Microseconds())
	}
	if now > latenessFlushAt {
		latenessFlushAt = now + time.Second
		latenessFile.Flush()
	}
}
