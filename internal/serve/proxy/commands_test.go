package proxy

import (
	"bytes"
	"io/fs"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/serve/frontend/resp"
)

func TestReadsAndDeletesOfSeveralHashSlotsAreSplit(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p := s.connect()
		p.send("MGET a b {a}x", "EXISTS a b a", "UNLINK a {a}x")
		s.answer("MGET b", "*1 $1 2")
		s.answer("MGET a {a}x", "*2 $1 1 $-1")
		s.answer("EXISTS a a", ":2")
		s.answer("EXISTS b", ":1")
		s.answer("once UNLINK a {a}x", ":1")
		p.expect("*3 $1 1 $1 2 $-1", ":3", ":1")
	})
}

func TestMSetOfSeveralHashSlotsIsRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MSET a 1 b 2", "MSET a b {a}x c", "DEL b "+strings.Repeat("k", 1025))
		s.expectCalls("once MSET a b {a}x c")
		s.answer("once MSET a b {a}x c", "+OK")
		p.expect("-CROSSSLOT...", "+OK", "-ERR a key may have...")
	})
}

func TestATransactionGoesToItsGroupInOnePiece(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("SET a 0", "MULTI", "INCR a", "GET {a}x", "EXEC", "GET a")
		s.answer("once SET a 0", "+OK")
		s.expectCalls("together INCR a; GET {a}x")
		s.answer("together INCR a; GET {a}x", "*2 :1 $-1")
		s.answer("GET a", "$1 1")
		p.expect("+OK", "+OK", "+QUEUED", "+QUEUED", "*2 :1 $-1", "$1 1")

		p.send("MULTI", "INCR a", "GETDEL a", "EXEC")
		s.answer("together INCR a; GETDEL a", "*2 :2 -APPLIED")
		p.expect("+OK", "+QUEUED", "+QUEUED", "closed")
	})
}

func TestNothingRunsOfATransactionThatIsRefused(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("MULTI", "INCR a", "INCR b", "EXEC")
		p.expect("+OK", "+QUEUED", "+QUEUED", "-CROSSSLOT...")
		for _, bad := range []string{"SADD a x", "KEYS *", "SELECT 0", "GET"} {
			p.send("MULTI", "INCR a", bad, "INCR a", "EXEC")
			p.expect("+OK", "+QUEUED", "-ERR...", "+QUEUED", "-EXECABORT...")
		}
		p.send("MULTI", "INCR a", "DISCARD", "EXEC")
		p.expect("+OK", "+QUEUED", "+OK", "-ERR EXEC without MULTI")
		s.expectCalls()
	})
}

func TestWatchIsRefusedAndSoIsTheTransactionThatReliesOnIt(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("WATCH a", "MULTI", "INCR a", "EXEC", "MULTI", "INCR b", "EXEC")
		p.expect("-ERR the proxy has no WATCH...", "+OK", "+QUEUED", "-EXECABORT...")
		s.expectCalls("together INCR b")
	})
}

func TestSelectChoosesThePrefixOfEveryKey(t *testing.T) {
	play(t, Config{Unordered: true, Databases: Databases{1: "one:", 2: "two:"}}, func(s *stage) {
		p := s.connect()
		p.send("GET a", "KEYS *", "SELECT 1", "SET a a", "SELECT 3", "MSET {b}1 v {b}2 w", "SELECT 2", "DEL {c}1 {c}2")
		s.expectCalls("once SET one:a a", "once MSET one:{b}1 v one:{b}2 w", "once DEL two:{c}1 two:{c}2")
		p.expect("-ERR DB index...", "-ERR DB index...", "+OK")
	})
}

