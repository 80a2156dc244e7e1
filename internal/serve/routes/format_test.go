package routes

import (
	"fmt"
	"testing"

	"example.com/muster/internal/lab/golden"
)

func TestFormats(t *testing.T) {
	defaults := testDefaults(3, 7000)
	m := sampleMessage(defaults)
	golden.Check(t, "formats", fmt.Sprintf("datagrams %x\nsigned text %x\n", newCodec(testKey, defaults).encode(m), signedText(m.routes[0])))
}
