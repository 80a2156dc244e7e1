package admin

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/binfmt"
)

// onlyForTheSeated are the calls that carry sessions or a move's order, or whose answers
// decide where sessions belong. The other signed calls go to any process of their group.
var onlyForTheSeated = []string{
	adminapi.BackupPath, adminapi.RestoreLoadPath, adminapi.RestoreOpenPath,
	adminapi.MovePath, adminapi.HoldingPath, adminapi.AlignPath,
}

// post makes a call to a process of a group, signed with the operator's key.
func (c *Client) post(ctx context.Context, group int, addr, uri string, body []byte) (*http.Response, error) {
	key, err := c.fleet.OperatorKey()
	if err != nil {
		return nil, permanentError{err}
	}
	digest := sha256.Sum256(body)
	signature := c.fleet.SignCall(key, fleet.Call{Group: group, URI: uri, Digest: digest[:]})
	path, _, _ := strings.Cut(uri, "?")
	to := adminapi.Callee{Group: group, Seated: slices.Contains(onlyForTheSeated, path)}
	response, err := c.caller.DoAt(ctx, to, http.MethodPost, addr, uri, body,
		adminapi.Header{Name: adminapi.DigestHeader, Value: hex.EncodeToString(digest[:])},
		adminapi.Header{Name: adminapi.SignatureHeader, Value: hex.EncodeToString(signature)})
	if err != nil {
		return nil, &unreachableError{addr, err}
	}
	if response.StatusCode == http.StatusNotFound {
		response.Body.Close()
		return nil, &refusedError{addr, response.StatusCode, "its version cannot do this: upgrade it"}
	}
	return response, nil
}

// postOrder is ask for an order or a move. A voter refuses a long body that is not in a signed call.
func (c *Client) postOrder(
	ctx context.Context, timeout time.Duration, group int, addr, path string, order, out any,
) error {
	return c.ask(ctx, timeout, group, addr, path, binfmt.JSON(order), out)
}

// ask is post for a call whose reply is JSON.
func (c *Client) ask(ctx context.Context, timeout time.Duration, group int, addr, uri string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := c.post(ctx, group, addr, uri, body)
	if err != nil {
		return err
	}
	return readReply(addr, response, out)
}
