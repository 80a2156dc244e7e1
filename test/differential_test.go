//go:build full

package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// TestCommandsWorkAsInRedis sends the same commands to Muster and to a real
// redis-server, and compares the replies, their types included. The commands
// are in differential_cases_test.go. Errors agree if their first words do.
func TestCommandsWorkAsInRedis(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"2", "3"} {
		t.Run("RESP"+protocol, func(t *testing.T) { compareWithRedis(t, protocol) })
	}
}

func compareWithRedis(t *testing.T, protocol string) {
	t.Parallel()
	redisAddr := startRedis(t)
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]

	// A part is run again only if a change of leader explains its first difference.
	run := func(name string, part func(dial func() *pair)) {
		f.WithLeader(voters, func(leader *rig.Process) error {
			var difference error
			part(func() *pair {
				p := &pair{dialRaw(t, leader.Addr()), dialRaw(t, redisAddr), &difference}
				p.both([]string{"HELLO", protocol})
				return p
			})
			if difference != nil {
				return fmt.Errorf("RESP%s, %s: %w", protocol, name, difference)
			}
			return nil
		})
	}
	run("fixed", func(dial func() *pair) {
		for _, script := range fixedCases {
			p := dial()
			p.empty()
			p.agree(commandsOf(script)...)
		}
	})
	run("raw", func(dial func() *pair) {
		for _, text := range rawCases {
			if p := dial(); p.muster.exchange(text, 1)[0] != p.redis.exchange(text, 1)[0] {
				p.differ(p.muster.refused, "the replies to %q differ", text)
			}
		}
	})
	run("deliberate", func(dial func() *pair) {
		for script, want := range deliberateDifferences {
			p := dial()
			p.empty()
			muster, redis := p.both(commandsOf(script)...)
			if last := len(muster) - 1; muster[last] != want || redis[last] == want {
				p.differ(p.muster.refused, "%.80s: Muster says %.80s and Redis %.80s, but only Muster should say %s", script, muster[last], redis[last], want)
			}
		}
	})
	run("descriptions", func(dial func() *pair) { dial().agreeOnDescriptions() })
	run("patterns", func(dial func() *pair) { dial().agreeOnPatterns(newGenerator(1)) })
	for seed := range uint64(4) {
		run(fmt.Sprint("seed", seed), func(dial func() *pair) {
			p, g := dial(), newGenerator(seed)
			p.empty()
			for range 100 {
				p.agree(g.commands(100)...)
			}
		})
		run(fmt.Sprint("transactions", seed), func(dial func() *pair) {
			p, other, g := dial(), dial(), newGenerator(seed)
			p.empty()
			for range 500 {
				watch, meanwhile, rest := g.transaction()
				p.agree(watch...)
				other.agree(meanwhile...)
				p.agree(rest...)
			}
		})
	}
}

// startRedis returns the address of a Redis Cluster of one node.
func startRedis(t *testing.T) string {
	program := rigtest.Need(t, "redis-server", "redis-server")
	firstPort := rigtest.Ports(t, 2)
	port := strconv.Itoa(firstPort)
	server := exec.CommandContext(t.Context(), program, "--bind", "127.0.0.1", "--port", port, "--dir", t.TempDir(),
		"--save", "", "--databases", "1", "--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(firstPort+1))
	rigtest.Spawn(t, server)

	addr := net.JoinHostPort("127.0.0.1", port)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			if dialRaw(t, addr).do(commandsOf("CLUSTER ADDSLOTSRANGE 0 16383; EXISTS k")...)[1] == ":0" {
				return addr
			}
		}
	}
	t.Fatal("redis-server did not start")
	return ""
}

// A pair is a connection to each of the two servers.
type pair struct {
	muster, redis *rawConn
	difference    *error // the first in one part of the test, whose pairs share it
}

// differ records a difference. It is excusable if a change of leader could rightly have caused it.
func (p *pair) differ(excusable bool, format string, args ...any) {
	if *p.difference != nil {
		return
	}
	if *p.difference = fmt.Errorf(format, args...); excusable {
		*p.difference = errors.Join(*p.difference, rig.ErrNotLeading)
	}
}

