package frontend

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

func sendLines(w *wire, lines string) {
	var input []byte
	for line := range strings.SplitSeq(lines, "; ") {
		input = append(input, frame(strings.Fields(line)...)...)
	}
	w.send(input)
}

func TestANewPoolOfAddressesWaitsForEveryGroupsStrays(t *testing.T) {
	const create = "POOL.CREATE q 10.0.0.1 10.0.0.9"
	for _, c := range []struct {
		lines  string
		strays int
		err    error
		want   string
	}{
		{"DEL p; " + create + "; EXISTS q", 0, nil, `^1 \+OK 1$`},
		{"DEL p; " + create + "; EXISTS q", 2, nil, `^1 -ERR 2 addresses.* 0$`},
		{"DEL p; " + create + "; EXISTS q", 0, errors.New("down"), `^1 -ERR .*every group.* 0$`},
		{"CLIENT UNORDERED; DEL p; " + create, 0, errors.New("down"), `1 -TRYAGAIN .*every group`},
	} {
		var b *backend
		var asked []string
		var answer func(int, error)
		s, b := newService(1, Config{CountStrays: func(ranges []session.PoolRange, done func(int, error)) {
			asked, answer = append(asked, fmt.Sprintf("%s with %d keys", ranges, b.store.Len())), done
		}})
		b.store.RaiseLevel(session.CheckedValuesLevel)
		w := dial(s)
		sendLines(w, "POOL.CREATE p 1 9")
		w.serve(b)
		w.read()
		sendLines(w, c.lines)
		w.serve(b)
		if len(asked) != 1 || asked[0] != "[{q 10.0.0.1 10.0.0.9}] with 0 keys" || b.store.Len() != 0 {
			t.Fatalf("%s: it has asked for %q, and made %d keys", c.lines, asked, b.store.Len())
		}
		answer(c.strays, c.err)
		w.serve(b)
		if got := strings.Join(show(w.read()), " "); !regexp.MustCompile(c.want).MatchString(got) {
			t.Errorf("%s: got %s, want %s", c.lines, got, c.want)
		}

		sendLines(w, create)
		w.serve(b)
		if existed := c.strays == 0 && c.err == nil; (len(asked) == 1) != existed {
			t.Errorf("%s: after a repeat it has asked for %q", c.lines, asked)
		}
	}
}

func TestATransactionCannotCreateAPoolOfAddresses(t *testing.T) {
	s, b := newService(1, Config{})
	b.store.RaiseLevel(session.CheckedValuesLevel)
	w := dial(s)
	sendLines(w, "MULTI; POOL.CREATE {t}p 1 9; EXEC; MULTI; DEL {t}p; POOL.CREATE {t}q 10.0.0.1 10.0.0.9; EXEC; EXISTS {t}p; EXISTS {t}q")
	w.serve(b)
	if got := strings.Join(show(w.read()), " "); !regexp.MustCompile(`OK\] .*-ERR a pool of addresses.*-EXECABORT.* 1 0$`).MatchString(got) {
		t.Errorf("got %s", got)
	}
}

func TestAPoolThatIsDeletedByAnotherIsNotCreatedAgainUnchecked(t *testing.T) {
	s, b := newService(1, Config{CountStrays: func([]session.PoolRange, func(int, error)) { t.Error("it has asked, so the race was not forced") }})
	b.store.RaiseLevel(session.CheckedValuesLevel)
	deleter, creator := dial(s), dial(s)
	sendLines(creator, "POOL.CREATE p 1 9")
	creator.serve(b)
	creator.read()
	sendLines(deleter, "DEL p")
	sendLines(creator, "POOL.CREATE p 10.0.0.1 10.0.0.9")
	deleter.serve(b)
	creator.serve(b)
	if got := string(creator.read()); !strings.HasPrefix(got, "-ERR the pool was deleted") || b.store.Len() != 0 {
		t.Errorf("got %q, and there are %d keys", got, b.store.Len())
	}
}

func TestDBSizeWaitsUntilTheKeysPastTheirDateAreCounted(t *testing.T) {
	s, b := newService(1, Config{})
	b.store.RaiseLevel(session.DatedTTLsLevel)
	b.store.Advance(time.Second)
	apply := func(op *session.Op) {
		var batch session.Batch
		batch.Add(op)
		b.store.Apply(batch.Writes())
	}
	for i := range 4000 {
		apply(&session.Op{Kind: session.Set, Key: fmt.Append(nil, i), TTL: time.Hour, Cursor: uint64(time.Hour)})
	}
	apply(session.DateOp(time.Hour))
	stock, shared := dial(s), dial(s)
	sendLines(stock, "DBSIZE; SET k v")
	sendLines(shared, "CLIENT UNORDERED; DBSIZE")
	shared.serve(b)
	stock.serve(b)
	if early, refusal := stock.read(), string(shared.read()); len(early) > 0 || !strings.Contains(refusal, "-TRYAGAIN") {
		t.Fatalf("the replies are %q and %q", early, refusal)
	}
	apply(session.DateOp(time.Hour))
	stock.serve(b)
	if got := string(stock.read()); got != ":0\r\n+OK\r\n" {
		t.Errorf("the replies are %q", got)
	}
}
