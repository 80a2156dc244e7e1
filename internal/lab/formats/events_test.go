package formats

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestEventsTimersAndFencedOwners(t *testing.T) {
	timers := session.Labels{}.Append(session.Schedule{Due: time.Hour, Every: time.Second, Times: 3}.Label([]byte("after"))).
		Append(session.Schedule{Due: 5, Absolute: true}.Label([]byte("at"))).Append(session.Label{Kind: session.Untimer, Name: []byte("old")})
	var b session.Batch
	b.Add(&session.Op{Kind: session.Subscribe, Flags: session.Selective | session.WithValue, Key: []byte("consumer"), Value: []byte("b"), Delta: int64(session.AllEvents)})
	b.Add(&session.Op{Kind: session.Create, Key: []byte("b"), Owner: []byte("dead"), Value: []byte("v"), TTL: time.Hour, Labels: timers})
	b.Add(session.DateOp(5))
	b.Add(&session.Op{Kind: session.UnfenceOwner, Key: []byte("heir")})
	b.Add(&session.Op{Kind: session.FenceOwner, Key: []byte("dead"), TTL: time.Hour, Labels: session.Labels{}.Append(session.Label{Name: []byte("heir")})})
	s := session.New()
	s.RaiseLevel(b.Level())
	s.Advance(time.Minute)
	s.Apply(b.Writes())
	view, export := s.View(), s.Export()
	defer view.Close()
	defer export.Close()

	m := &keyspace.Move{FirstGroups: 1, Target: 1, HashSlots: []keyspace.Range{{Last: keyspace.HashSlots / 2, Group: 1, Epoch: 1}}}
	var freeze session.Batch
	freeze.Add(session.MoveOp(session.Freeze, m))
	s.Apply(freeze.Writes())
	pieces, _ := s.Shipment(m, nil).Pieces()
	golden.Check(t, "events", fmt.Sprintf("writes %x\nsnapshot %x\nbackup %x\nparcel %x\n", b.Writes(), view.Next(nil), export.Next(nil), pieces))
}
