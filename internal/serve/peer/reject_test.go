package peer

import (
	"io"
	"log/slog"
	"testing"
)

func TestAHandshakeThatIsCutShortIsNoRejection(t *testing.T) {
	transport := &Transport{cfg: Config{Log: slog.New(slog.DiscardHandler)}}
	transport.reject("", io.ErrUnexpectedEOF)
	if n := transport.rejected.Load(); n != 0 {
		t.Errorf("it counts %d", n)
	}
}
