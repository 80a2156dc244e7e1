package sweeper

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/session"
)

// A crowdedLeader answers each pipeline of look-ups, revocations or releases only once maxConnections of that kind have come.
type crowdedLeader struct {
	net.Conn
	waves   map[string]*sync.WaitGroup
	replies *strings.Reader
}

func (l *crowdedLeader) Write(commands []byte) (int, error) {
	for name, answer := range map[string]string{"ALIAS.GET": "*2\r\n$1\r\nk\r\n$1\r\n0\r\n", "SESSION.REVOKE": "$1\r\nr\r\n", "ALIAS.RELEASE": ":1\r\n"} {
		if count := strings.Count(string(commands), name); count > 0 {
			l.replies = strings.NewReader(strings.Repeat(answer, count))
			l.waves[name].Done()
			l.waves[name].Wait()
		}
	}
	return len(commands), nil
}

func (l *crowdedLeader) Read(buf []byte) (int, error) { return l.replies.Read(buf) }

func TestASweepThatIsFarBehindFreesAPoolsValuesOnAllItsConnections(t *testing.T) {
	const space = session.PoolSpace("\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00p{p}")
	unused := suspects{space: {0: 1}}
	if unused.areMany() {
		t.Error("a sweep hurries for one value")
	}
	for block := range uint64(2 * manySuspects / 64) {
		unused[space][block] = 1<<64 - 1
	}
	if !unused.areMany() {
		t.Error("a sweep does not hurry for many values")
	}
	waves := map[string]*sync.WaitGroup{"ALIAS.GET": {}, "SESSION.REVOKE": {}, "ALIAS.RELEASE": {}}
	for _, wave := range waves {
		wave.Add(maxConnections)
	}
	m := routes.NewMap([]routes.Route{{Members: [fleet.Slots]string{"leader:1"}}})
	s := newSweeper(Config{Routes: func() *routes.Map { return m }})
	s.kept[0] = &link{connect: func(context.Context) (net.Conn, error) {
		idle, _ := net.Pipe()
		return &crowdedLeader{Conn: idle, waves: waves}, nil
	}}
	for batch := range unused.batches {
		if err := s.freeSuspects(t.Context(), batch, map[int]bool{0: true}, suspectsAtOnce); err != nil {
			t.Error(err)
		}
		break
	}
}

// A countingLeader counts the commands that it is sent.
type countingLeader struct {
	crowdedLeader
	commands int
}

func (l *countingLeader) Write(commands []byte) (int, error) {
	l.commands += strings.Count(string(commands), "SESSION.REVOKE") + strings.Count(string(commands), "ALIAS.RELEASE")
	l.waves = map[string]*sync.WaitGroup{"SESSION.REVOKE": {}, "ALIAS.RELEASE": {}}
	for _, wave := range l.waves {
		wave.Add(1)
	}
	return l.crowdedLeader.Write(commands)
}

// That is why a pool's leader frees only so many values a second.
func TestOpenBugASweepTakesTwoWritesForEachValue(t *testing.T) {
	const values = 1024
	idle, _ := net.Pipe()
	leader := &countingLeader{crowdedLeader: crowdedLeader{Conn: idle}}
	m := routes.NewMap([]routes.Route{{Members: [fleet.Slots]string{"leader:1"}}})
	s := newSweeper(Config{Routes: func() *routes.Map { return m }})
	s.kept[0] = &link{connect: func(context.Context) (net.Conn, error) { return leader, nil }}
	if err := s.free(t.Context(), s.kept[0], make([]reservation, values)); err != nil {
		t.Fatal(err)
	}
	openbug.Shows(t, leader.commands == 2*values, "freeing %d values takes %d writes", values, leader.commands)
}
