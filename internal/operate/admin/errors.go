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

// RefusedError is a voter's "no".
type RefusedError struct {
	Addr     string
	Code     int
	Sentence string
}

func (e *RefusedError) Error() string { return fmt.Sprintf("%s answers: %s", e.Addr, e.Sentence) }

// RefusedWith reports whether an error is a voter's reply with one of these HTTP statuses.
func RefusedWith(err error, codes ...int) bool {
	refusal, ok := errors.AsType[*RefusedError](err)
	return ok && slices.Contains(codes, refusal.Code)
}

// Forbidden reports whether a voter rejects the operator's credentials, which
// no retry will change.
func Forbidden(err error) bool {
	return RefusedWith(err, http.StatusForbidden, http.StatusUnauthorized)
}

// Busy reports whether a voter asks to be tried again.
func Busy(err error) bool {
	return RefusedWith(err, http.StatusServiceUnavailable, http.StatusConflict)
}

// Untrusted reports whether a voter's certificate is from no authority of this folder's.
func Untrusted(err error) bool {
	_, unknown := errors.AsType[x509.UnknownAuthorityError](err)
	return unknown
}

// UnreachableError is the lack of any answer.
type UnreachableError struct {
	Addr string
	Err  error
	// Connected means that its host had accepted the connection. It is known only for a status.
	Connected bool
}

func (e *UnreachableError) Unwrap() error { return e.Err }

func (e *UnreachableError) Error() string {
	if failure, ok := errors.AsType[*resolver.Error](e.Err); ok {
		return failure.Error()
	}
	switch {
	case IsRefused(e.Err):
		return "nothing is running at " + e.Addr
	case errors.Is(e.Err, context.DeadlineExceeded):
		return e.Addr + " does not answer: it is frozen, overloaded or cut off"
	}
	return fmt.Sprintf("cannot reach %s: %v", e.Addr, e.Err)
}

// IsRefused reports whether nothing listens where a voter's name leads. A last known address does not show that.
func IsRefused(err error) bool {
	_, unconfirmed := errors.AsType[*resolver.Error](err)
	return errors.Is(err, syscall.ECONNREFUSED) && !unconfirmed
}

// A PermanentError ends a wait at once.
type PermanentError struct{ error }

func (e PermanentError) Unwrap() error { return e.error }

// Permanent marks an error that no waiting will mend.
func Permanent(err error) PermanentError { return PermanentError{err} }
