package frontend

import (
	"testing"

	"example.com/muster/internal/store/session"
)

func TestALookUpFollowsAnAliasThatWasReservedAnew(t *testing.T) {
	ask, b := asker(t, Config{})
	b.store.RaiseLevel(session.NewestLevel)
	ask("[1 1]", "SESSION.CREATE", "{ue}old", "smf", "v", "ALIAS", "{ue}ip", "RESERVE")
	ask(`["{ue}old"`, "ALIAS.GET", "{ue}ip")
	ask("+OK", "MULTI")
	ask("+QUEUED", "SESSION.DELETE", "{ue}old", "1")
	ask("+QUEUED", "SESSION.CREATE", "{ue}new", "smf", "v", "ALIAS", "{ue}ip", "RESERVE")
	ask("[[2 1] [3 3]]", "EXEC")
	ask(`["{ue}new"`, "SESSION.DESCRIBE", "{ue}old", "ALIAS", "{ue}ip")
	ask("[4 3]", "SESSION.DELETE", "{ue}new", "3")
	ask("null", "SESSION.DESCRIBE", "{ue}old", "ALIAS", "{ue}ip")
}

func TestAnAliasInTheFormOfALookupIsRefused(t *testing.T) {
	ask, b := asker(t, Config{})
	b.store.RaiseLevel(session.NewestLevel)
	const alias = "{ue}lookup:imsi-001010123456789:pdu-005"
	ask("-ERR an alias that ends", "SESSION.CREATE", "{ue}k", "smf", "v", "ALIAS", alias, "RESERVE")
	ask("[1 1]", "SESSION.CREATE", "{ue}k", "smf", "v", "ALIAS", alias+"0", "RESERVE")
}

func TestNeitherAFenceNorALackOfRoomKeepsTheRepairFromAnAlias(t *testing.T) {
	short := false
	ask, b := asker(t, Config{MaxBytes: 1 << 20, MemoryShort: func() bool { return short }})
	b.store.RaiseLevel(session.NewestLevel)
	ask("[1 1]", "SESSION.CREATE", "{ue}k", "smf", "v", "ALIAS", "{ue}ip", "RESERVE")
	ask(`["0" 0]`, "OWNER.FENCE", "{ue}k", "smf")
	ask("-FENCED", "SESSION.UPDATE", "{ue}k", "1", "v")
	ask("+OK", "CLIENT", "REPAIR")
	ask("[2 1]", "SESSION.UPDATE", "{ue}k", "1", "v")
	short = true
	ask("-OOM", "SESSION.UPDATE", "{ue}k", "1", "longer")
	ask("-OOM", "SESSION.UPDATE", "{ue}k", "1", "v", "TAG", "a", "b")
	ask("[3 1]", "SESSION.UPDATE", "{ue}k", "1", "v", "UNALIAS", "{ue}ip")
}
