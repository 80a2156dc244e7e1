package loop

import (
	"bytes"
	"fmt"
	"io"
	"testing"
)

func TestWhatWasReadAheadIsOfferedInOrderAndBeforeTheEnd(t *testing.T) {
	l := start(t)
	client, e := connect(t, l)
	on(l, func() { e.conn.ReadAhead(true) })
	var sent []byte
	for line := 0; len(sent) < 32<<20; line++ { // more than the kernel holds
		sent = fmt.Appendf(sent, "%999d\n", line)
	}
	_, err := client.Write(sent)
	must(t, err)
	must(t, client.CloseWrite())
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came back, or others: %v", len(got), len(sent), err)
	}
}
