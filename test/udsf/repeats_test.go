//go:build full

package udsf

import (
	"fmt"
	"testing"
	"time"
)

const requestInfo = "3gpp-Sbi-Request-Info"

func TestARepeatedBulkDeleteSparesLaterWrites(t *testing.T) {
	g := calm(t)
	idle, purge := mixed(`{"tags":{"state":["idle"]}}`), "DELETE records"+where(compare("state", "EQ", "idle"))
	g.must(204, purge, nothing, requestInfo, "idempotency-key=empty")
	g.must(201, "PUT records/1", idle)
	says(t, g.must(200, purge, nothing, requestInfo, "idempotency-key=first"), `["1"]`)
	g.must(204, purge, nothing, requestInfo, "idempotency-key=first")

	g.must(201, "PUT records/1", idle)
	g.must(201, "PUT records/2", idle)
	g.must(403, purge, nothing, requestInfo, "idempotency-key=first")
	g.must(403, purge, nothing, requestInfo, "idempotency-key=empty")
	says(t, g.must(200, purge, nothing, requestInfo, "idempotency-key=second"), `["1","2"]`)
}

func TestARepeatedPutSucceedsAfterItsInstantHasPassed(t *testing.T) {
	g := calm(t)
	for call, body := range map[string]func(instant string) message{
		"PUT records/1": func(instant string) message { return mixed(fmt.Sprintf(`{"ttl":%q}`, instant)) },
		"PUT timers/1":  func(instant string) message { return document(`{"expires":%q}`, instant) },
	} {
		var sent message
		at := g.soon(call, func(instant string) message {
			sent = body(instant)
			sent.Set(requestInfo, "idempotency-key="+instant)
			return sent
		})
		await(t, "the instant passes", func() bool { return time.Now().After(at) })
		g.must(204, call, sent)
		g.must(403, call, sent, requestInfo, "idempotency-key=another")
	}
}
