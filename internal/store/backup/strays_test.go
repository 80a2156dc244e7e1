package backup

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/session"
)

func poolOf(t *testing.T, name, first, last string) session.Item {
	definition, err := session.DefinePool([]byte(first), []byte(last), 0)
	must(t, err)
	return session.Item{Kind: session.SessionItem, Key: []byte(name), Type: session.Pool, Value: definition}
}

// Of two groups, "b" is in the first and "a" in the second.
func TestARestoreTakesAnAddressThatHasPassedToAPoolWhichWasCutLater(t *testing.T) {
	items := []session.Item{
		poolOf(t, "{a}v4", "10.0.0.1", "10.0.0.9"), poolOf(t, "{a}v6", "2001:db8::/64", "2001:db8:0:9::/64"), poolOf(t, "{a}ids", "1", "9"),
		sessionWith("b", "old{old}@pool:10.0.0.1", "old{old}@pool:10.0.0.10", "{a}v4@pool:10.0.0.2", "{a}v6@pool:2001:db8::/56", "old{old}@pool:1"),
	}
	want := []Loss{{"old{old}@pool:10.0.0.1", "b"}, {"{a}v6@pool:2001:db8::/56", "b"}}
	if _, losses := deal(t, write(t, []int{0, 1}, nil, items...), 2); !slices.Equal(losses, want) {
		t.Errorf("it reports %v", losses)
	}
	if _, losses := deal(t, write(t, []int{1, 0}, nil, items...), 2); len(losses) > 0 {
		t.Errorf("of a session that was cut after the pools, it reports %v", losses)
	}
}

func TestOpenBugAPoolThatComesBackSharesItsAddressesWithItsSuccessor(t *testing.T) {
	b := write(t, []int{0, 1}, nil,
		poolOf(t, "{b}old", "10.0.0.1", "10.0.0.9"), sessionWith("b", "{b}old@pool:10.0.0.1"),
		poolOf(t, "{a}new", "10.0.0.1", "10.0.0.9"), sessionWith("a", "{a}new@pool:10.0.0.1"))
	_, losses := deal(t, b, 2)
	openbug.Shows(t, len(losses) == 0, "two sessions keep 10.0.0.1")
}

func TestOpenBugARestoreKeepsTheStraysOfTwoPoolsWithOneAddress(t *testing.T) {
	b := write(t, []int{0, 1}, nil, sessionWith("b", "{b}old@pool:10.0.0.1"), sessionWith("a", "{a}new@pool:10.0.0.1"))
	_, losses := deal(t, b, 2)
	openbug.Shows(t, len(losses) == 0, "two sessions keep 10.0.0.1")
}
