//go:build full

package test

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// commandsAsInRedis are those of which docs/reference/commands.md says so.
const commandsAsInRedis = `GET MGET EXISTS STRLEN TYPE TTL PTTL SCAN DBSIZE SET SETNX SETEX PSETEX MSET GETDEL GETEX
	DEL UNLINK INCR DECR INCRBY DECRBY EXPIRE PEXPIRE PERSIST HELLO AUTH QUIT PING ECHO SELECT INFO READONLY READWRITE
	MULTI DISCARD WATCH UNWATCH HSET HMSET HSETNX HDEL HINCRBY HGET HMGET HEXISTS HSTRLEN HGETALL HKEYS HVALS HLEN HSCAN
	LPUSH RPUSH LPUSHX RPUSHX LPOP RPOP LSET LTRIM LREM LINSERT LRANGE LINDEX LLEN`

// Each script starts on a new connection to an empty store.
var fixedCases = []string{
	"SET k 0; INCRBY k -9223372036854775808; DECR k; GET k; SET k 0; DECRBY k -9223372036854775808",
	"SET k 9223372036854775807; INCR k; DECRBY k -1; GET k",
	"SET k v NX NX; SET k w XX XX GET GET; SET k v NX XX; SET k x NX GET; SET new x NX GET; GET k",
	"SET k v EX 1000 EX 2000; TTL k; SET k v EX x EX 3000; TTL k; SET k v EX 1 PX 1; SET k v KEEPTTL KEEPTTL; TTL k",
	"SET k v EX; SET k v EX 0; SET k v PERSIST; SET k v EX 9223372036854775807; SETEX k 0 v; PSETEX k -1 v; EXISTS k",
	"SET k v EXAT 4000000000; TTL k; SET k v PXAT 4000000000000; TTL k; SET k v EXAT 0",
	"SET k v; SET k w NX EXAT 1; GET k; SET k w GET PXAT 1; GET k; SET k w NX PXAT 1; SET k w XX PXAT 1; EXISTS k",
	"SET k v; EXPIRE k -9223372036854775808; EXPIRE k -9223372036854776; GET k; EXPIRE k -9223372036854775; GET k",
	"SET k v; PEXPIRE k 9223372036854775807; PEXPIRE k -9223372036854775808; GET k; SET k v; PEXPIRE k 0; GET k",
	"SET k v; EXPIRE k 2000 XX; EXPIRE k 2000 GT; EXPIRE k 2000 XX LT; EXPIRE k 2000 LT; EXPIRE k 3000 NX; EXPIRE k 3000 gt; TTL k",
	"SET k v; EXPIRE k 1 NX XX; EXPIRE k 1 NX GT; EXPIRE k 1 GT LT; EXPIRE k 1 EX; EXPIRE k -1 GT; TTL k; EXPIRE k -1 LT; TTL k",
	"SET k v; GETEX k EX 1000; GETEX k; TTL k; GETEX k PERSIST; TTL k; GETEX k EX 0; GETEX k KEEPTTL; GETEX k NX; GETEX k PXAT 1; GET k",
	"SET k v; GETDEL k; GETDEL k; GETDEL; GETDEL k k",
	"SET {t}a v EX 1000; MSET {t}a 1 {t}b 2 {t}a 3; MGET {t}a {t}b; TTL {t}a; MSET {t}a; MSET {t}a 1 {t}b; MGET {t}a {t}b",
	"SET k v; SCAN 0 TYPE hash; SCAN 0 TYPE STRING; SCAN 0 TYPE hash TYPE string; SCAN 00; SCAN x; SCAN 0 COUNT 0; SCAN 0 MATCH",
	"SCAN 18446744073709551615; SCAN 18446744073709551616",
	"SELECT 0; SELECT 00; SELECT 1; PING; PING a; PING a b; ECHO a; ECHO; READONLY; READWRITE; NONESUCH; QUIT now",
	"CLIENT GETNAME; CLIENT SETNAME a\x01b; CLIENT SETNAME smf; CLIENT SETNAME a b; CLIENT GETNAME; CLIENT SETNAME ; CLIENT GETNAME",
	"CLIENT SETINFO; CLIENT ID 1; CLIENT GETNAME 1; CLIENT NO-EVICT; CLIENT NO-EVICT on; CLIENT",
	"HELLO 4; HELLO x; HELLO 2 SETNAME; HELLO 3 SETNAME a\x01; HELLO 2 AUTH default; AUTH default any; AUTH a b c",
	"CONFIG GET databases; CONFIG GET save; CONFIG GET datab* DATABASES; CONFIG GET maxmemory-policy; CONFIG GET nonesuch; CONFIG GET",
	"CLUSTER KEYSLOT {a}b; CLUSTER KEYSLOT; CLUSTER KEYSLOT a b; CLUSTER SLOTS 1; CLUSTER NONESUCH; COMMAND COUNT 1; COMMAND INFO nonesuch",
	"EXEC; DISCARD; UNWATCH; WATCH; MULTI; EXEC; MULTI; MULTI; SET k v; DISCARD; GET k; MULTI; SET k v; EXEC now; EXEC; GET k",
	"MULTI; PING; SET k v; ECHO a; INCR k; SET k v EX 0; PING a b; GETDEL k; SELECT 0; DBSIZE; SCAN 0; UNWATCH; EXEC",
	"MULTI; SET k v; NONESUCH; SET k w; EXEC; MULTI; SET k v; GET; EXEC; GET k; MULTI; PING; EXEC",
	"MULTI; SET a 1; SET b 2; EXEC; MULTI; SET a 1; MGET a b; EXEC; MULTI; SET a 1; SET b 2; GET; EXEC; GET a",
	"MULTI; WATCH k; SET k v; EXEC; WATCH k; MULTI; EXEC; WATCH k; SET k v; MULTI; EXEC; MULTI; GET k; EXEC",
	"WATCH k; SET k v; DEL k; MULTI; SET k w; EXEC; WATCH k; DEL k; MULTI; SET k w; EXEC",
	"SET k v; WATCH k; DEL k; SET k v; WATCH k; MULTI; GET k; EXEC; WATCH k; SETNX k w; PERSIST k; MULTI; GET k; EXEC",
	"WATCH k; SET k v; UNWATCH; MULTI; GET k; EXEC; WATCH k; SET k v; MULTI; DISCARD; MULTI; GET k; EXEC",
	"WATCH k; SET k v; MULTI; UNWATCH; EXEC; WATCH k; SET k v; EXEC; MULTI; EXEC; WATCH k; SET k v; MULTI; GET; EXEC; MULTI; EXEC",
	"EXISTS a b; MGET a b; MSET a 1 b 2; DEL a b; WATCH a b; UNWATCH",
	"WATCH a; MULTI; SET b 1; EXEC; WATCH {t}a; SET {t}b 1; DEL {t}b; MULTI; SET {t}a 1; EXEC",
	"MULTI; SET k v; QUIT",

	"HSET k a 1 b; HMSET k a; HSET k a 1 b 2 a 3; HGETALL k; HMGET k b x b; HDEL k a a x; HDEL k b; EXISTS k; HGETALL k",
	"HSET k a 1 ab 2 b 3; HSCAN k 0; HSCAN k 0 MATCH a*; HSCAN k 0 MATCH ; HSCAN k x; HSCAN k 0 COUNT 0; HSCAN k 0 TYPE a",
	"HINCRBY k n 9223372036854775807; HINCRBY k n 1; HINCRBY k m -9223372036854775808; HINCRBY k m -1; HINCRBY k n x",
	"RPUSH k a b c; LPOP k 0; LPOP k -1; LPOP k 1 2; RPOP k 2; LPOP k 9223372036854775807; LPOP k 0; LPOP k; TYPE k",
	"RPUSH k a b a c a; LREM k -2 a; LINSERT k AROUND a b; LINDEX k x; LSET k x a; LRANGE k 0 x; LTRIM k x 0; LRANGE k 0 -1",
	"HSET k a 1; EXPIRE k 1000; HSET k b 2; TTL k; SET k v KEEPTTL; TTL k; TYPE k; HGET k a",
	"LPUSH k a; EXPIRE k 1000; LPOP k; LPUSH k a; TTL k; GETDEL k; GETEX k; GETEX k PXAT 1; SET k v GET; SETNX k v; LLEN k",
	"HSET k a 1; SCAN 0 TYPE hash; SCAN 0 TYPE list; SCAN 0 TYPE string; SCAN 0 TYPE zset; SCAN 0 TYPE HASH MATCH x",
	"LPUSH k a; SCAN 0 MATCH k TYPE list; WATCH k; LTRIM k 0 -1; MULTI; EXEC; WATCH k; LREM k 0 b; LPOP k 0; MULTI; EXEC",
}

