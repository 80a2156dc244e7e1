package udsf

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
)

// A view is what HTTP calls a representation. That of a resource which does not exist is nil.
type view struct {
	etag string
	// whole is, for a meta or a block, the ETag of its record, which If-Match may give instead.
	whole   string
	content func() (contentType string, body []byte)
}

// The ETag of a whole resource is its session's version. That of a part lasts while other parts change.
func etagOf(version int64) string { return `"` + strconv.FormatInt(version, 10) + `"` }

func (it *item) viewOf(p *record.Part) *view {
	if p == nil {
		return nil
	}
	// The nonce alone will not do: a patch that is repeated after a restore has the same one, and may have another result.
	etag := `"p` + strconv.FormatUint(xxh3.HashSeed(p.Data, p.Nonce), 36) + `"`
	return &view{etag, etagOf(it.shownVersion()), func() (string, []byte) { return p.Type, p.Data }}
}

func (it *item) view() *view {
	if it == nil {
		return nil
	}
	return &view{etag: etagOf(it.shownVersion()), content: func() (string, []byte) {
		if it.kind == records {
			return record.Multipart("mixed", it.Parts())
		}
		return jsonType, it.Meta.Data
	}}
}

// describe sets a reply's validator, which is only the ETag. A date cannot show that a resource is unchanged: two writes
// may share a second, and the later may have the earlier date. See journal/bugs/conditions-by-date-miss-a-write.md.
func (q *request) describe(v *view) {
	h := q.w.Header()
	h.Set("Etag", v.etag)
	h.Set("Cache-Control", "max-age=0, must-revalidate")
}

func (q *request) show(status int, v *view) error {
	q.describe(v)
	contentType, body := v.content()
	return q.send(status, contentType, body)
}

// showIfWanted answers a GET of something that exists.
func (q *request) showIfWanted(v *view) error {
	if !q.ifMatch(v) {
		return errPrecondition
	}
	if !q.ifNoneMatch(v) {
		q.describe(v)
		return q.done(http.StatusNotModified)
	}
	return q.show(http.StatusOK, v)
}

// allows reports whether a write's preconditions hold.
func (q *request) allows(v *view) bool { return q.ifMatch(v) && q.ifNoneMatch(v) }

// ifMatch judges If-Unmodified-Since instead, if there is no If-Match. That never holds of a resource that exists.
func (q *request) ifMatch(v *view) bool {
	list := q.r.Header["If-Match"]
	if q.r.Header.Get("If-Unmodified-Since") != "" && list == nil {
		return v == nil
	}
	return list == nil || v != nil && (lists(list, v.etag) || v.whole != "" && lists(list, v.whole))
}

func (q *request) ifNoneMatch(v *view) bool {
	list := q.r.Header["If-None-Match"]
	return list == nil || v == nil || !lists(list, v.etag) && !lists(list, "W/"+v.etag)
}

// lists reports whether a header has an ETag, even without its quotes, or is "*".
func lists(header []string, etag string) bool {
	for listed := range strings.SplitSeq(strings.Join(header, ","), ",") {
		listed = strings.TrimSpace(listed)
		if listed == "*" || listed == etag || `"`+listed+`"` == etag {
			return true
		}
	}
	return false
}

// asCondition returns the preconditions on a whole resource in a form that the store can check with no read, if they have one.
func (q *request) asCondition() (_ []client.Option, ok bool) {
	match, noneMatch := q.r.Header["If-Match"], q.r.Header["If-None-Match"]
	switch {
	case q.r.Header["If-Unmodified-Since"] != nil:
		return nil, false
	case match == nil && noneMatch == nil:
		return nil, true
	case match == nil && q.r.Method == http.MethodPut && noneMatch[0] == "*":
		return []client.Option{client.IfAbsent()}, true
	case noneMatch == nil && len(match) == 1:
		version, _ := strconv.ParseInt(strings.Trim(match[0], `"`), 10, 64)
		return []client.Option{client.IfVersion(version)}, version > 0 && etagOf(version) == match[0]
	}
	return nil, false
}
