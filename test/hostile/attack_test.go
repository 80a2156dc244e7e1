//go:build full

package hostile

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/store/session"
)

var (
	usages   = frontend.Usages()
	commands = slices.Sorted(maps.Keys(usages))
	megabyte = strings.Repeat("v", session.MaxValue)
)

// serial, at the start of an argument, is replaced by a number that no other command has had.
const serial = "############"

// datedSerial is replaced by an ID: the time, and then such a number.
const (
	datedSerial  = serial + roomForBirth
	roomForBirth = "@@@@@@@@@@@@@@"
)

// A target is a state of the store that makes some commands costly.
type target struct {
	name string
	// prepare brings the state about, and returns the key to aim at and its fence.
	prepare func(*client) (key, fence string)
}

var targets = []target{
	{"a session of 1 MiB", func(c *client) (string, string) { return "large", c.replace("large", megabyte) }},
	{"a plain key of 1 MiB", func(c *client) (string, string) {
		c.remove("plain")
		c.must("SET", "plain", megabyte)
		return "plain", "1"
	}},
	{"a session with all the tags it may have", func(c *client) (string, string) {
		var tags []string
		for i := range session.MaxLabels {
			tags = append(tags, "TAG", numbered(i, session.MaxKey), megabyte[:session.MaxKey])
		}
		key := megabyte[:session.MaxKey]
		return key, c.replace(key, "", tags...)
	}},
	{"a new key each time", func(*client) (string, string) { return serial, "1" }},
	{"many keys that expire at once", func(c *client) (string, string) { return c.expireTogether(100_000, ""), "1" }},
	{"large keys that expire at once", func(c *client) (string, string) { return c.expireTogether(40, megabyte), "1" }},
}

// numbered returns a word of some length that differs from the others only at its end.
func numbered(i, length int) string {
	n := strconv.Itoa(i)
	return megabyte[:max(0, length-len(n))] + n
}

// An attack is a few commands, which one connection or a crowd repeats as fast as it can.
type attack struct {
	seed   uint64
	target target
	crowd  crowd
	// greeting is what each connection sends once, before the commands.
	greeting, commands [][]string
	// deaf means that it reads no replies.
	deaf bool
	// unordered means that it has sent CLIENT UNORDERED.
	unordered bool
}

// newAttack prepares the attack with this seed. Consecutive seeds go through the
// command table, and each pass aims every command at a different target.
func newAttack(seed uint64, c *client) *attack {
	random := rand.New(rand.NewPCG(seed, 0))
	pass, index := int(seed)/len(commands), int(seed)%len(commands)
	targets := targetsOf(commands[index])
	a := &attack{
		seed: seed, target: targets[(pass+index)%len(targets)],
		deaf: random.IntN(8) == 0, unordered: random.IntN(4) == 0,
	}
	names := []string{commands[index]}
	for random.IntN(4) == 0 {
		names = append(names, pick(random, commands...))
	}
	args := newArguments(random, c, a.target)
	for _, name := range names {
		if name == "EXEC" {
			a.commands = append(a.commands, args.transaction()...)
		} else {
			a.commands = append(a.commands, args.command(name))
		}
	}
	return a
}

func (a *attack) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d, %v, on %s, deaf %v, unordered %v:", a.seed, a.crowd, a.target.name, a.deaf, a.unordered)
	for _, words := range slices.CompactFunc(slices.Clone(a.commands), slices.Equal) {
		fmt.Fprintf(&text, " %.20q (%d words, %d bytes)", words[:min(len(words), 8)], len(words), len(frame(nil, words...)))
	}
	return text.String()
}

// arguments fills in the placeholders of usage strings.
type arguments struct {
	random                     *rand.Rand
	key, fence, token, receipt string
}

const (
	alias    = "alias"
	consumer = "consumer"
)

func newArguments(random *rand.Rand, c *client, t target) *arguments {
	a := &arguments{random: random}
	c.must("EXPIRED.SUBSCRIBE", "anchor", consumer)
	c.must("EVENTS.SUBSCRIBE", "anchor", consumer)
	a.receipt = c.must("SESSION.REVOKE", "nobody", "spent", c.must("ALIAS.RESERVE", "spent", "nobody"))
	a.key, a.fence = t.prepare(c)
	c.releaseAlias()
	a.token = c.must("ALIAS.RESERVE", alias, a.key)
	return a
}

