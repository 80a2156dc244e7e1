//go:build full

package programs

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A function is a program's connection to one database of the proxy.
type function struct {
	*testing.T
	*redis.Client
}

func (f function) do(format string, args ...any) any {
	var words []any
	for word := range strings.FieldsSeq(fmt.Sprintf(format, args...)) {
		words = append(words, word)
	}
	reply, err := f.Do(f.T.Context(), words...).Result()
	if err != nil {
		return err
	}
	return reply
}

// expect checks that a reply, as it prints, begins with a pattern. It returns the pattern's first group.
func (f function) expect(pattern, format string, args ...any) string {
	f.Helper()
	reply := fmt.Sprint(f.do(format, args...))
	found := regexp.MustCompile("^" + pattern + "()").FindStringSubmatch(reply)
	if found == nil {
		f.Fatalf("%s got %s, want %s", fmt.Sprintf(format, args...), reply, pattern)
	}
	return found[1]
}

// consume acknowledges pages until it has seen so many events, and returns those in order of their text.
func (f function) consume(family, name string, count int, text func(event []any) string) (all []string) {
	f.Helper()
	for len(all) < count {
		page, isPage := f.do("%s.READ - %s", family, name).([]any)
		if !isPage {
			f.Fatalf("%s.READ failed", family)
		}
		for _, event := range page[2].([]any) {
			all = append(all, text(event.([]any)))
		}
		f.expect("OK", "%s.ACK - %s %s", family, name, page[0])
	}
	slices.Sort(all)
	return all
}

const stamp, none = `\[\d+ (\d+)\]$`, "redis: nil"