func (p *pair) both(commands ...[]string) (muster, redis []string) {
	return p.muster.do(commands...), p.redis.do(commands...)
}

func (p *pair) empty() {
	for _, c := range []*rawConn{p.muster, p.redis} {
		for _, key := range c.scan("*") {
			c.do([]string{"DEL", key})
		}
	}
	if p.muster.refused {
		p.differ(true, "Muster refused to be emptied")
	}
}

// agree sends commands in one pipeline, and expects the same replies. After a
// difference the servers' data may differ too, so nothing more is sent.
func (p *pair) agree(commands ...[]string) {
	if *p.difference != nil {
		return
	}
	muster, redis := p.both(commands...)
	for i := range commands {
		if muster[i] != redis[i] && !sameTimeLeft(commands[i][0], muster[i], redis[i]) {
			watchLost := commands[i][0] == "EXEC" && (muster[i] == "*-1" || muster[i] == "_")
			p.differ(watchLost || rig.Refusal.MatchString(muster[i]), "after %q\n%q gets %s from Muster, and %s from Redis", commands[max(0, i-30):i], commands[i], muster[i], redis[i])
			return
		}
	}
}

// sameTimeLeft allows for the time that passes between the two servers' answers.
// The TTLs of the cases differ by much more.
func sameTimeLeft(command, muster, redis string) bool {
	unit := map[string]time.Duration{"TTL": time.Second, "PTTL": time.Millisecond}[command]
	a, errA := strconv.Atoi(muster[1:])
	b, errB := strconv.Atoi(redis[1:])
	return unit != 0 && errA == nil && errB == nil && min(a, b) > 0 && (time.Duration(a-b)*unit).Abs() < 5*time.Minute
}

var quoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// agreeOnDescriptions compares what the servers say of themselves, where only the form can be the same.
func (p *pair) agreeOnDescriptions() {
	for script, form := range map[string]string{
		"INFO cluster":         `.*`,
		"INFO nonesuch":        `.*`,
		"INFO MEMORY clients":  `^.|# \w+|(?:used_memory|maxmemory|connected_clients):`,
		"INFO default":         `^.|# (?:Server|Clients|Memory|Persistence|Replication|Cluster)`,
		"CLUSTER INFO":         `^.|cluster_(?:state|slots_\w+|size):\w+`,
		"CLUSTER NODES":        `^.|myself,master|connected 0-16383`,
		"CONFIG GET maxmem?ry": `^.|"maxmemory"`,
		"HELLO":                `^.|"(?:server|version|id|modules)"|"(?:proto|mode|role)" \S+`,
	} {
		muster, redis := p.both(commandsOf(script)...)
		re := regexp.MustCompile(form)
		if a, b := re.FindAllString(muster[0], -1), re.FindAllString(redis[0], -1); !slices.Equal(a, b) {
			p.differ(true, "%s: Muster says %q, and Redis %q", script, a, b)
		}
	}
	// Clients route by a command's arity and the positions of its keys.
	positions := regexp.MustCompile(`^\*\[\*\[(\$"\w+" :-?\d+ .)\[[^]]*\]( :-?\d+ :-?\d+ :-?\d+ .)`)
	for _, name := range strings.Fields(commandsAsInRedis) {
		muster, redis := p.both([]string{"COMMAND", "INFO", name})
		if a, b := positions.FindStringSubmatch(muster[0]), positions.FindStringSubmatch(redis[0]); a == nil || !slices.Equal(a[1:], b[1:]) {
			p.differ(false, "COMMAND INFO %s: Muster says %s, and Redis %.100s", name, muster[0], redis[0])
		}
	}
}

