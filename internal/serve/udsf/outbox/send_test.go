package outbox

import (
	"context"
	"net/http"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

func TestAHostIsBlamedOnlyIfItsOwnTimeRunsOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for cancelAfter, wantBlame := range map[time.Duration]bool{sendTime / 2: false, 2 * sendTime: true} {
			warned := false
			o := &Outbox{
				Post: func(ctx context.Context, _ string, _ http.Header, _ []byte) error { <-ctx.Done(); return ctx.Err() },
				Warn: func(string, ...any) { warned = true },
			}
			n := Notice{URI: "http://callback/", Message: func() (http.Header, []byte) { return http.Header{}, nil }}
			ctx, cancel := context.WithTimeout(t.Context(), sendTime)
			time.AfterFunc(cancelAfter, cancel)
			settled := o.tryPromptly(ctx, n)
			if _, shunned := o.shunned.Load(n.host()); settled || shunned != wantBlame || warned != wantBlame {
				t.Errorf("cancelled after %v: settled %v, shunned %v, warned %v", cancelAfter, settled, shunned, warned)
			}
			time.Sleep(2 * shunTime)
		}
	})
}
