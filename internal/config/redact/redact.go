// Package redact keeps what sessions are made of out of logs.
//
// It rests on one convention: an error or a reply that names a key, alias, owner, tag or value quotes it, as %q does.
// A caller gets the whole text. Whatever logs the errors of calls to the fleet does so through this package, which drops all that is quoted.
package redact

import (
	"context"
	"io"
	"log/slog"
	"strconv"
	"strings"
)

// Mark stands for what has been left out.
const Mark = "[hidden]"

// Text leaves out each quoted string, and all that follows a quote which is not closed.
func Text(text string) string {
	var kept strings.Builder
	for {
		at := strings.IndexByte(text, '"')
		if at < 0 {
			return kept.String() + text
		}
		kept.WriteString(text[:at] + Mark)
		quoted, err := strconv.QuotedPrefix(text[at:])
		if err != nil {
			return kept.String()
		}
		text = text[at+len(quoted):]
	}
}

// Logger applies Text to every attribute, of whatever type, that prints with a quote. Given nil, it discards all.
func Logger(log *slog.Logger) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(handler{log.Handler()})
}

type handler struct{ slog.Handler }

func (h handler) Handle(ctx context.Context, r slog.Record) error {
	clean := slog.NewRecord(r.Time, r.Level, Text(r.Message), r.PC)
	for a := range r.Attrs {
		clean.AddAttrs(attr(a))
	}
	return h.Handler.Handle(ctx, clean)
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	clean := make([]slog.Attr, len(attrs))
	for i, a := range attrs {
		clean[i] = attr(a)
	}
	return handler{h.Handler.WithAttrs(clean)}
}

func (h handler) WithGroup(name string) slog.Handler { return handler{h.Handler.WithGroup(name)} }

// attr turns an error into text too, since a handler might print the fields that its text leaves out.
func attr(a slog.Attr) slog.Attr {
	value := a.Value.Resolve()
	text := value.String()
	if _, isError := value.Any().(error); isError || strings.Contains(text, `"`) {
		return slog.String(a.Key, Text(text))
	}
	return a
}

// Writer applies Text to each write, which must be of whole lines.
func Writer(w io.Writer) io.Writer { return writer{w} }

type writer struct{ to io.Writer }

func (w writer) Write(lines []byte) (int, error) {
	_, err := io.WriteString(w.to, Text(string(lines)))
	return len(lines), err
}
