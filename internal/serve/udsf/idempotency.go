package udsf

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"mime"
	"strings"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

// All copies of a request that has an idempotency key give their attempts the same series of IDs, through whichever gateway.
// The store remembers each ID's outcome, and a copy goes on to the next only after a failed condition. So at most one
// attempt ever succeeds, and each copy comes to that one.

// keyedAttempts is the length of the series.
const keyedAttempts = 12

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

func (q *request) identify(attempt int) []client.Option {
	if q.idempotency == nil {
		return nil
	}
	return []client.Option{client.ID(fmt.Sprintf("k%.20x.%d", q.idempotency.id, attempt)), client.Digest(string(q.idempotency.digest[:]))}
}

// unlessRepeated returns a refusal, unless that is the result of an earlier copy's write, as when a DELETE finds nothing.
// It learns that by using up the rest of the series on a write whose condition cannot hold.
func (q *request) unlessRepeated(k kind, attempt int, refused outcome, refusal error) (outcome, error) {
	if _, isReport := refusal.(*record.Report); q.idempotency == nil || !isReport && problemOf(refusal).Status >= 500 {
		return refused, refusal
	}
	for ; attempt < keyedAttempts; attempt++ {
		o, err := q.write(k, change{}, attempt, client.IfVersion(math.MaxInt64))
		if failedCondition(err) {
			continue
		}
		o.repeated = err == nil
		return o, err
	}
	return refused, refusal
}

func (q *request) explainRejection(err error) error {
	if q.idempotency != nil && errors.Is(err, client.ErrRejected) && strings.Contains(err.Error(), "other arguments") {
		return sbi.Malformed("this idempotency-key has been used for a different request")
	}
	return err
}
