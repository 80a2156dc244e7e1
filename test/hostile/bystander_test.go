//go:build full

package hostile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// writes are what the bystander does: at least Count of them, for at least some time.
type writes struct {
	Addr, Fence     string
	Count           int
	Least, Patience time.Duration
}

// make returns the longest gap between two.
func (w writes) make(c *client) (gap time.Duration) {
	for began, last := time.Now(), time.Now(); w.Count > 0 || time.Since(began) < w.Least; w.Count-- {
		c.must("SESSION.TOUCH", "bystander", w.Fence, "-1")
		gap, last = max(gap, time.Since(last)), time.Now()
		time.Sleep(time.Millisecond)
	}
	return gap
}

const bystanderVariable = "HOSTILE_BYSTANDER"

// inAnotherProcess starts a bystander, and returns a function that has it connect and make the writes.
// In the process of a crowd, it would wait for a thread behind thousands of goroutines.
func (w writes) inAnotherProcess(t testing.TB) func() time.Duration {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), bystanderVariable+"=1"), &stdout, &stderr
	stdin, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	return func() (gap time.Duration) {
		json.NewEncoder(stdin).Encode(w)
		if cmd.Wait() != nil || json.Unmarshal(stdout.Bytes(), &gap) != nil {
			panic(setback{fmt.Errorf("the bystander failed: %.200s", &stderr)})
		}
		return gap
	}
}

func TestMain(m *testing.M) {
	var w writes
	if os.Getenv(bystanderVariable) == "" {
		m.Run()
	} else if json.NewDecoder(os.Stdin).Decode(&w) == nil {
		json.NewEncoder(os.Stdout).Encode(w.make(dial(w.Addr, w.Patience)))
	}
}
