//go:build full

package hostile

import (
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A usage string cannot say that one command holds others, so transactions are built here.

// atomic returns a SESSION.ATOMIC of one write to the target, or of many creates.
func (a *arguments) atomic() []string {
	if a.random.IntN(2) == 0 {
		write := []string{"SESSION.TOUCH", a.key, a.fence, "3600000"}
		return slices.Concat([]string{"SESSION.ATOMIC", a.key, strconv.Itoa(len(write))}, write, []string{"ID", datedSerial})
	}
	create := []string{"4", "SESSION.CREATE", "{atomic}" + serial, "owner", megabyte[:pick(a.random, 0, 4<<10)]}
	return slices.Concat([]string{"SESSION.ATOMIC", "{atomic}"}, slices.Repeat(create, 200), []string{"ID", datedSerial})
}

// transaction returns MULTI and EXEC around one command, many times over, perhaps after a WATCH.
func (a *arguments) transaction() (all [][]string) {
	if a.random.IntN(2) == 0 {
		all = append(all, a.command("WATCH"))
	}
	queued := a.command(pick(a.random, commands...))
	times := min(pick(a.random, 2, 20, 5000), 1+(4<<20)/len(frame(nil, queued...)))
	return slices.Concat(all, [][]string{{"MULTI"}}, slices.Repeat([][]string{queued}, times), [][]string{{"EXEC"}})
}

// Each is just within the bounds on a transaction, or far beyond them.
func TestTheHeaviestTransactionsAreHarmless(t *testing.T) {
	g := newGroup(t)
	for _, c := range []struct {
		target, times int
		command       string
	}{
		{0, 23, "SESSION.TOUCH key fence 3600000"},
		{0, 5000, "SESSION.TOUCH key fence 3600000"},
		{1, 23, "GET key"},
		{1, 5000, "GET key"},
		{3, 5000, "INCR {t}key"},
	} {
		g.expectHarmless(func(client *client) *attack {
			key, fence := targets[c.target].prepare(client)
			queued := strings.Fields(strings.NewReplacer("key", key, "fence", fence).Replace(c.command))
			return &attack{target: targets[c.target], commands: slices.Concat(
				[][]string{{"MULTI"}}, slices.Repeat([][]string{queued}, c.times), [][]string{{"EXEC"}})}
		})
	}
}
