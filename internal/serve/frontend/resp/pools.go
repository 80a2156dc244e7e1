package resp

import (
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func parsePool(c *Call, op *session.Op) {
	op.Key = c.Word()
	if err := session.CheckPoolName(op.Key); err != nil {
		c.Fail(Failure("ERR " + err.Error()))
	}
}

func parseCreatePool(c *Call, op *session.Op) {
	parsePool(c, op)
	first, last := c.Word(), c.Word()
	var quarantine time.Duration
	c.writeOptions(op, 0)
	if c.Option("QUARANTINE") {
		quarantine = time.Duration(c.Integer("a quarantine", 0, session.MaxTTL.Milliseconds())) * time.Millisecond
	}
	if op.ID == nil {
		c.writeOptions(op, 0)
	}
	var err error
	op.Value, err = session.DefinePool(first, last, quarantine)
	if err != nil {
		c.Fail(Failure("ERR " + err.Error()))
	}
}

func parseStrays(c *Call, op *session.Op) {
	c.anchor()
	parseCreatePool(c, op)
}

func parseTake(c *Call, op *session.Op) {
	parsePool(c, op)
	op.Value = c.Key()
	c.writeOptions(op, 0)
}

// poolFailed is [Encoder.failed] for a command on a pool.
func (e Encoder) poolFailed(res *session.Result) bool {
	switch res.Status {
	case session.NotFound:
		e.Fail("NOTFOUND no pool has this name: make it with POOL.CREATE")
	case session.Exists:
		e.Fail("EXISTS a pool has this name already, with another range or quarantine: to change it, DEL it first, which frees no value")
	default:
		return e.failed(res)
	}
	return true
}

func replyPoolCreated(e Encoder, res *session.Result, _ *Progress) {
	if res.Status == session.NotFound {
		e.Fail("ERR the pool was deleted just before this command, which has created none: send it again, with a new ID if it has one")
	} else if !e.poolFailed(res) {
		e.Simple("OK")
	}
}

func replyTaken(e Encoder, res *session.Result, _ *Progress) {
	switch {
	case e.poolFailed(res):
	case res.Version == 0:
		e.Null()
	default:
		e.Array(3)
		e.Bulk(session.PoolValueOf(res.Key))
		e.Bulk(res.Key)
		e.token(&res.Session)
	}
}

func replyPoolInfo(e Encoder, res *session.Result, _ *Progress) {
	if e.poolFailed(res) {
		return
	}
	e.Array(2 + min(len(res.Value), 1))
	e.Integer(int64(res.Cursor))
	e.Integer(res.N)
	if len(res.Value) > 0 {
		e.Bulk(res.Value)
	}
}

// strayValue is the refusal of an alias that looks like a pool's value, and is none.
func strayValue(alias []byte) Failure {
	const beginning = "ERR no pool has the value that this alias names: "
	if value := session.RespeltValue(alias); value != nil {
		return beginning + "a pool writes it as " + Quote(value)
	}
	return beginning + "an alias with '" + keyspace.PoolMark + "' must be just as POOL.TAKE gives it, and within its pool's present range"
}
