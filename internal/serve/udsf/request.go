package udsf

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/serve/udsf/pace"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/serve/web"
)

// maxBody fits the largest record in base64.
const maxBody = 2 << 20

// The standard's optional features, as bits. All are served.
const allFeatures, partialDeletes = 1<<7 - 1, 1 << 6

// A request is one call of an operation.
type request struct {
	*storage
	ctx      context.Context
	w        http.ResponseWriter
	r        *http.Request
	began    time.Time
	priority int

	id       string // of the record, timer, subscription or schema in the path
	query    url.Values
	body     []byte
	previous bool  // get-previous
	features uint8 // those that both sides have
	// stamp marks what the request writes.
	stamp       record.Stamp
	idempotency *idempotency

	held   int64 // bytes, in the gate
	status int   // of the reply
	// paced, if set, counts pacedBytes as under way. See pacing.go.
	paced      *pace.Pace
	pacedBytes int
}

// parse reads what all operations have in common.
func (q *request) parse() (err error) {
	q.id = q.r.PathValue("id")
	if q.id != "" {
		if err := record.CheckName("an ID", q.id); err != nil {
			return err
		}
	}
	q.query, err = url.ParseQuery(q.r.URL.RawQuery)
	if err != nil {
		return sbi.BadQuery("%v", err)
	}
	for name, values := range q.query {
		if len(values) > 1 {
			return sbi.BadQuery("%.64s is given twice", name)
		}
	}
	q.previous, err = q.flag("get-previous")
	if err == nil {
		q.features, err = commonFeatures(q.query.Get("supported-features"))
	}
	if err == nil && (q.r.Method == http.MethodPut || q.r.Method == http.MethodPatch) {
		err = q.readBody()
	}
	q.stamp, q.idempotency = q.identity()
	return cmp.Or(err, q.checkWindow())
}

func commonFeatures(hex string) (uint8, error) {
	if strings.Trim(hex, "0123456789abcdefABCDEF") != "" {
		return 0, sbi.BadQuery("supported features must be hexadecimal")
	}
	features, _ := strconv.ParseUint("0"+hex[max(len(hex)-2, 0):], 16, 8)
	return uint8(features) & allFeatures, nil
}

var errLongBody = sbi.TooLarge("a body may have %d bytes", maxBody)

// readBody takes room in the gate as the body arrives, so a caller cannot hold much by only announcing it.
func (q *request) readBody() error {
	if encoding := q.r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		q.w.Header().Set("Accept-Encoding", "identity")
		return sbi.Problemf(http.StatusUnsupportedMediaType, "", "send the body with no Content-Encoding")
	}
	if q.r.ContentLength > maxBody {
		return errLongBody
	}
	step := int64(8 << 10)
	if q.r.ContentLength >= 0 {
		step = min(step, q.r.ContentLength+1)
	}
	for body := new(bytes.Buffer); body.Len() <= maxBody; step = int64(min(body.Len(), maxBody+1-body.Len())) {
		if err := q.hold(int(step)); err != nil {
			return err
		}
		body.Grow(int(step) + bytes.MinRead)
		switch _, err := io.CopyN(body, q.r.Body, step); {
		case err == io.EOF:
			q.body = body.Bytes()
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return sbi.Problemf(http.StatusRequestTimeout, "", "the body did not arrive within %v", web.TransferTimeout)
		case err != nil:
			return sbi.Malformed("reading the body: %v", err)
		}
	}
	return errLongBody
}

// hold takes room for some bytes until the request ends.
func (q *request) hold(bytes int) error {
	if !q.gate.Hold(q.priority, int64(bytes)) {
		return sbi.ErrCongested
	}
	q.held += int64(bytes)
	return nil
}

// release undoes a hold.
func (q *request) release(bytes int) {
	q.gate.Release(int64(bytes))
	q.held -= int64(bytes)
}

func (q *request) flag(name string) (bool, error) {
	if !q.query.Has(name) {
		return false, nil
	}
	value, err := strconv.ParseBool(q.query.Get(name))
	if err != nil {
		return false, sbi.BadQuery("%s must be true or false", name)
	}
	return value, nil
}

func (q *request) number(name string, otherwise int) (int, error) {
	if !q.query.Has(name) {
		return otherwise, nil
	}
	value, err := strconv.ParseUint(q.query.Get(name), 10, 32)
	if err != nil {
		return 0, sbi.BadQuery("%s must be an unsigned integer", name)
	}
	return int(value), nil
}

// needsJSON refuses a body that is declared as anything else.
func (q *request) needsJSON(wanted string) error {
	declared, _, _ := mime.ParseMediaType(q.r.Header.Get("Content-Type"))
	if declared != "" && declared != wanted && declared != jsonType {
		return sbi.Problemf(http.StatusUnsupportedMediaType, "", "the Content-Type must be %s", wanted)
	}
	return nil
}
