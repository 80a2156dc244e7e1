package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestALogThatIsNotReadDropsAndCounts(t *testing.T) {
	const line, lines = "a line of the log\n", maxQueued / 4
	reader, pipe := io.Pipe()
	w := New(pipe)
	for range lines {
		io.WriteString(w, line)
	}
	go func() {
		w.Flush(time.Hour)
		pipe.Close()
	}()
	log, _ := io.ReadAll(reader)
	kept, dropped := strings.Count(string(log), line), 0
	for _, notice := range strings.Split(string(log), `"lines":`)[1:] {
		var n int
		fmt.Sscanf(notice, "%d", &n)
		dropped += n
	}
	if dropped == 0 || kept+dropped != lines {
		t.Errorf("of %d lines, it kept %d and counted %d as dropped", lines, kept, dropped)
	}
}
