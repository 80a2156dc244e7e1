package frontend

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

// An edgeClient makes commands from their usage, with arguments at and just beyond every limit.
type edgeClient struct {
	*rand.Rand
	names []string
	usage map[string]string
}

var edgeWords = func() []string {
	words := []string{"", "-1", "0", "INHERIT", "BEFORE", "AFTER", "9223372036854775807", "-9223372036854775808"}
	for beyond := range int64(2) {
		for _, n := range []int64{session.MaxID, session.MaxKey, session.MaxValue} {
			words = append(words, "{k}"+strings.Repeat("x", int(n+beyond)-3))
		}
		for _, unit := range []time.Duration{time.Second, time.Millisecond} {
			longest := int64(session.MaxTTL/unit) + beyond
			words = append(words, strconv.FormatInt(longest, 10), strconv.FormatInt(longest+time.Now().UnixNano()/int64(unit), 10))
		}
	}
	return words
}()

func (c *edgeClient) command(name string) []string {
	words := []string{name}
	if name == "SESSION.ATOMIC" {
		words = append(words, "{k}")
		for range 1 + c.IntN(3) {
			part := c.command("SESSION." + []string{"CREATE", "UPDATE", "HANDOVER", "TOUCH", "DELETE", "GET"}[c.IntN(6)])
			words = append(append(words, strconv.Itoa(len(part))), part...)
		}
		return words
	}
	for i, group := range strings.Split(c.usage[name], "[") {
		times := 1
		if i > 0 {
			times = c.IntN(2)
		}
		if strings.Contains(group, "...") && c.IntN(4) == 0 {
			times = []int{2, 2 * session.MaxLabels, 2*session.MaxLabels + 1}[c.IntN(3)]
		}
		choices := strings.Split(strings.NewReplacer("]", "", ".", "").Replace(group), "|")
		var option []string
		for _, word := range strings.Fields(choices[c.IntN(len(choices))]) {
			option = append(option, c.argument(word))
		}
		if len(strings.Join(option, "")) < session.MaxValue || times < 2 {
			words = append(words, slices.Repeat(option, times)...)
		}
	}
	return words
}

func (c *edgeClient) argument(word string) string {
	switch {
	case word == strings.ToUpper(word):
		return word
	case c.IntN(5) == 0:
		return edgeWords[c.IntN(len(edgeWords))]
	case word == "key" || word == "alias":
		return "{k}" + strconv.Itoa(c.IntN(4))
	case word == "token":
		return []string{"INHERIT", "RESERVE"}[c.IntN(2)]
	case word == "side":
		return "AFTER"
	}
	return strconv.Itoa(1 + c.IntN(3))
}

// A write that a leader logs and its followers refuse would stop the group. The backend panics at one.
func FuzzNoCommandIsLoggedThatFollowersWouldRefuse(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	usage := map[string]string{}
	for name, cmd := range commandsByName() {
		if cmd.Kind != 0 && cmd.Kind.Writes() {
			usage[name] = cmd.Usage
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		c := &edgeClient{rand.New(rand.NewPCG(seed, 1)), slices.Sorted(maps.Keys(usage)), usage}
		s, b := newService(1, Config{})
		w := dial(s)
		for range 500 {
			words := c.command(c.names[c.IntN(len(c.names))])
			switch c.IntN(12) {
			case 0:
				words = []string{[]string{"MULTI", "EXEC", "EXEC"}[c.IntN(3)]}
			case 1:
				words = append([]string{"ONCE", c.argument("id")}, words...)
			case 2:
				at := c.IntN(len(words))
				words = slices.Delete(words, at, at+1)
			}
			w.send(frame(words...))
			w.serve(b)
			if w.read(); w.closed {
				w = dial(s)
			}
		}
		if b.store.Counter() == 0 {
			t.Error("nothing was written")
		}
	})
}
