package udsf

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

const jsonType = "application/json"

// send replies with a body. It may refuse a read for lack of room, but never a write, which has been made by now.
func (q *request) send(status int, contentType string, body []byte) error {
	if q.r.Method == http.MethodGet {
		if err := q.hold(len(body)); err != nil {
			return err
		}
	}
	q.emit(status, contentType, body)
	return nil
}

func (q *request) sendJSON(status int, value any) error {
	return q.send(status, jsonType, binfmt.JSON(value))
}

// done replies with no body.
func (q *request) done(status int) error {
	q.status = status
	q.w.WriteHeader(status)
	return nil
}

func (q *request) fail(p *sbi.Problem) {
	if p.Status == http.StatusServiceUnavailable {
		q.w.Header().Set("Retry-After", "1")
	}
	q.emit(p.Status, "application/problem+json", binfmt.JSON(p))
}

func (q *request) emit(status int, contentType string, body []byte) {
	q.w.Header().Set("Content-Type", contentType)
	q.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_ = q.done(status)
	_, _ = q.w.Write(body) // a caller that has gone needs no reply
}

func notFound(what string) error {
	return sbi.Problemf(http.StatusNotFound, strings.ToUpper(what)+"_NOT_FOUND", "there is no such %s", what)
}

var errPrecondition = sbi.Problemf(http.StatusPreconditionFailed, "INCORRECT_CONDITIONAL_REQUEST",
	"the precondition does not hold (one by date never does: give the ETag in If-Match)")

// problemOf keeps the Go client's distinction: after a 504 a write may have been made, and after any other problem it has not.
func problemOf(err error) *sbi.Problem {
	problem, isProblem := errors.AsType[*sbi.Problem](err)
	switch {
	case errors.Is(err, client.ErrUnknown):
		return sbi.Problemf(http.StatusGatewayTimeout, "TIMED_OUT_REQUEST",
			"the write may or may not take effect: read the resource, or repeat the request with the same idempotency-key")
	case isProblem:
		return problem
	case errors.Is(err, client.ErrOverloaded):
		return sbi.ErrCongested
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrLost), errors.Is(err, client.ErrClosed),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return sbi.Problemf(http.StatusServiceUnavailable, "", "nothing was changed: %v", err)
	case errors.Is(err, client.ErrAliasTaken):
		return errValueTaken
	case hasTooManyLabels(err):
		return sbi.Problemf(http.StatusRequestEntityTooLarge, "", "the tags are too many or too long: each lookup or UNIQUE_KEY counts twice")
	case errors.Is(err, client.ErrFull):
		return sbi.Problemf(http.StatusInternalServerError, "INSUFFICIENT_RESOURCES", "the store is full")
	}
	return sbi.Problemf(http.StatusInternalServerError, "SYSTEM_FAILURE", "%v", err)
}

func hasTooManyLabels(err error) bool {
	return errors.Is(err, client.ErrRejected) && strings.Contains(err.Error(), string(resp.TooManyLabels))
}
