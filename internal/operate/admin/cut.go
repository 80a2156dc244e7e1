package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/keyspace"
)

// Cut has a voter take an export, and returns its pieces, which the caller must close. The first call only fetches the challenge that the second signs.
func (c *Client) Cut(ctx context.Context, group int, addr, path string, body []byte) (cut adminapi.Cut, pieces io.ReadCloser, _ error) {
	response, err := c.Post(ctx, group, addr, path, nil)
	if err != nil {
		return cut, nil, err
	}
	err = ReadReply(addr, response, nil)
	if response.StatusCode != http.StatusConflict {
		return cut, nil, cmp.Or(err, errors.New("it gave no challenge"))
	}
	query := url.Values{"challenge": {response.Header.Get(adminapi.ChallengeHeader)}, "replies": {"1"}, "descent": {"1"}}
	response, err = c.Post(ctx, group, addr, path+"?"+query.Encode(), body)
	switch {
	case err != nil:
		return cut, nil, err
	case response.StatusCode != http.StatusOK:
		return cut, nil, cmp.Or(ReadReply(addr, response, nil), errors.New("it made no cut"))
	case json.Unmarshal([]byte(response.Header.Get(adminapi.CutHeader)), &cut) != nil:
		response.Body.Close()
		return cut, nil, fmt.Errorf("%s does not answer like a voter of this version", addr)
	}
	if err := readDescent(&cut, response.Body); err != nil {
		response.Body.Close()
		return cut, nil, fmt.Errorf("reading from %s which writes its copy includes: %w", addr, err)
	}
	return cut, response.Body, nil
}

func readDescent(cut *adminapi.Cut, body io.Reader) error {
	if cut.DescentBytes <= 0 {
		return nil
	} else if cut.DescentBytes > keyspace.MaxDescentBytes {
		return fmt.Errorf("%w: it has %d bytes", bounded.ErrTooLong, cut.DescentBytes)
	}
	var text bytes.Buffer
	if _, err := io.CopyN(&text, body, cut.DescentBytes); err != nil {
		return err
	}
	return json.Unmarshal(text.Bytes(), &cut.Descent)
}
