package session

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
)

func TestOpenBugAValuesFirstKeyGetsItBackFromItsHeirBeforeTheQuarantine(t *testing.T) {
	s, first, heir := withPool(t, "p", "1", "1", time.Hour), []byte("{s}a"), []byte("{s}b")
	s.RaiseLevel(NewestLevel)
	alias, token := take(s, "p", first)
	pass := Op{Kind: Atomic, Key: first}
	pass.AddPart(&Op{Kind: Delete, Key: first, Fence: do(s, Op{Kind: Create, Key: first, Labels: carrying(alias, token)}).Fence})
	pass.AddPart(&Op{Kind: Create, Key: heir, Labels: Labels{}.Append(Label{Kind: Alias, Name: []byte(alias), Inherited: true})})
	expectStatus(t, s, &pass, OK)
	expectStatus(t, s, &Op{Kind: Delete, Key: heir, Fence: do(s, Op{Kind: Get, Key: heir}).Fence}, OK)
	token = do(s, Op{Kind: Reserve, Key: []byte(alias), Value: first}).Version
	openbug.Shows(t, do(s, Op{Kind: Create, Key: first, Labels: carrying(alias, token)}).Status == OK, "the value goes from %s to %s with no quarantine", heir, first)
}
