//go:build full

package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

// twoGroups is a fleet whose hash slots a test moves by hand, as `muster resize` would.
type twoGroups struct {
	*rig.Fleet
	t        *testing.T
	voters   [][]*rig.Process
	finished keyspace.Map
	client   *redis.ClusterClient
}

func newTwoGroups(t *testing.T) *twoGroups {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	g := &twoGroups{Fleet: f, t: t, voters: f.Boot(), finished: keyspace.Even(2)}
	g.client = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{g.voters[0][0].Addr(), g.voters[1][0].Addr()}})
	t.Cleanup(func() { g.client.Close() })
	return g
}

// order returns the signed order that moves a key's hash slot to the other group.
func (g *twoGroups) order(key string) *keyspace.Move {
	hashSlot := keyspace.HashSlot([]byte(key))
	m, err := keyspace.NewMove(g.Config.Name, g.finished, 1-g.finished.Owner(hashSlot), keyspace.Range{First: hashSlot, Last: hashSlot})
	must(g.t, err)
	operator, err := g.Config.OperatorKey()
	must(g.t, err)
	m.Sign(operator)
	return &m
}

func (g *twoGroups) post(p *rig.Process, path string, body []byte) (code int, reply string) {
	request, err := http.NewRequest(http.MethodPost, "http://"+fleet.HTTPAddr(p.Addr())+path, bytes.NewReader(body))
	must(g.t, err)
	sender, err := g.Config.Credentials(p.Group, 0) // any group's key gets a parcel read
	must(g.t, err)
	request.Header.Set(adminapi.SenderHeader, courier.Sender(p.Group, p.Group, sender.GroupKey()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// awaitStage gives the order to a group's leader until that reports a stage.
func (g *twoGroups) awaitStage(m *keyspace.Move, group int, stage keyspace.Stage) {
	g.Await(fmt.Sprintf("group %d says %s", group, stage), func() error {
		var progress adminapi.MoveProgress
		_, reply := g.post(g.Leader(g.voters[group]...), adminapi.MovePath, m.Encode())
		if json.Unmarshal([]byte(reply), &progress); progress.Stage != stage {
			return fmt.Errorf("it says %s", reply)
		}
		return nil
	})
}

func (g *twoGroups) finish(m *keyspace.Move) {
	g.awaitStage(m, m.Source, keyspace.Dropped)
	g.awaitStage(m, m.Target, keyspace.Installed)
	g.finished = g.finished.With(m.HashSlots...)
}

// do sends a command that is safe to repeat, until it is answered.
func (g *twoGroups) do(args ...any) (reply string) {
	g.Await(fmt.Sprint(args[0], " is answered"), func() error {
		value, err := g.client.Do(g.t.Context(), args...).Result()
		reply = fmt.Sprint(value)
		return err
	})
	return reply
}

// refusedWith returns nil if a command's error begins with a word, and otherwise what the command got.
func refusedWith(word string, err error) error {
	switch {
	case err == nil:
		return errors.New("the command was served")
	case redis.HasErrorPrefix(err, word):
		return nil
	}
	return err
}

func TestAHashSlotMovesThereAndBackWithAllThatItHolds(t *testing.T) {
	g := newTwoGroups(t)
	create := []any{"SESSION.CREATE", "{ue}1", "smf", "v", "TTL", 3_600_000, "ID", writeid.New()}
	created, large := g.do(create...), strings.Repeat("x", 1<<20)
	for i := range 3 {
		g.do("SET", fmt.Sprint("{ue}large", i), large)
	}
	for range 2 {
		m := g.order("ue")
		g.finish(m)
		g.WithLeader(g.voters[m.Source], func(leader *rig.Process) error {
			return refusedWith("MOVED", direct(t, leader).Get(t.Context(), "{ue}1").Err())
		})
		if again := g.do(create...); again != created || g.do("GET", "{ue}large2") != large || g.do("TTL", "{ue}1") == "-1" {
			t.Fatalf("after %v, the create that got %s gets %s, or a value or an expiry is lost", m, created, again)
		}
	}
}

func TestAFrozenMoveFinishesWithoutTheOperatorOrEitherLeader(t *testing.T) {
	g := newTwoGroups(t)
	g.do("SET", "ue", "kept")
	m := g.order("ue")
	source, target := g.voters[m.Source], g.voters[m.Target]
	rig.Pause(target...)
	g.awaitStage(m, m.Source, keyspace.Frozen)
	g.WithLeader(source, func(leader *rig.Process) error {
		return refusedWith("TRYAGAIN", direct(t, leader).Set(t.Context(), "ue", "lost", 0).Err())
	})

	leader := g.Leader(source...)
	leader.Kill()
	target[g.Config.Preference(m.Target)[0]].Kill()
	rig.Resume(target...)
	g.Await("a client is served", func() error {
		c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{source[(leader.Slot+1)%fleet.Slots].Addr()}})
		defer c.Close()
		value, err := c.Get(t.Context(), "ue").Result()
		if err == nil && value != "kept" || err == redis.Nil {
			t.Fatalf("the key has %q", value)
		}
		return err
	})
}

func TestOnlyAnOperatorOrdersAMoveAndOnlyItsSourceSendsTheParcel(t *testing.T) {
	g := newTwoGroups(t)
	m := g.order("ue")
	forged := *m
	forged.HashSlots = []keyspace.Range{{First: 0, Last: 9, Group: m.Target, Epoch: 1}}
	if code, reply := g.post(g.Leader(g.voters[m.Source]...), adminapi.MovePath, forged.Encode()); code != http.StatusForbidden {
		t.Errorf("[signed] a forged order got %d %s", code, reply)
	}
	third, err := g.Config.Credentials(m.Target, 0) // the wrong group's key
	must(t, err)
	empty := courier.Batch{Move: *m, Of: 1, Pieces: [][]byte{nil}}
	if code, reply := g.post(g.Leader(g.voters[m.Target]...), adminapi.ParcelPath, empty.Encode(third.GroupKey())); code != http.StatusForbidden {
		t.Errorf("a forged parcel got %d %s", code, reply)
	}
	g.awaitStage(m, m.Target, keyspace.Awaited)
}

// A cluster client that is redirected inside MULTI sends the transaction to the other group, without its WATCH.
func TestATransactionWhoseWatchedKeyHasMovedGetsANullAndNoRedirect(t *testing.T) {
	g := newTwoGroups(t)
	g.do("SET", "balance", "100")
	m := g.order("balance")
	var conn *redis.Conn
	g.WithLeader(g.voters[m.Source], func(leader *rig.Process) error {
		conn = direct(t, leader).Conn()
		// go-redis itself would get no redirect within a WATCH.
		if err := conn.Do(t.Context(), "CLIENT", "SETINFO", "LIB-NAME", "another").Err(); err != nil {
			return err
		}
		return conn.Do(t.Context(), "WATCH", "balance").Err()
	})
	g.finish(m)
	g.do("SET", "balance", "0")

	for _, command := range [][]any{{"MULTI"}, {"SET", "balance", "110"}} {
		must(t, conn.Do(t.Context(), command...).Err())
	}
	if reply, err := conn.Do(t.Context(), "EXEC").Result(); err != redis.Nil {
		t.Fatalf("EXEC got %v, %v", reply, err)
	}
	expectText(t, fmt.Sprint(conn.Do(t.Context(), "WATCH", "balance").Err()), "MOVED")
	if balance := g.do("GET", "balance"); balance != "0" {
		t.Fatalf("the balance is %s", balance)
	}
}

// nodeTransactionScript sends each line that it reads as a transaction of one command.
const nodeTransactionScript = `
const client = new (require("ioredis").Cluster)([{ host: "127.0.0.1", port: Number(process.argv[1]) }]);
client.once("ready", () => require("readline").createInterface({ input: process.stdin }).on("line", (line) =>
  client.multi([line.split(" ")]).exec().then(([[, reply]]) => console.log(String(reply)), (error) => console.log("failed:", error.message))));
`

func TestIoredisFollowsAMoveInsideATransaction(t *testing.T) {
	g := newTwoGroups(t)
	send := ioredisWith(nodeTransactionScript)(t, []string{g.voters[0][0].Addr()})
	first, err := send(t.Context(), "incr", "counter")
	must(t, err)
	g.finish(g.order("counter"))
	if second, err := send(t.Context(), "incr", "counter"); first != "1" || second != "2" {
		t.Fatalf("the transactions got %q, and %q, %v", first, second, err)
	}
}

// The thief has the source's key, and can read its status, but holds no seat.
func TestTheStatusDoesNotGiveAwayAMovesOrder(t *testing.T) {
	g := newTwoGroups(t)
	m := g.order("ue")
	source, target := g.voters[m.Source], g.voters[m.Target]
	rig.Pause(target...)
	g.awaitStage(m, m.Source, keyspace.Frozen)
	var status adminapi.Status
	g.Await("the status shows the move", func() error {
		text, _ := g.Get(source[0].Addr(), adminapi.StatusPath)
		if json.Unmarshal(text, &status); len(status.Moves) == 0 {
			return fmt.Errorf("it says %s", text)
		}
		return nil
	})
	rig.Kill(source...)
	rig.Resume(target...)
	stolen, err := g.Config.Credentials(m.Source, 0)
	must(t, err)
	forged := courier.Batch{Move: status.Moves[0].Move, Of: 1, Pieces: [][]byte{nil}}
	if code, reply := g.post(g.Leader(target...), adminapi.ParcelPath, forged.Encode(stolen.GroupKey())); code != http.StatusForbidden {
		t.Errorf("a forged parcel got %d %s", code, reply)
	}
}

// The batch has the source's key and the signed order, and no voter of the source has sent it.
func TestATargetRefusesAParcelThatNoSeatedVoterIsSending(t *testing.T) {
	g := newTwoGroups(t)
	g.do("SET", "ue", "kept")
	m := g.order("ue")
	source, err := g.Config.Credentials(m.Source, 0)
	must(t, err)
	empty := courier.Batch{Move: *m, Of: 1, Pieces: [][]byte{nil}}
	for range 2 { // the first would only announce it
		if code, reply := g.post(g.Leader(g.voters[m.Target]...), adminapi.ParcelPath, empty.Encode(source.GroupKey())); code != http.StatusForbidden {
			t.Errorf("[forged-parcel] a made-up parcel got %d %s", code, reply)
		}
	}
	g.finish(m)
	if value, err := g.client.Get(t.Context(), "ue").Result(); value != "kept" {
		t.Errorf("[lost-write] the key has %q: %v", value, err)
	}
}
