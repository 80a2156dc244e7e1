package server

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"
)

// Every group of these tests passes its clients to porters and back.
func init() { restless = "yes" }

// asides need a porter to visit the voter.
var asides = []string{"CLUSTER SLOTS", "INFO", "CLIENT LOGTIME", "SESSION.GROUPS", "SET big " + strings.Repeat("v", 9000), "NONSENSE", "EXPIRED.SUBSCRIBE b billing", "EXPIRED.NOTIFY b billing"}

func TestPipelinesKeepTheirOrderAsTheyPassBetweenThreads(t *testing.T) {
	g := newGroup(t, secured)
	g.form()
	attempt := 0
	g.withLeader(func(leader int) error {
		attempt++
		var clients sync.WaitGroup
		errs, began := make([]error, 8), time.Now()
		for i := range errs {
			c, key := g.dial(leader, true), fmt.Sprint("n", attempt, "-", i)
			clients.Go(func() {
				errs[i] = c.check("AUTH "+g.password, "+OK")
				for n := 0; errs[i] == nil && (n < 20*len(asides) || time.Since(began) < 9*restlessEvery); n += 20 {
					errs[i] = c.count(key, n, 20, asides[n/20%len(asides)])
				}
			})
		}
		clients.Wait()
		return errors.Join(errs...)
	})
}

// count sends so many increments, each in a packet of its own, and then another command whose reply it skips.
func (c client) count(key string, from, times int, aside string) error {
	for range times {
		io.WriteString(c, "INCR "+key+"\r\n")
	}
	io.WriteString(c, aside+"\r\nECHO end\r\n")
	for n := from + 1; n <= from+times; n++ {
		if err := c.check("", fmt.Sprint(":", n, "\r")); err != nil {
			return err
		}
	}
	for {
		if line, err := c.replies.ReadString('\n'); err != nil || line == "end\r\n" {
			return err
		}
	}
}