// rawCases are bytes that no client library would send. Each gets one reply.
var rawCases = []string{
	"ECHO \"a b\"\r\n", "ECHO a\"b c\"\n", "ECHO ''\r\n", "  ECHO\t'it\\'s \\n'  \r\n", "ECHO \"\\x41\\x4\\n\\q\\\"\"\r\n",
	"ECHO it's\r\n", "ECHO \"a\"b\r\n", "ECHO \"a\\\"\r\n",
	"*-1\r\nPING\r\n", "*0\r\n\r\nPING\r\n", "*1\r\n$-1\r\n", "*1\r\n+PING\r\n",
}

// deliberateDifferences has Muster's last reply to each script. docs/reference/commands.md gives the reasons.
var deliberateDifferences = map[string]string{
	"SET k v EX 4000000000":                      "-ERR",
	"SET k v; EXPIRE k 4000000000":               "-ERR",
	"LINDEX missing x":                           "-ERR",
	"HSET k " + strings.Repeat("f", 1025) + " v": "-ERR",
	"HSET k f " + strings.Repeat("v", 1<<20):     "-ERR",
	"SADD k a":                                   "-ERR",
	"GETEX missing EX 0":                         "-ERR",
	"DEL" + strings.Repeat(" k", 1024):           "-ERR",
	"SET " + strings.Repeat("k", 1025) + " v":    "-ERR",
	"AUTH any":           "+OK",
	"MULTI; INFO; EXEC":  "-EXECABORT",
	"SCAN -1":            "-ERR",
	"COMMAND DOCS get":   "-ERR",
	"CLIENT TRACKING ON": "-ERR",
}