func TestAPlainLibraryDoesAllThatTheGoClientDoes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	fleet := rigtest.New(t, rig.Options{Groups: 2})
	fleet.Boot()
	s.startStore(s.proxyCommand(fleet, "--db", "0=a:", "--db", "1=b:")...)
	connect := func(t *testing.T, database int) function { return function{t, s.connect(redis.Options{DB: database})} }

	t.Run("aliases", func(t *testing.T) {
		f, other := connect(t, 0), connect(t, 1)
		fence := f.expect(stamp, "session.create k1 o RESERVE TAG ALIAS RESERVE alias ip:1 reserve TIMER t AFTER 900000 ALIAS ip:2 RESERVE LOOKUP imsi 7 RESERVE")
		f.expect(`\[k1 RESERVE \d+ o \d+ -1 \[.*ALIAS RESERVE.*\] \[.*ip:1`, "SESSION.LOOKUP ip:2")
		f.expect(`\[k1\]`, "LOOKUP.KEYS 7 imsi ONLY")
		f.expect(none, "SESSION.LOOKUP ip:3")
		other.expect(none, "SESSION.LOOKUP ip:1")
		other.expect(`ERR TAKEN the alias \S+ is another`, "SESSION.CREATE k2 o v ALIAS ip:1 RESERVE")
		f.expect("EXISTS ", "SESSION.CREATE k1 o v ALIAS ip:3 RESERVE")
		f.expect("FENCED ", "SESSION.UPDATE k1 %s v IFOWNER p ALIAS ip:3 RESERVE", fence)
		f.expect("NOTFOUND ", "SESSION.UPDATE k2 1 v ALIAS ip:3 RESERVE")
		f.expect("ERR ", "SESSION.CREATE k2 o v ALIAS ip:3 RESERVE TTL soon")
		f.expect("ERR ", "SESSION.CREATE k2 o v ALIAS ip:3 RESERVE TAG")
		f.expect("ERR only SESSION.PUT", "SESSION.CREATE k2 o v ALIAS ip:3 RESERVE ID 1799395616000-a")
		f.expect("1", "HSET hash f v")
		f.expect("WRONGTYPE ", "SESSION.UPDATE hash 1 v ALIAS ip:3 RESERVE")
		f.expect(`\[\d+ 1\]`, "SESSION.PUT k3 v ALIAS ip:3 RESERVE")

		// One pipeline frees an alias, reclaims it, and looks it up.
		replies, err := f.Pipelined(t.Context(), func(p redis.Pipeliner) error {
			p.Do(t.Context(), "SESSION.DELETE", "k1", fence)
			p.Do(t.Context(), "SESSION.CREATE", "{u}1", "o", "v", "ALIAS", "ip:1", "RESERVE")
			p.Do(t.Context(), "SESSION.LOOKUP", "ip:1")
			return nil
		})
		must(t, err)
		found := replies[2].(*redis.Cmd).Val().([]any)
		if found[0] != "{u}1" {
			t.Fatalf("the look-up found %v", found)
		}
		f.expect(`FENCED .*\(in write 1\)$`, "SESSION.ATOMIC {u} 3 SESSION.DELETE {u}1 %d 7 SESSION.CREATE {u}2 o v ALIAS ip:9 RESERVE", found[4].(int64)+1)
		f.expect(`\[\[\d+ \d+\] \[\d+ \d+\] 5\]`, "SESSION.ATOMIC {u} 3 SESSION.DELETE {u}1 %d 7 SESSION.CREATE {u}2 o v ALIAS ip:1 RESERVE 3 INCRBY {u}n 5", found[4])
		f.expect(`\[\{u\}2 `, "SESSION.LOOKUP ip:1")
		f.expect(`\[7\]`, "SESSION.ATOMIC {u} 3 INCRBY {u}n 2")

		f.expect("OK", "POOL.CREATE ips 1 9")
		taken := f.do("POOL.TAKE ips k4").([]any)
		f.expect(stamp, "SESSION.CREATE k4 o v ALIAS %s %s ALIAS seid:4 RESERVE", taken[1], taken[2])
		f.expect(`\[k4 `, "SESSION.LOOKUP %s", taken[1])
	})

	t.Run("aliases with the program's own ID", func(t *testing.T) {
		f, now := connect(t, 0), time.Now().UnixMilli()
		for n, write := range []string{"SESSION.CREATE {%d}k o v ALIAS {%[1]d}a RESERVE ID %d-%s", "SESSION.PUT {%d}k v ALIAS {%[1]d}a RESERVE ID %d-%s"} {
			fence := f.expect(stamp, "SESSION.CREATE earlier o v ALIAS {%d}a RESERVE", n)
			f.expect("ERR TAKEN ", write, n, now, "first")
			f.expect(".", "SESSION.DELETE earlier %s", fence)
			f.expect("ERR TAKEN ", write, n, now, "first")
			reply := regexp.QuoteMeta(f.expect(`(\[\d+ \d+\])`, write, n, now, "second"))
			f.expect(`\[`, "SESSION.UPDATE {%d}k %d v UNALIAS {%[1]d}a", n, f.do("SESSION.DESCRIBE {%d}k", n).([]any)[4])
			f.expect(stamp, "SESSION.CREATE later%d o v ALIAS {%[1]d}a RESERVE", n)
			f.expect(reply, write, n, now, "second")
		}
		f.expect("ERR SESSION.ATOMIC cannot", "SESSION.ATOMIC {u} 7 SESSION.CREATE {u}9 o v ALIAS {u}a RESERVE ID %d-a", now)
	})

	t.Run("values kept ready", func(t *testing.T) {
		f := connect(t, 0)
		f.expect("NOTFOUND ", "POOL.READY teids pdu:")
		f.expect("OK", "POOL.CREATE teids 1 40")
		values := map[any]bool{}
		use := func() bool {
			taken, some := f.do("POOL.READY teids pdu:").([]any)
			if some {
				f.expect(stamp, "SESSION.CREATE %s o v ALIAS %s %s", taken[3], taken[1], taken[2])
				f.expect(`\[pdu:\w{26} `, "SESSION.LOOKUP %s", taken[1])
				values[taken[0]] = true
			}
			return some
		}
		use()
		s.await("sixteen more to be taken", func() error {
			if info := fmt.Sprint(f.do("POOL.INFO teids")); info != "[40 23]" {
				return fmt.Errorf("the pool has %s", info)
			}
			return nil
		})
		s.await("each value to be given out", func() error {
			for use() {
			}
			if len(values) < 40 {
				return fmt.Errorf("%d have been", len(values))
			}
			return nil
		})
		f.expect(none, "POOL.READY teids pdu:")
	})

	t.Run("owners and events", func(t *testing.T) {
		f, other := connect(t, 0), connect(t, 1)
		f.expect("NOTFOUND ", "EVENTS.READ - heirs BLOCK 30000")
		f.expect("OK", "EVENTS.SUBSCRIBE - heirs PREFIX s HANDOVER")
		for i := range 8 {
			f.expect(stamp, "SESSION.CREATE s%d old v TAG half %d", i, i%2)
		}
		other.expect(stamp, "SESSION.CREATE s0 old v")
		var listed int
		for cursor := any("0"); ; {
			page := f.do("SESSION.LIST - %s OWNER old", cursor).([]any)
			if cursor, listed = page[0], listed+len(page[1].([]any)); cursor == "0" {
				break
			}
		}
		if listed != 8 {
			t.Fatalf("%d sessions are listed", listed)
		}
		f.expect(`\[\[s1 \d+ \d+\] \[s3 \d+ \d+\] \[s5 \d+ \d+\] \[s7 \d+ \d+\]\]`, "SESSION.TAKEOVER old x TAG half 1")
		f.expect("ERR syntax", "OWNER.FENCE - old TTL 0")
		f.expect(`\[0 4\]`, "OWNER.FENCE - old HEIR y")
		f.expect("FENCED ", "SESSION.CREATE s9 old v")
		f.expect("FENCED ", "OWNER.FENCE - x HEIR old")
		f.expect("FENCED ", "SESSION.TAKEOVER x old")
		f.expect(`\[\[old  -1\]\]`, "OWNER.FENCES -")
		other.expect(`\[\]`, "OWNER.FENCES -")
		other.expect(`\[v \d+ old `, "SESSION.GET s0")
		f.expect("OK", "OWNER.UNFENCE - old")
		f.expect(stamp, "SESSION.CREATE s9 old v")

		// A reader hangs up with a page that it has not acknowledged.
		crashing := connect(t, 0)
		crashing.expect(`\[\w+ 0 \[\[handover `, "EVENTS.READ - heirs BLOCK 30000")
		must(t, crashing.Close())
		got := f.consume("EVENTS", "heirs", 8, func(event []any) string {
			return fmt.Sprint(event[4].([]any)[0], event[4].([]any)[3])
		})
		if fmt.Sprint(got) != "[s0y s1x s2y s3x s4y s5x s6y s7x]" {
			t.Fatalf("the events are %v", got)
		}
		f.expect("OK", "EVENTS.UNSUBSCRIBE - heirs")
		f.expect("NOTFOUND ", "EVENTS.READ - heirs BLOCK 30000")
	})

	t.Run("expiries", func(t *testing.T) {
		f, other := connect(t, 0), connect(t, 1)
		f.expect("NOTFOUND ", "EXPIRED.READ - reaper BLOCK 30000")
		for i, each := range []function{f, other} {
			each.expect("OK", "EXPIRED.SUBSCRIBE - reaper")
			each.expect(stamp, "SESSION.CREATE e%d o v TTL 1", i)
		}
		for i, each := range []function{f, other} {
			if got := each.consume("EXPIRED", "reaper", 1, func(d []any) string { return d[0].(string) }); fmt.Sprint(got) != fmt.Sprintf("[e%d]", i) {
				t.Fatalf("database %d was told of %v", i, got)
			}
			each.expect("OK", "EXPIRED.UNSUBSCRIBE - reaper")
		}
	})

	t.Run("permissions", func(t *testing.T) {
		printed := strings.Fields(fleet.MustRun("user", "add", "narrow", "--role", "write", "--prefix", "n:"))
		narrow := newSite(t)
		must(t, os.WriteFile(filepath.Join(narrow.Dir, "secret"), []byte(printed[len(printed)-1]), 0o600))
		narrow.startStore(narrow.proxyCommand(fleet, "--user", "narrow", "--user-password-file", "secret", "--no-password")...)
		f := function{t, narrow.connect(redis.Options{})}
		f.expect(stamp, "SESSION.CREATE n:1 o v ALIAS n:ip RESERVE")
		for _, command := range []string{
			"SESSION.CREATE n:2 o v ALIAS ip:5 RESERVE", "SESSION.CREATE a:2 o v ALIAS n:ip2 RESERVE", "SESSION.LOOKUP ip:1",
			"OWNER.FENCE - o PREFIX a:", "EVENTS.SUBSCRIBE - a:heirs", "EXPIRED.READ - a:reaper BLOCK 30000",
		} {
			f.expect("NOPERM ", "%s", command)
		}
		f.expect(`\[\[n:1 \d+ \d+\]\]`, "SESSION.TAKEOVER o p")
	})
}
