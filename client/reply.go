package client

import (
	"errors"
	"time"
)

var errBadReply = errors.New("muster: a reply has the wrong shape: is this a Muster fleet?")

// fields reads the elements of an array reply in turn. One that is missing or
// of another type reads as zero and sets *err, which nested arrays share.
type fields struct {
	rest []any
	err  *error
}

func fieldsOf(reply any, err *error) *fields {
	return (&fields{[]any{reply}, err}).array()
}

func next[V any](f *fields) (value V) {
	ok := f.more()
	if ok {
		value, ok = f.rest[0].(V)
		ok, f.rest = ok || f.rest[0] == nil, f.rest[1:]
	}
	if !ok && *f.err == nil {
		*f.err = errBadReply
	}
	return value
}

func (f *fields) more() bool { return len(f.rest) > 0 }

func (f *fields) text() string { return next[string](f) }

func (f *fields) number() int64 { return next[int64](f) }

func (f *fields) array() *fields { return &fields{next[[]any](f), f.err} }

// description reads a session as SESSION.DESCRIBE gives it.
func (f *fields) description() (info Info, value string) {
	info.Key, value = f.text(), f.text()
	info.Version, info.Owner, info.Fence = f.number(), f.text(), f.number()
	if info.TTL = time.Duration(f.number()) * time.Millisecond; info.TTL < 0 {
		info.TTL = Forever
	}
	info.Tags = map[string]string{}
	for tags := f.array(); tags.more(); {
		name := tags.text()
		info.Tags[name] = tags.text()
	}
	for aliases := f.array(); aliases.more(); {
		info.Aliases = append(info.Aliases, aliases.text())
	}
	return info, value
}
