package resp

import (
	"math/bits"
	"strings"

	"example.com/muster/internal/store/session"
)

// eventNames are in the order of the bits of session.EventKinds.
var eventNames = [...]string{"created", "updated", "handover", "deleted", "expired", "timer"}

// addEventCommands adds the EVENTS commands. Each is the EXPIRED command of that name, for a consumer that has a selection.
func addEventCommands(byName map[string]*Command) {
	for verb := range strings.FieldsSeq("SUBSCRIBE READ NOTIFY ACK VERSION UNSUBSCRIBE") {
		plain := byName["EXPIRED."+verb]
		cmd := *plain
		cmd.Name, cmd.Traits = "EVENTS."+verb, cmd.Traits|Selective
		cmd.parse = func(c *Call, op *session.Op) {
			plain.parse(c, op)
			op.Flags, op.TTL = op.Flags|session.Selective, 0
		}
		byName[cmd.Name] = &cmd
	}
	subscribe := byName["EVENTS.SUBSCRIBE"]
	subscribe.Usage = "anchor consumer [PREFIX prefix] [CREATED] [UPDATED] [HANDOVER] [DELETED] [EXPIRED] [TIMER] [NOVALUES] [ID id]"
	subscribe.parse = parseSelection
}

func parseSelection(c *Call, op *session.Op) {
	parseConsumer(c, op)
	op.Flags = session.Versioned | session.Selective | session.WithValue
	for left := -1; left != len(c.Args); {
		left = len(c.Args)
		c.prefixOrID(op)
		if c.Option("NOVALUES") {
			op.Flags &^= session.WithValue
		}
		for i, name := range eventNames {
			if c.Option(strings.ToUpper(name)) {
				op.Delta |= 1 << i
			}
		}
	}
	if op.Delta == 0 {
		op.Delta = int64(session.AllEvents)
	}
}

// prefixOrID parses either option, unless it has come before.
func (c *Call) prefixOrID(op *session.Op) bool {
	switch {
	case len(op.Value) == 0 && c.Option("PREFIX"):
		op.Value = c.Bytes("a prefix", 0, session.MaxKey)
	case len(op.ID) == 0 && c.Option("ID"):
		op.ID = c.Bytes("an ID", 1, session.MaxID)
	default:
		return false
	}
	return true
}

// beginEvent begins [kind, serial, name, count, description]. The caller appends the description.
func (e Encoder) beginEvent(encoded []byte) {
	event, _ := session.CutEvent(encoded)
	e.Array(5)
	e.Bulk([]byte(eventNames[bits.TrailingZeros8(uint8(event.Kind))]))
	e.Integer(int64(event.Serial))
	e.Bulk(event.Name)
	e.Integer(int64(event.Count))
}