func (p *pair) agreeOnPatterns(g *generator) {
	p.empty()
	var sets [][]string
	for range 300 {
		sets = append(sets, []string{"SET", g.text(`ab-]^\[*`, 3), "1"})
	}
	p.agree(sets...)
	for range 1000 {
		pattern := g.text(`ab-]^\[*?`, 6)
		if muster, redis := p.muster.scan(pattern), p.redis.scan(pattern); !slices.Equal(muster, redis) {
			p.differ(p.muster.refused, "%q matches %q in Muster, and %q in Redis", pattern, muster, redis)
			return
		}
	}
}

// A rawConn is a client that hides nothing: it shows each reply as one line
// of text, in which every value starts with the byte that gives its type.
type rawConn struct {
	t *testing.T
	net.Conn
	replies *bufio.Reader
	refused bool // it has had a rig.Refusal
	// mayClose makes the end of the connection a reply, closedReply.
	mayClose bool
}

const closedReply = "-CLOSED"

func dialRaw(t *testing.T, addr string) *rawConn {
	conn := dial(t, addr)
	return &rawConn{t: t, Conn: conn, replies: bufio.NewReader(conn)}
}

func (c *rawConn) do(commands ...[]string) []string {
	var text strings.Builder
	for _, words := range commands {
		text.WriteString(frame(words...))
	}
	return c.exchange(text.String(), len(commands))
}

func (c *rawConn) exchange(text string, count int) (replies []string) {
	must(c.t, c.SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.WriteString(c, text)
	if !c.refused && !c.mayClose {
		must(c.t, err)
	}
	for range count {
		replies = append(replies, c.read())
	}
	return replies
}

func (c *rawConn) read() string {
	line, err := c.replies.ReadString('\n')
	if err != nil && c.refused { // a voter that leads again closes the connections that it has refused
		return "-MOVED"
	} else if c.mayClose && wasClosed(err) {
		return closedReply
	}
	must(c.t, err)
	line = strings.TrimSuffix(line, "\r\n")
	kind := line[:1]
	n, _ := strconv.Atoi(line[1:])
	switch {
	case kind == "-":
		c.refused = c.refused || rig.Refusal.MatchString(line)
		return strings.Fields(line)[0]
	case n >= 0 && strings.Contains("$=", kind):
		text := make([]byte, n+len("\r\n"))
		_, err := io.ReadFull(c.replies, text)
		must(c.t, err)
		return kind + strconv.Quote(string(text[:n]))
	case n >= 0 && strings.Contains("*~%", kind):
		if kind == "%" {
			n *= 2
		}
		items := make([]string, n)
		for i := range items {
			items[i] = c.read()
		}
		return kind + "[" + strings.Join(items, " ") + "]"
	}
	return line
}

// scan returns the keys that match a pattern, sorted.
func (c *rawConn) scan(pattern string) []string {
	keys := map[string]bool{}
	for cursor := "0"; ; {
		for i, text := range quoted.FindAllString(c.do([]string{"SCAN", cursor, "MATCH", pattern, "COUNT", "1000"})[0], -1) {
			if word, _ := strconv.Unquote(text); i == 0 {
				cursor = word
			} else {
				keys[word] = true
			}
		}
		if cursor == "0" || c.refused {
			return slices.Sorted(maps.Keys(keys))
		}
	}
}

// commandsOf splits a script at semicolons, and each command at spaces.
func commandsOf(script string) (commands [][]string) {
	for command := range strings.SplitSeq(script, "; ") {
		commands = append(commands, strings.Split(command, " "))
	}
	return commands
}

// A generator makes random commands from a seed.
type generator struct {
	*rand.Rand
	ttls []int // the unused multiples of ttlStep
}

func newGenerator(seed uint64) *generator {
	r := rand.New(rand.NewPCG(seed, 0))
	return &generator{r, r.Perm(100_000)}
}

func (g *generator) pick(from ...string) string { return from[g.IntN(len(from))] }

func (g *generator) text(alphabet string, longest int) string {
	text := make([]byte, g.IntN(longest+1))
	for i := range text {
		text[i] = alphabet[g.IntN(len(alphabet))]
	}
	return string(text)
}
