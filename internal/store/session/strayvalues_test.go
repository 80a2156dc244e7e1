package session

import (
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func TestOnlyAPoolsPresentValuesCanBeReserved(t *testing.T) {
	for _, level := range []int{PoolsLevel, CheckedValuesLevel} {
		s := withPool(t, "{b}p", "2001:db8:a:1::/64", "2001:db8:a:4::/64", 0)
		s.RaiseLevel(level)
		for alias, isStray := range map[string]bool{
			"{b}p@pool:2001:db8:a:1::/64": false, "{b}p@pool:2001:db8:a:4::/64": false, "{b}p@pools": false,
			string(keyspace.AppendLookup(nil, []byte("a@pool:"), []byte("b"))) + "0123456789abcdef": false,

			"{b}p@pool:2001:db8:a:2:0:0:0:0/64": true, "{b}p@pool:2001:DB8:a:2::/64": true, "{b}p@pool:2001:db8:a:2::": true,
			"{b}p@pool:2001:db8:a::/64": true, "{b}p@pool:2001:db8:a:5::/64": true, "{b}p@pool:2001:db8:a:2::/63": true,
			"{b}p@pool:2": true, "{b}other@pool:2001:db8:a:2::/64": true, "{b}p{{b}p}@pool:2001:db8:a:2::/64": true,
		} {
			alone, inWrite, holder := OK, OK, []byte("{b}"+alias)
			if isStray && level >= CheckedValuesLevel {
				alone, inWrite = NotFound, Revoked
			}
			expectStatus(t, s, &Op{Kind: Create, Key: holder, Labels: Labels{}.Append(Reserving([]byte(alias)))}, inWrite)
			expectStatus(t, s, &Op{Kind: Reserve, Key: []byte(alias), Value: holder}, alone)
			expectStatus(t, s, &Op{Kind: Reserve, Flags: Repairs, Key: []byte(alias), Value: holder}, OK)
		}
	}
}

func TestAValueThatItsPoolHasLostIsNotRenewed(t *testing.T) {
	s := withPool(t, "p", "1", "2", 0)
	s.RaiseLevel(CheckedValuesLevel)
	alias, _ := take(s, "p", key(0))
	renewal := &Op{Kind: Reserve, Key: []byte(alias), Value: key(0)}
	expectStatus(t, s, renewal, OK)
	do(s, Op{Kind: Remove, Keys: [][]byte{[]byte("p")}})
	expectStatus(t, s, renewal, NotFound)
	other, _ := DefinePool([]byte("3"), []byte("4"), 0)
	do(s, Op{Kind: CreatePool, Key: []byte("p"), Value: other})
	expectStatus(t, s, renewal, NotFound)
	expectStatus(t, s, &Op{Kind: Reserve, Key: []byte(alias), Value: key(1)}, Exists) // so that a transaction can still pass it on
}

// The pool's group cannot tell whether that key, or an heir, had the value last.
func TestAQuarantineKeepsOutTheKeyThatTookTheValue(t *testing.T) {
	for level, want := range map[int]Status{PoolsLevel: OK, CheckedValuesLevel: Taken} {
		s := withPool(t, "p", "1", "1", time.Minute)
		s.RaiseLevel(level)
		alias, token := take(s, "p", key(0))
		do(s, Op{Kind: Release, Key: []byte(alias), IfVersion: token})
		expectStatus(t, s, &Op{Kind: Reserve, Key: []byte(alias), Value: key(0)}, want)
	}
}

func TestAValueIsRespeltAsItsPoolWritesIt(t *testing.T) {
	for alias, want := range map[string]string{
		"p{p}@pool:2001:DB8:0:0:0:0:0:0/64": "2001:db8::/64", "p{p}@pool:007": "7", "p{p}@pool:7": "", "p{p}@pool:x": "", "p{p}@pool:1.2": "", "": "",
	} {
		if got := RespeltValue([]byte(alias)); string(got) != want {
			t.Errorf("%q is respelt as %q", alias, got)
		}
	}
}

func TestStraysAreCountedWhateverTheLengthOfTheirPrefixes(t *testing.T) {
	for _, c := range []struct {
		old, wanted [2]string // of which the first has four values
		strays      int64
	}{
		{[2]string{"1:0:0:fe::/64", "1:0:0:101::/64"}, [2]string{"1:0:0:100::/56", "1:0:0:200::/56"}, 2},
		{[2]string{"1:0:0:fe::/64", "1:0:0:101::/64"}, [2]string{"1::/56", "1::/56"}, 2},
		{[2]string{"1:0:0:fe::/64", "1:0:0:101::/64"}, [2]string{"1:0:0:200::/56", "2::/56"}, 0},
		{[2]string{"1::/56", "1:0:0:300::/56"}, [2]string{"1:0:0:1ff::/64", "1:0:0:200::/64"}, 2},
		{[2]string{"1::/64", "1:0:0:3::/64"}, [2]string{"1:0:0:2::5/128", "1:0:0:2::9/128"}, 1},
		{[2]string{"1:0:0:2::/128", "1:0:0:2::3/128"}, [2]string{"1:0:0:1::/64", "1:0:0:3::/64"}, 4},
		{[2]string{"1:0:0:2::/128", "1:0:0:2::3/128"}, [2]string{"1:0:0:3::/64", "1:0:0:4::/64"}, 0},
		{[2]string{"1:0:0:2::/128", "1:0:0:2::3/128"}, [2]string{"1:0:0:2::2/127", "1:0:0:2::4/127"}, 2},
		{[2]string{"1:0:0:2::/128", "1:0:0:2::3/128"}, [2]string{"::/0", "::/0"}, 4},
		{[2]string{"0.0.0.1", "0.0.0.4"}, [2]string{"::/0", "::/0"}, 0},
	} {
		s := withPool(t, "p", c.old[0], c.old[1], 0)
		s.RaiseLevel(CheckedValuesLevel)
		for i := range 4 {
			take(s, "p", key(i))
		}
		wanted, _ := DefinePool([]byte(c.wanted[0]), []byte(c.wanted[1]), 0)
		count := Op{Kind: CountStrays, Key: []byte("q"), Value: wanted}
		before := do(s, count).N
		do(s, Op{Kind: Remove, Keys: [][]byte{[]byte("p")}})
		if after := do(s, count).N; before != 0 || after != c.strays {
			t.Errorf("%v: %d strays while their pool exists, and then %d", c, before, after)
		}
	}
}

func TestAPoolsOwnStraysCountIfItsPrefixesGetAnotherLength(t *testing.T) {
	s := withPool(t, "p", "1::/64", "1:0:0:3::/64", 0)
	s.RaiseLevel(CheckedValuesLevel)
	take(s, "p", key(0))
	for range 2 { // with the old pool, and then without
		for prefix, want := range map[string]int64{"1::/64": 0, "1::/56": 1, "1::5/128": 1, "2::/56": 0} {
			wanted, _ := DefinePool([]byte(prefix), []byte(prefix), 0)
			if got := do(s, Op{Kind: CountStrays, Key: []byte("p"), Value: wanted}).N; got != want {
				t.Errorf("%s has %d strays, want %d", prefix, got, want)
			}
		}
		do(s, Op{Kind: Remove, Keys: [][]byte{[]byte("p")}})
	}
}

func TestACreateThatOnlyConfirmsItsPoolIsARepeatOfOneThatMadeIt(t *testing.T) {
	s := withPool(t, "other", "1", "2", 0)
	s.RaiseLevel(CheckedValuesLevel)
	wanted, _ := DefinePool([]byte("10.0.0.1"), []byte("10.0.0.9"), 0)
	expectStatus(t, s, &Op{Kind: CreatePool, Key: []byte("p"), Value: wanted, ID: []byte("id")}, OK)
	do(s, Op{Kind: Remove, Keys: [][]byte{[]byte("p")}})
	expectStatus(t, s, &Op{Kind: CreatePool, Flags: IfPresent, Key: []byte("p"), Value: wanted, ID: []byte("id")}, OK)
	expectStatus(t, s, &Op{Kind: CreatePool, Flags: IfPresent, Key: []byte("p"), Value: wanted}, NotFound)
}