// command returns one random form of a command that fits in a frame. A
// placeholder has one style throughout, so that repetitions add up.
func (a *arguments) command(name string) []string {
	if name == "SESSION.ATOMIC" {
		return a.atomic()
	} else if name == "ONCE" {
		return a.once()
	}
	for {
		words, size, styles := []string{name}, 0, map[string]func(int) string{}
		usage := strings.Replace(usages[name], "[label]...", labelsOf(name), 1)
		usage = strings.Replace(usage, "filter", "AND 127"+strings.Repeat(" GE name 1", 127), 1)
		usage = strings.Replace(usage, " when]", pick(a.random, " AFTER ms", " AT unix-ms")+" [EVERY 10 [TIMES n]]]", 1)
		for i, word := range expand(a.random, parseUsage(usage)) {
			if word != strings.ToUpper(word) {
				if styles[word] == nil {
					styles[word] = a.style(name, word)
				}
				word = styles[word](i)
			}
			words, size = append(words, word), size+len(word)
		}
		if size < session.MaxValue+32*session.MaxKey {
			return words
		}
	}
}

// labelsOf returns the usage of the labels that a write is given.
func labelsOf(command string) string {
	const edits = "[TAG name value]... [UNTAG name]... [ALIAS alias token]... [UNALIAS alias]... [TIMER name when]... [UNTIMER name]..."
	switch command {
	case "SESSION.CREATE":
		return "[TAG name value]... [ALIAS alias token]... [TIMER name when]..."
	case "SESSION.PUT", "SESSION.PATCH":
		return "[" + strings.Repeat("ADDTAG T name ", session.MaxValues-2) + "] " + edits
	}
	return edits
}

// style returns a way to fill in a placeholder, given its position in the command.
func (a *arguments) style(command, placeholder string) func(position int) string {
	oneOf := func(choices ...string) func(int) string {
		choice := pick(a.random, choices...)
		return func(int) string { return choice }
	}
	switch placeholder {
	case "key", "anchor":
		return oneOf(a.key)
	case "fence":
		return oneOf(a.fence)
	case "value", "message", "element", "pivot":
		return oneOf("", "1", megabyte[:session.MaxKey], megabyte[:40<<10], megabyte)
	case "name", "owner", "new-owner":
		length := pick(a.random, 1, 8, session.MaxKey)
		return func(position int) string { return numbered(position, length) }
	case "field":
		if length := pick(a.random, 0, 1, session.MaxKey); length > 0 {
			return func(position int) string { return numbered(position, length) }
		}
		return oneOf("1")
	case "offset", "length":
		return oneOf("0")
	case "side":
		return oneOf("BEFORE", "AFTER")
	case "start", "index":
		return oneOf("0", "-1")
	case "alias":
		if command == "ALIAS.RELEASE" {
			return oneOf("spent")
		} else if command == "ALIAS.RESERVE" {
			return oneOf(alias, serial, serial+megabyte[:1000])
		}
		return oneOf(alias)
	case "token":
		return oneOf(a.token)
	case "receipt":
		return oneOf(a.receipt)
	case "consumer":
		return oneOf(consumer, consumer, serial)
	case "id":
		return oneOf(datedSerial)
	case "position":
		return oneOf("0:1-0000000000000000-1-1", "0:9000000000000000-0000000000000000-1-1")
	case "hash-slot":
		return oneOf("0", "16383")
	case "cursor":
		return oneOf("0")
	case "pattern":
		return oneOf("*", "*"+megabyte[:126]+"x", "*["+megabyte[:123]+"]x")
	case "type":
		return oneOf("string", "hash")
	case "ms", "seconds", "ttl_ms":
		return oneOf("1", "100", "3600000", "3600000")
	}
	if strings.Contains(placeholder, "unix") {
		return oneOf("1", strconv.FormatInt(time.Now().Unix()+3600, 10))
	}
	return oneOf("1", "1000000", "1000000")
}