// commandShapes are random commands, in which a word in lower case stands for a random argument.
var commandShapes = []string{
	"GET key", "STRLEN key", "TYPE key", "TTL key", "PTTL key", "MGET key key key", "EXISTS key key",
	// Redis counts an expired key until something looks for it.
	"EXISTS {t} {t}a {t}b {t}\r\n; DBSIZE",
	"SET key value", "SET key value option", "SET key value option option", "SET key value option option option",
	"SETNX key value", "SETEX key seconds value", "PSETEX key ms value", "MSET key value key value", "MSET key value key",
	"GETDEL key", "GETEX key", "DEL key key", "UNLINK key",
	// Redis checks the time of a GETEX only if the key is a string.
	"SET {t}a value KEEPTTL; GETEX {t}a option", "SET {t}a value KEEPTTL; GETEX {t}a option option",
	"INCR key", "DECR key", "INCRBY key value", "DECRBY key value", "PERSIST key",
	"HSET key field value", "HMSET key field value field value", "HSETNX key field value", "HDEL key field field",
	"HINCRBY key field value", "HGET key field", "HMGET key field field", "HEXISTS key field", "HSTRLEN key field",
	"HGETALL key", "HKEYS key", "HVALS key", "HLEN key", "HSCAN key 0",
	"LPUSH key field field", "RPUSH key field field field", "LPUSHX key field", "RPUSHX key field field",
	"LPOP key", "RPOP key", "LPOP key index", "RPOP key index", "LSET key index field", "LTRIM key index index",
	"LREM key index field", "LINSERT key side field field", "LRANGE key index index", "LINDEX key index", "LLEN key",
	"EXPIRE key seconds", "PEXPIRE key ms", "EXPIRE key seconds condition", "PEXPIRE key ms condition condition",
}

func (g *generator) commands(n int) (commands [][]string) {
	for range n {
		for _, shape := range commandsOf(g.pick(commandShapes...)) {
			commands = append(commands, g.fill(shape))
		}
	}
	return commands
}

// transaction returns commands for one connection, those to send on another
// after the first part, and the rest for the first connection.
func (g *generator) transaction() (watch, meanwhile, rest [][]string) {
	watch = append(commandsOf(g.pick("PING", "UNWATCH")), g.fill(strings.Fields(g.pick("WATCH key", "WATCH key key", "GET key"))))
	if last := watch[1]; keyspace.HashSlot([]byte(last[1])) != keyspace.HashSlot([]byte(last[len(last)-1])) {
		watch = append(watch, []string{"UNWATCH"}) // after CROSSSLOT, only Redis would run the transaction
	}
	rest = append(commandsOf("MULTI"), g.commands(g.IntN(6))...)
	// What these would say inside EXEC's reply depends on time.
	rest = slices.DeleteFunc(rest, func(words []string) bool { return strings.HasSuffix(words[0], "TTL") })
	return watch, g.commands(g.IntN(3)), append(rest, commandsOf(g.pick("EXEC", "EXEC", "EXEC", "DISCARD", "NONESUCH; EXEC"))...)
}

func (g *generator) fill(shape []string) (words []string) {
	for _, word := range shape {
		switch word {
		case "option":
			option := g.pick("NX", "Xx", "GET", "KEEPTTL", "PERSIST", "EX seconds", "PX ms", "EXAT date", "PXAT 1")
			words = append(words, g.fill(strings.Fields(option))...)
			continue
		case "key":
			word = g.pick("{t}", "{t}a", "{t}b", "{t}\r\n")
		case "value":
			word = g.pick("0", "1", "-1", "7", "-0", "+1", " 1", "01", "1.0", "", "x",
				"9223372036854775807", "-9223372036854775808", "9223372036854775808")
		case "field":
			word = g.pick("", "a", "b", "7")
		case "index":
			word = g.pick("0", "0", "1", "2", "5", "-1", "-1", "-2", "-5", "9223372036854775807", "-9223372036854775807")
		case "side":
			word = g.pick("BEFORE", "After")
		case "condition":
			word = g.pick("NX", "XX", "GT", "Lt")
		case "seconds":
			word = g.time(time.Second, 0)
		case "ms":
			word = g.time(time.Millisecond, 0)
		case "date":
			word = g.time(time.Second, time.Now().Unix())
		}
		words = append(words, word)
	}
	return words
}

// ttlStep keeps any two expiries so far apart that the time which a test takes cannot reorder them.
const ttlStep = time.Hour

func (g *generator) time(unit time.Duration, from int64) string {
	if g.IntN(4) == 0 {
		return g.pick("0", "-1", "x", "+5", "9223372036854775807", "-9223372036854775808")
	}
	ttl := time.Duration(1+g.ttls[0]) * ttlStep
	g.ttls = g.ttls[1:]
	return strconv.FormatInt(from+int64(ttl/unit), 10)
}