// A command with a key elsewhere, such as RENAME, would let one database reach into another.
func TestTheProxyKnowsWhereEveryCommandsKeysAre(t *testing.T) {
	usual := regexp.MustCompile(`^key\b`)
	another := regexp.MustCompile(`.\b(\w*key|source|destination)\b`)
	for name, cmd := range New(Config{}).commands {
		several := cmd.Traits&(resp.AllKeys|resp.KeysAndValues) != 0
		if name == "LOOKUP.RESERVE" {
			if cmd.isKey(1) || cmd.isKey(2) || !cmd.isKey(3) || cmd.Usage != "value name key" {
				t.Errorf("%s %s", name, cmd.Usage)
			}
		} else if name == "SESSION.LOOKUP" {
			if cmd.takesPrefix(1) {
				t.Errorf("%s gives its alias a prefix", name)
			}
		} else if name == "SESSION.ATOMIC" {
			c := &conn{server: New(Config{Databases: Databases{0: "db:"}})}
			got := textOfCommand(c.own(cmd, bytes.Fields([]byte("SESSION.ATOMIC a 2 INCR b 3 SESSION.DELETE c 2 ID 2"))))
			if got != "SESSION.ATOMIC db:a 2 INCR db:b 3 SESSION.DELETE db:c 2 ID 2" {
				t.Errorf("the fleet would get %s", got)
			}
		} else if strings.HasPrefix(name, "POOL.") {
			if !cmd.isKey(1) || cmd.takesPrefix(2) != strings.HasPrefix(cmd.Usage, "pool key") {
				t.Errorf("%s %s", name, cmd.Usage)
			}
		} else if cmd.local == nil && (!usual.MatchString(cmd.Usage) || another.MatchString(cmd.Usage) && !several) {
			t.Errorf("%s %s", name, cmd.Usage)
		}
	}
}

func TestAPoolAndTheKeyOfATakeAreInTheDatabase(t *testing.T) {
	play(t, Config{Unordered: true, Databases: Databases{0: "smf:"}}, func(s *stage) {
		s.connect().send("POOL.CREATE a 1 9", "POOL.TAKE b pdu", "POOL.INFO c")
		s.expectCalls("once POOL.CREATE smf:a 1 9", "once POOL.TAKE smf:b smf:pdu", "POOL.INFO smf:c")
	})
}

func TestWithoutPrefixesThereIsOnlyDatabaseZero(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("SELECT 0", "SELECT 1", "SELECT x", "GET a")
		p.expect("+OK", "-ERR DB index...", "-ERR DB index...")
		s.expectCalls("GET a")
	})
}

func TestPrefixesHaveNoBracesAndNoneBeginsAnother(t *testing.T) {
	for entries, good := range map[string]bool{
		"0=a: 1=b:": true, "5=": true, "1=a=b": true,
		"0={a}": false, "0=a}": false, "0=a 1=ab": false, "0=ab 1=a": false, "0=a 1=a": false, "0= 1=a": false,
		"0=a 0=b": false, "a": false, "1": false, "-1=a": false, "0=" + strings.Repeat("p", 33): false,
	} {
		if _, err := ParseDatabases(strings.Fields(entries)); (err == nil) != good {
			t.Errorf("%s: %v", entries, err)
		}
	}
}

func TestVersion3OfTheProtocolHasItsOwnNulls(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		p := s.connect()
		p.send("GET a", "HELLO 3", "GET b", "MGET c {c}x", "HELLO 4")
		s.answer("GET b", "$-1")
		s.answer("GET a", "$-1")
		s.answer("MGET c {c}x", "*2 $-1 $3 $-1")
		p.expect("$-1", "%7 $6 server...", "_", "*2 _ $3 $-1", "-NOPROTO...")
	})
}

func TestItLooksLikeOneMaster(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.sendBytes([]byte("INFO replication\r\nCLUSTER SLOTS\r\nconfig get sav?\r\nECHO hi\r\nQUIT\r\nINCR a\r\n"))
		p.expect("$48 # Replication\r\nrole:master...", "-ERR This instance has cluster support disabled",
			"*2 $4 save $0 ", "$2 hi", "+OK", "closed")
		s.expectCalls()
	})
}

func TestAnUnknownNameDoesNotLogIn(t *testing.T) {
	for _, password := range []string{"secret", ""} {
		play(t, Config{User: "sip", Password: password}, func(s *stage) {
			p := s.connect()
			p.send("AUTH reader secret", "HELLO 2 AUTH reader secret", "AUTH sip secret", "AUTH default secret")
			p.expect("-WRONGPASS...", "-WRONGPASS...", "+OK", "+OK")
		})
	}
}

