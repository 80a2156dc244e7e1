package routes

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
)

func sampleMessage(defaults []Route) message {
	r := elected(defaults[1], 2)
	r.Members[0], r.Members[4] = "elsewhere:9000", ""
	return message{
		routes:  []groupRoute{{1, &r}},
		total:   7,
		digest:  &digest{isAnswer: true, sums: [buckets]uint32{1, 2, 3}},
		seeking: []groupAddr{{2, "here:1"}},
		seen:    []groupAddr{{0, "there:2"}},
	}
}

func TestTheLargestRouteFitsInADatagram(t *testing.T) {
	defaults := testDefaults(16384, 7000)
	c := newCodec(testKey, defaults)
	r := Route{Stamp: Stamp{Era: math.MaxUint64, Term: math.MaxUint64 - 1, Roster: math.MaxUint64}, Leader: 4}
	for slot := range slots {
		r.Members[slot] = strings.Repeat("x.", maxAddr)[:maxAddr-len("x:7000")-2] + "xxx:7000"
	}
	for _, want := range []message{{routes: []groupRoute{{16383, &r}}}, sampleMessage(defaults)} {
		datagram := c.encode(want)[0]
		got, err := c.decode(datagram)
		if err != nil || len(datagram) > maxDatagram || !reflect.DeepEqual(got, want) {
			t.Errorf("%d bytes gave %+v, %v; want %+v", len(datagram), got, err, want)
		}
	}
}

func TestOnlyTheFleetsKeyIsHeard(t *testing.T) {
	defaults := testDefaults(3, 7000)
	c := newCodec(testKey, defaults)
	datagram := c.encode(sampleMessage(defaults))[0]
	forgeries := newCodec([]byte("another fleet's"), defaults).encode(sampleMessage(defaults))
	for i := range datagram {
		flipped := slices.Clone(datagram)
		flipped[i] ^= 1
		forgeries = append(forgeries, flipped, datagram[:i])
	}
	for _, forgery := range forgeries {
		if _, err := c.decode(forgery); !errors.Is(err, errForged) {
			t.Fatalf("%x: got %v", forgery, err)
		}
	}
}

// FuzzDatagram signs its input, to get past the first check.
func FuzzDatagram(f *testing.F) {
	defaults := testDefaults(3, 7000)
	c := newCodec(testKey, defaults)
	sample := sampleMessage(defaults)
	for _, m := range []message{sample, {routes: sample.routes}, {seeking: sample.seeking, seen: sample.seen}} {
		datagram := c.encode(m)[0]
		f.Add(datagram[:len(datagram)-macSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		body = slices.Clip(body[:min(len(body), maxDatagram-macSize)])
		m, err := c.decode(append(body, c.signature(body)...))
		if err != nil {
			return
		}
		for _, datagram := range c.encode(m) {
			if again, err := c.decode(datagram); err != nil || !reflect.DeepEqual(again, m) {
				t.Fatalf("%+v came back as %+v, %v", m, again, err)
			}
		}
		n := newNode(Config{Layout: Layout{Defaults: defaults}}, rand.New(rand.NewPCG(1, 1)), 0)
		n.seek(0, true)
		c.encode(n.receive(0, m))
		n.work(maxRepairGap)
		for group, r := range n.current.listed {
			if !r.usable() {
				t.Fatalf("group %d has the route %+v", group, r)
			}
		}
	})
}

// Every voter would list such a group with no node, at which a new client gives up on the whole fleet.
func TestARouteWithAMalformedAddressIsNotUsable(t *testing.T) {
	for addr, want := range map[string]bool{"a:7000": true, "[::1]:7000": true, "?": false, "a:0": false, `[::1%"]:7000`: false} {
		for slot := range 2 {
			r := Route{Members: [slots]string{"b:7000"}}
			r.Members[slot] = addr
			if r.usable() != want {
				t.Errorf("with %q in slot %d, usable is %v", addr, slot, !want)
			}
		}
	}
}

// A plan refuses more claims than fit, but two plans at once each see only their own.
func TestOpenBugARouteWithManyClaimsNeedsIPFragments(t *testing.T) {
	defaults, m := testDefaults(2, 7000), keyspace.Even(2)
	for hashSlot := 0; hashSlot < 4*maxClaims/3-4; hashSlot += 2 { // twice what one plan may give
		m = m.With(keyspace.Range{First: hashSlot, Last: hashSlot, Group: 1, Epoch: 1})
	}
	r := owning(defaults[1], 1, m)
	size := len(newCodec(testKey, defaults).encode(message{routes: []groupRoute{{1, &r}}})[0])
	openbug.Shows(t, size > 1500, "a route takes a datagram of %d bytes", size)
}
