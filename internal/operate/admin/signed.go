package admin

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/store/binfmt"
)

// post makes a call to a process of a group, signed with the operator's key.
func (c *Client) post(ctx context.Context, group int, addr, uri string, body []byte) (*http.Response, error) {
	key, err := c.fleet.OperatorKey()
	if err != nil {
		return nil, permanentError{err}
	}
	digest := sha256.Sum256(body)
	signature := c.fleet.SignCall(key, fleet.Call{Group: group, URI: uri, Digest: digest[:]})
	response, err := c.caller.Do(ctx, http.MethodPost, addr, uri, body,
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

// retry repeats a step in a group until it succeeds, fails for good, or has been failing for so long.
func retry(ctx context.Context, patience time.Duration, group int, attempt func(number int) error) error {
	var firstFailed time.Time
	for number := 0; ; number++ {
		err := attempt(number)
		if err == nil {
			return nil
		}
		if number == 0 {
			firstFailed = time.Now()
		}
		if _, permanent := err.(permanentError); permanent || forbidden(err) || time.Since(firstFailed) > patience {
			return fmt.Errorf("group %d: %w", group, err)
		}
		if !pause(ctx, pollEvery*time.Duration(min(1+number, 10))) {
			return context.Cause(ctx)
		}
	}
}

// A Meter is told the progress of a long task. Its methods are called from several goroutines.
type Meter interface {
	// Begin starts a stage of so many units.
	Begin(stage string, total int, unit string)
	// Advance counts units. They are negative when a part has to be done again.
	Advance(units int)
}