func TestNothingReachesTheFleetWithoutTheProxysPassword(t *testing.T) {
	play(t, Config{Password: "secret"}, func(s *stage) {
		p, greeter, silent := s.connect(), s.connect(), s.connect()
		p.send("GET a", "PING", "HELLO 3", "AUTH wrong", "KEYS *")
		p.send("AUTH "+strings.Repeat("x", maxLoginFrame), "AUTH secret")
		p.expect("-NOAUTH...", "-NOAUTH...", "-NOAUTH...", "-WRONGPASS...", "-NOAUTH...", "-ERR...", "+OK")
		greeter.send("HELLO 2 AUTH default wrong", "HELLO 2 AUTH default secret")
		greeter.expect("-WRONGPASS...", "*14...")
		s.expectCalls()

		time.Sleep(loginTime)
		silent.expect("closed")
		p.send("GET a")
		greeter.send("GET b")
		s.expectCalls("GET a", "GET b")
	})
}

func TestGuessesAtThePasswordAreSlowHoweverManyConnectionsMakeThem(t *testing.T) {
	play(t, Config{Password: "secret"}, func(s *stage) {
		logIn := func() *program {
			p := s.connect()
			p.send("AUTH secret")
			return p
		}
		var honest *program
		for range 200 {
			honest = logIn()
			honest.expect("+OK")
		}
		var answered atomic.Int32
		began := time.Now()
		for range 20 {
			guesser := s.connect()
			go func() {
				for _, err := guesser.in.ReadString('\n'); err == nil; _, err = guesser.in.ReadString('\n') {
					answered.Add(1)
				}
			}()
			guesser.send(slices.Repeat([]string{"AUTH wrong", "HELLO 2 AUTH default wrong"}, 500)...)
		}
		time.Sleep(time.Second)
		if n := answered.Load(); float64(n) > 100+100*time.Since(began).Seconds() {
			t.Errorf("%d guesses were answered in %v", n, time.Since(began))
		}

		honest.send("AUTH secret", "PING")
		honest.expect("+OK", "+PONG")
		newcomer := logIn()
		newcomer.expect("nothing") // or a guesser would not have to wait for its verdict
		time.Sleep(time.Second)
		newcomer.expect("+OK")
	})
}

func TestASocketIsPrivateAndReplacesOnlyADeadOne(t *testing.T) {
	dir, err := os.MkdirTemp("", "proxy") // t.TempDir is too long for a socket
	require.NoError(t, err)
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "socket")
	for range 2 {
		listener, err := Listen("unix:" + path)
		require.NoError(t, err)
		if info, err := os.Stat(path); err != nil || info.Mode() != fs.ModeSocket|0o600 {
			t.Errorf("the socket has mode %v: %v", info.Mode(), err)
		}
		if _, err := Listen("unix:" + path); err == nil {
			t.Error("a second proxy took the socket of the first")
		}
		listener.(*net.UnixListener).SetUnlinkOnClose(false) // as if it were killed
		listener.Close()
	}
	file := filepath.Join(dir, "file")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	for _, bad := range []string{file, "@abstract", ""} {
		if _, err := Listen("unix:" + bad); err == nil {
			t.Errorf("it listens on %q", bad)
		}
	}
}

func TestMetricsCountWhatAProgramMayNeverRead(t *testing.T) {
	play(t, Config{Unordered: true}, func(s *stage) {
		s.connect().send("SET a 1", "SET b 1", "EVAL x 0", "SET c 1")
		s.answer("once SET a 1", "-OOM")
		s.fail("once SET b 1", client.ErrUnavailable)
		s.fail("once SET c 1", client.ErrUnknown)
		settle()
		page := httptest.NewRecorder()
		handler := s.server.Handler(func() client.Stats { return client.Stats{Retries: 7} })
		handler.ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
		for _, want := range []string{
			`commands_total{command="SET"} 3`, `error_replies_total{word="OOM"} 1`, `unavailable_total 1`,
			`closed_total{reason="unknown_outcome"} 1`, `unknown_commands_total 1`, `connections 1`,
			`command_seconds_count{kind="write"} 3`, `retries_total 7`,
		} {
			if !strings.Contains(page.Body.String(), "\n"+metricPrefix+want+"\n") {
				s.Errorf("there is no %s", want)
			}
		}
	})
}
