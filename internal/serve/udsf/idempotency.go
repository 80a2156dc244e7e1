package udsf

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"mime"
	"net/http"
	"strings"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

// All copies of a request that has an idempotency key give their attempts the same series of IDs, through whichever gateway.
// The store remembers each ID's outcome, and a copy goes on to the next only after a failed condition. So at most one
// attempt ever succeeds, and each copy comes to that one.

// keyedAttempts is the length of the series.
const keyedAttempts = 12

// repeatWindow is for how long a caller may repeat a request.
const repeatWindow = 2 * time.Minute

type idempotency struct{ id, digest [sha256.Size]byte }

// identity returns the request's stamp, whose nonce all its copies share, and what else identifies those.
func (q *request) identity() (record.Stamp, *idempotency) {
	h := q.r.Header
	key := sbi.IdempotencyKey(h)
	if key == "" {
		return record.Stamp{Nonce: rand.Uint64(), Modified: q.began}, nil
	}
	_, parameters, _ := mime.ParseMediaType(h.Get("Content-Type")) // a copy may have another boundary
	content := fmt.Appendf(nil, "%q %q %q", q.query.Encode(), h["If-Match"], h["If-None-Match"])
	i := &idempotency{
		id:     sha256.Sum256(fmt.Appendf(nil, "%q %q %q", key, q.r.Method, q.r.URL.Path)),
		digest: sha256.Sum256(append(content, bytes.ReplaceAll(q.body, []byte("--"+parameters["boundary"]), []byte("--"))...)),
	}
	return record.Stamp{Nonce: binary.BigEndian.Uint64(i.id[:]) ^ binary.BigEndian.Uint64(i.digest[:]), Modified: q.began}, i
}

// checkWindow refuses a write whose key the fleet would forget too soon.
func (q *request) checkWindow() error {
	if window := q.Fleet.Raw().IDWindow(); q.idempotency != nil && q.r.Method != http.MethodGet && window < repeatWindow {
		return fmt.Errorf("nothing was changed: an idempotency-key needs an id_window_seconds of at least %.0f, and fleet.toml has %.0f", repeatWindow.Seconds(), window.Seconds())
	}
	return nil
}

func (i *idempotency) idOf(step string, attempt int) string {
	return fmt.Sprintf("%s%d.%.20x", step, attempt, i.id)
}

func (q *request) identify(attempt int) []client.Option {
	if q.idempotency == nil {
		return nil
	}
	return []client.Option{client.IdempotencyKey(q.idempotency.idOf("write", attempt)), client.Digest(string(q.idempotency.digest[:]))}
}

// never is a condition that cannot hold. A write that has it only leaves its ID and digest in the store's memory.
var never = client.IfVersion(math.MaxInt64)

// useUp makes sure that an attempt has no effect from now on. It returns no error if a copy has made it already.
func (q *request) useUp(k kind, attempt int) (outcome, error) {
	o, err := q.write(k, change{}, attempt, never)
	o.repeated = err == nil
	return o, err
}

// agreeOn reports whether the first copy to reach an attempt proposed the same number as this one.
func (q *request) agreeOn(k kind, attempt int, number int64) (bool, error) {
	if q.idempotency == nil {
		return true, nil
	}
	_, err := q.sessions.Remove(q.ctx, q.key(k, q.id), never, client.IdempotencyKey(q.idempotency.idOf("read", attempt)), client.Digest(fmt.Sprint(number)))
	if failedCondition(err) || isReusedID(err) { // even if an earlier try is in doubt, since none can take effect
		return failedCondition(err), nil
	}
	return false, err
}

// isFirstCopy is for a request that writes in many groups. At most one of its copies gets true. The group
// that decides so may lose its memory while the others keep their later writes, so the first leaves a trace in each.
func (q *request) isFirstCopy() (bool, error) {
	if q.idempotency == nil {
		return true, nil
	}
	path := fmt.Sprintf("%sbulk/%.20x/", tracesPath, q.idempotency.id)
	if seen, err := q.hasAny(q.ctx, path, client.Condition{}); seen || err != nil {
		return false, err
	}
	if first, err := q.agreeOn(records, 0, rand.Int64()); !first {
		return false, err
	}
	return true, cmp.Or(forEach(q.inEachGroup(path), func(key string) error {
		_, _, err := q.sessions.Put(q.ctx, key, nil, client.TTL(2*repeatWindow))
		if errors.Is(err, client.ErrFull) { // a delete is the way to make room
			return nil
		}
		return err
	})...)
}

// unlessRepeated returns a refusal, unless that is the result of an earlier copy's write, as when a DELETE finds nothing.
func (q *request) unlessRepeated(k kind, attempt int, refused outcome, refusal error) (outcome, error) {
	if _, isReport := refusal.(*record.Report); q.idempotency == nil || !isReport && problemOf(refusal).Status >= 500 {
		return refused, refusal
	}
	for ; attempt < keyedAttempts; attempt++ {
		if o, err := q.useUp(k, attempt); !failedCondition(err) {
			return o, err
		}
	}
	return refused, refusal
}

func isReusedID(err error) bool {
	return err != nil && strings.Contains(err.Error(), "other arguments")
}

func explainRejection(err error) error {
	if errors.Is(err, client.ErrRejected) && isReusedID(err) {
		return sbi.Malformed("this idempotency-key has been used for a different request")
	}
	return err
}
