// Package commands says what a client must know of a command that it only passes on.
// The voters' own table would link the whole store into every client, so a test compares the two.
package commands

import (
	"slices"
	"strings"
)

var ofConnection = strings.Fields("AUTH CLIENT DISCARD EXEC HELLO MULTI QUIT READONLY READWRITE UNWATCH WATCH")

// ChangesConnection reports whether a command affects those that follow it on its connection.
func ChangesConnection(name []byte) bool {
	return slices.ContainsFunc(ofConnection, func(known string) bool {
		return len(known) == len(name) && strings.EqualFold(known, string(name))
	})
}

var reads = strings.Fields(`
	ACL ALIAS.CARRIED ALIAS.CHECK ALIAS.GET ALIAS.RECOVERED ALIAS.SCAN CLUSTER COMMAND CONFIG DBSIZE ECHO EVENTS.NOTIFY EVENTS.READ
	EVENTS.VERSION EXISTS EXPIRED.NOTIFY EXPIRED.READ EXPIRED.VERSION GET HEXISTS HGET HGETALL HKEYS HLEN HMGET HSCAN HSTRLEN HVALS
	INFO LINDEX LLEN LOOKUP.KEYS LRANGE MGET OWNER.FENCES PING POOL.CARRIED POOL.INFO POOL.STRAYS PTTL SCAN SELECT SESSION.CARRIES SESSION.COUNT SESSION.DESCRIBE
	SESSION.FIND SESSION.GET SESSION.GROUPS SESSION.LEADER SESSION.LIST SESSION.POSITION SESSION.SCAN SESSION.STAMP SESSION.TIMERS STRLEN TTL TYPE`)

// MayWrite reports whether a command may change what is stored. It takes one that it does not know for a write.
func MayWrite(name string) bool {
	name = strings.ToUpper(name)
	return !slices.Contains(reads, name) && (name == "EXEC" || !slices.Contains(ofConnection, name))
}
