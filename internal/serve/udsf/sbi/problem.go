// Package sbi has what any service of a 5G core needs, by 3GPP TS 29.500 and 29.510: problem replies,
// access tokens, overload control, callbacks, and registration with an NRF. It knows nothing of Muster.
package sbi

import (
	"fmt"
	"net/http"
)

// A Problem is an error in the form of the standard's ProblemDetails.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Cause  string `json:"cause,omitempty"`
	Detail string `json:"detail"`
}

func (p *Problem) Error() string { return p.Detail }

// Problemf returns a problem with a formatted detail.
func Problemf(status int, cause, format string, args ...any) *Problem {
	return &Problem{http.StatusText(status), status, cause, fmt.Sprintf(format, args...)}
}

// Malformed is the problem of a bad body or header.
func Malformed(format string, args ...any) error {
	return Problemf(http.StatusBadRequest, "INVALID_MSG_FORMAT", format, args...)
}

// Missing is the problem of a body that lacks a required field.
func Missing(field string) error {
	return Problemf(http.StatusBadRequest, "MANDATORY_IE_MISSING", "the body needs %s", field)
}

// BadQuery is the problem of a bad query parameter.
func BadQuery(format string, args ...any) error {
	return Problemf(http.StatusBadRequest, "INVALID_QUERY_PARAM", format, args...)
}

// MissingQuery is the problem of a request that lacks a required query parameter.
func MissingQuery(name string) error {
	return Problemf(http.StatusBadRequest, "MANDATORY_QUERY_PARAM_MISSING", "the query needs %s", name)
}

// TooLarge is the problem of input that is past a limit.
func TooLarge(format string, args ...any) error {
	return Problemf(http.StatusRequestEntityTooLarge, "", format, args...)
}

// ErrCongested is the problem of a request that was shed.
var ErrCongested = Problemf(http.StatusServiceUnavailable, "NF_CONGESTION", "overloaded, and nothing was changed: try again later")
