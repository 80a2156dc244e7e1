package admin

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
)

// An operator is a Client with the operator's key, for the calls of a backup and a restore.
type operator struct {
	*Client
	key ed25519.PrivateKey
	// patience bounds the wait for one step in one group. The whole takes as long as its size needs.
	patience time.Duration
}

func (c *Client) asOperator(patience time.Duration) (*operator, error) {
	key, err := c.fleet.OperatorKey()
	return &operator{c, key, patience}, err
}

// postSigned makes a signed call to a process of a group.
func (c *Client) postSigned(ctx context.Context, key ed25519.PrivateKey, group int, addr, uri string, body []byte) (*http.Response, error) {
	digest := sha256.Sum256(body)
	signature := c.fleet.SignCall(key, fleet.Call{Group: group, URI: uri, Digest: digest[:]})
	response, err := c.do(ctx, http.MethodPost, addr, uri, body,
		header{adminapi.DigestHeader, hex.EncodeToString(digest[:])}, header{adminapi.SignatureHeader, hex.EncodeToString(signature)})
	if err != nil {
		return nil, &unreachableError{addr, err}
	}
	return response, nil
}

// postOrder sends an order or a move as a signed call, since a voter refuses a long body that is not signed.
// It decodes the reply into out, if any.
func (c *Client) postOrder(
	ctx context.Context, timeout time.Duration, key ed25519.PrivateKey, group int, addr, path string, order, out any,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(order)
	if err != nil {
		return err
	}
	response, err := c.postSigned(ctx, key, group, addr, path, body)
	if err != nil {
		return err
	}
	return readReply(addr, response, out)
}

// post is postSigned for the calls of a backup and a restore.
func (o *operator) post(ctx context.Context, group int, addr, uri string, body []byte) (*http.Response, error) {
	response, err := o.postSigned(ctx, o.key, group, addr, uri, body)
	if err == nil && response.StatusCode == http.StatusNotFound {
		response.Body.Close()
		return nil, &refusedError{addr, response.StatusCode, "its version has no backups or restores: upgrade it"}
	}
	return response, err
}

// ask is post for a call whose reply is JSON.
func (o *operator) ask(ctx context.Context, timeout time.Duration, group int, addr, uri string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := o.post(ctx, group, addr, uri, body)
	if err != nil {
		return err
	}
	return readReply(addr, response, out)
}

// retry repeats a step in a group until it succeeds, fails for good, or has been failing for o.patience.
func (o *operator) retry(ctx context.Context, group int, attempt func(number int) error) error {
	var firstFailed time.Time
	for number := 0; ; number++ {
		err := attempt(number)
		if err == nil {
			return nil
		}
		if number == 0 {
			firstFailed = time.Now()
		}
		if _, permanent := err.(permanentError); permanent || forbidden(err) || time.Since(firstFailed) > o.patience {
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
