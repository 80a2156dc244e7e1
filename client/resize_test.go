//go:build full

package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
)

// resize takes the fleet to so many groups, and starts or kills voters to match.
func (f *stormy) resize(groups int) {
	if groups > len(f.voters) {
		f.voters = append(f.voters, f.Enlarge(groups)...)
	}
	f.MustRun("resize", "--groups", strconv.Itoa(groups), "--linger", "0s")
	f.Reload()
	rig.Kill(slices.Concat(f.voters[groups:]...)...)
	f.voters = f.voters[:groups]
}

// resizes grows the fleet, retires one of its first groups, brings that back, and moves hash slots to and fro.
func (f *stormy) resizes() {
	const calm = 200 * time.Millisecond
	for _, groups := range []int{4, 1, 3} {
		time.Sleep(calm)
		f.resize(groups)
	}
	for i := range 12 {
		time.Sleep(calm / 4)
		f.MustRun("move", "--hash-slots", fmt.Sprintf("%d-%d", 1000*i, 1000*i+4000), "--to", strconv.Itoa(i%3))
	}
	time.Sleep(calm)
}

func TestWhatSurvivesFailoversSurvivesResizes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, *stormy){
		"every write counts once": everyWriteCountsOnce, "aliases stay unique": aliasesStayUnique,
		"a take-over misses nothing": takeOverMissesNothing, "every expiry is delivered": everyExpiryIsDelivered,
		"batches count once": batchesCountOnce, "searches miss nothing": searchesMissNothing, "puts and patches count once": putsAndPatchesCountOnce,
	} {
		t.Run(name, func(t *testing.T) {
			f := newStormy(t)
			f.trouble = (*stormy).resizes
			test(t, f)
		})
	}
}

func createMany(t *testing.T, c *client.Client, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint("pdu:", i))
		must(client.Bytes(c).Create(t.Context(), keys[i], "smf", nil))
	}
	return keys
}

// The client is never told MOVED by the group that it knew, since that has gone before it calls again.
func TestAnIdleClientFindsWhatARetiredGroupHad(t *testing.T) {
	f := newStormy(t)
	c := f.dial()
	keys := createMany(t, c, 20)
	for _, groups := range []int{1, 3} {
		f.resize(groups)
		ctx, cancel := context.WithTimeout(t.Context(), f.Patience)
		for _, key := range keys {
			must(client.Bytes(c).Get(ctx, key))
		}
		cancel()
	}
}

// Group 0 is listed, then is given a hash slot from group 1, and then group 1 is listed.
func TestAListingSkipsNothingThatMovesBehindIt(t *testing.T) {
	f := newStormy(t)
	c := f.dial()
	keys, listed, moved := createMany(t, c, 20), map[string]bool{}, false
	for info, err := range c.List(t.Context(), client.Filter{}) {
		if listed[must(info, err).Key] = true; !moved {
			f.MustRun("move", "--hash-slots", "8192-16000", "--to", "0")
			moved = true
		}
	}
	if len(listed) != len(keys) {
		t.Errorf("[listing] of %d sessions, it listed %v", len(keys), listed)
	}
}
