package frontend

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// TestTranscripts plays the files in testdata/transcripts; -rewrite
// regenerates their expected output. The directives:
//
//	start [groups=N] [password=P] [max-bytes=N] [level=N]   a new voter, and a connection to it
//	connect                another connection
//	run                    send each line as a command, and let the voter answer
//	send                   the same, but the voter keeps the request
//	raw                    as run, with one Go string literal for the bytes
//	finish request=I [refuse=KIND]   the voter answers one of those that it kept
//	advance ms=N           log time passes
//	voter leads=BOOL       the voter gains or loses leadership
//	lead group=G slot=S    the routing map changes
//	freeze key=K, drop key=K        the key's hash slot moves to group 1
//	hear key=K group=G epoch=E      the routing map hears a claim to it
func TestTranscripts(t *testing.T) {
	refusals := map[string]*voter.Refusal{
		"moved":     {Kind: voter.Moved, Leader: "10.0.0.1:7000"},
		"try-again": {Kind: voter.TryAgain, Reason: "no leader yet"},
		"down":      {Kind: voter.Down, Reason: "no quorum"},
		"unknown":   {Kind: voter.Unknown, Reason: "leadership\r\nwas lost"},
	}
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		var s *Service
		var b *backend
		var w *wire
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			number := func(name string) (n int) { d.MaybeScanArgs(t, name, &n); return n }
			text := func(name string) (s string) { d.MaybeScanArgs(t, name, &s); return s }
			switch d.Cmd {
			case "start":
				var cfg Config
				if want := text("password"); want != "" {
					cfg = withPassword(want)
				}
				cfg.MaxBytes = int64(number("max-bytes"))
				s, b = newService(max(number("groups"), 1), cfg)
				b.store.RaiseLevel(number("level"))
				w = dial(s)
			case "connect":
				w = dial(s)
			case "run", "send":
				var data []byte
				for line := range strings.Lines(d.Input) {
					data = append(data, frame(strings.Fields(line)...)...)
				}
				if w.send(data); d.Cmd == "run" {
					w.serve(b)
				}
			case "raw":
				data, err := strconv.Unquote(d.Input)
				if err != nil {
					t.Fatal(err)
				}
				w.send([]byte(data))
				w.serve(b)
			case "finish":
				b.finish(number("request"), refusals[text("refuse")])
			case "advance":
				b.store.Advance(b.store.Now() + time.Duration(number("ms"))*time.Millisecond)
			case "voter":
				b.follows = text("leads") == "false"
			case "lead":
				b.routes.Route(number("group")).Leader = number("slot")
				b.routes.Version++
			case "freeze", "drop":
				hashSlot := keyspace.HashSlot([]byte(text("key")))
				m, _ := keyspace.NewMove("", keyspace.Even(2), 1, keyspace.Range{First: hashSlot, Last: hashSlot})
				var batch session.Batch
				batch.Add(session.MoveOp(map[string]session.Kind{"freeze": session.Freeze, "drop": session.Drop}[d.Cmd], &m))
				b.store.Apply(batch.Writes())
			case "hear":
				hashSlot := keyspace.HashSlot([]byte(text("key")))
				claim := keyspace.Range{First: hashSlot, Last: hashSlot, Group: number("group"), Epoch: uint32(number("epoch"))}
				b.routes.Keyspace = b.routes.Keyspace.With(claim)
				b.routes.Version++
			default:
				t.Fatalf("unknown directive %q", d.Cmd)
			}
			s.answerWaits(b.Now())
			if len(w.conn.bursts) == 0 && w.conn.held != 0 {
				t.Errorf("an idle connection holds %d bytes", w.conn.held)
			}
			replies := show(w.read())
			if w.closed {
				replies = append(replies, "(closed)")
			}
			return strings.Join(replies, "\n")
		})
	})
}
