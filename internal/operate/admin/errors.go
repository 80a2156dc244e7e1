package admin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"

	"example.com/muster/internal/config/resolver"
)

// refusedError is a voter's "no".
type refusedError struct {
	addr     string
	code     int
	sentence string
}

func (e *refusedError) Error() string { return fmt.Sprintf("%s answers: %s", e.addr, e.sentence) }

// refusedWith reports whether an error is a voter's reply with one of these HTTP statuses.
func refusedWith(err error, codes ...int) bool {
	refusal, ok := errors.AsType[*refusedError](err)
	return ok && slices.Contains(codes, refusal.code)
}

// forbidden reports whether a voter rejects the operator's credentials, which
// no retry will change.
func forbidden(err error) bool {
	return refusedWith(err, http.StatusForbidden, http.StatusUnauthorized)
}

// busy reports whether a voter asks to be tried again.
func busy(err error) bool {
	return refusedWith(err, http.StatusServiceUnavailable, http.StatusConflict)
}

// untrusted reports whether a voter's certificate is from no authority of this folder's.
func untrusted(err error) bool {
	_, unknown := errors.AsType[x509.UnknownAuthorityError](err)
	return unknown
}

// unreachableError is the lack of any answer.
type unreachableError struct {
	addr string
	err  error
}

func (e *unreachableError) Unwrap() error { return e.err }

func (e *unreachableError) Error() string {
	if failure, ok := errors.AsType[*resolver.Error](e.err); ok {
		return failure.Error()
	}
	switch {
	case errors.Is(e.err, syscall.ECONNREFUSED):
		return "nothing is running at " + e.addr
	case errors.Is(e.err, context.DeadlineExceeded):
		return e.addr + " does not answer: it is frozen, overloaded or cut off"
	}
	return fmt.Sprintf("cannot reach %s: %v", e.addr, e.err)
}

// A permanentError ends a wait at once.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }
