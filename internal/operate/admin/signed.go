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
	adminapi.MovePath, adminapi.HoldingPath, adminapi.AmendPath, adminapi.RecordsPath,
}

// Post makes a call to a process of a group, signed with the operator's key.
func (c *Client) Post(ctx context.Context, group int, addr, uri string, body []byte) (*http.Response, error) {
	key, err := c.Config.OperatorKey()
	if err != nil {
		return nil, Permanent(err)
	}
	digest := sha256.Sum256(body)
	signature := c.Config.SignCall(key, fleet.Call{Group: group, URI: uri, Digest: digest[:]})
	path, _, _ := strings.Cut(uri, "?")
	to := adminapi.Callee{Group: group, Seated: slices.Contains(onlyForTheSeated, path)}
	response, err := c.Caller.DoAt(ctx, to, http.MethodPost, addr, uri, body,
		adminapi.Header{Name: adminapi.DigestHeader, Value: hex.EncodeToString(digest[:])},
		adminapi.Header{Name: adminapi.SignatureHeader, Value: hex.EncodeToString(signature)})
	if err != nil {
		return nil, &UnreachableError{Addr: addr, Err: err}
	}
	if response.StatusCode == http.StatusNotFound {
		response.Body.Close()
		return nil, &RefusedError{addr, response.StatusCode, "its version cannot do this: upgrade it"}
	}
	return response, nil
}

// PostOrder is ask for an order or a move. A voter refuses a long body that is not in a signed call.
func (c *Client) PostOrder(
	ctx context.Context, timeout time.Duration, group int, addr, path string, order, out any,
) error {
	return c.Ask(ctx, timeout, group, addr, path, binfmt.JSON(order), out)
}

// Ask is post for a call whose reply is JSON.
func (c *Client) Ask(ctx context.Context, timeout time.Duration, group int, addr, uri string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := c.Post(ctx, group, addr, uri, body)
	if err != nil {
		return err
	}
	return ReadReply(addr, response, out)
}
