package frontend

import (
	"bytes"

	"example.com/muster/internal/serve/frontend/resp"
)

// A Nudsf gateway from before release edbca18c shows other ETags than the later ones do, and nothing that a storage holds
// can stop it for good. So the voters do. Only the Go client of those releases greets a voter with CLIENT PLAINACKS.
// See journal/bugs/an-old-gateway-showed-another-etag.md.

// gatewayPrefix begins the name of every key, alias and consumer that a gateway uses.
var gatewayPrefix = []byte("udsf:")

const oldGateway = resp.Failure("ERR this Nudsf gateway is too old for this fleet, and would show wrong ETags: upgrade it")

func (c *Conn) refuseOldGateway(call *resp.Call) {
	if c.isOldClient && bytes.HasPrefix(call.Op.Key, gatewayPrefix) {
		call.Fail(oldGateway)
	}
}
