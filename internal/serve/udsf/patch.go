package udsf

import (
	"net/http"

	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
)

// patchJSON applies the body, item by item, to the JSON of something stored. It leaves out each item whose result
// fails a check that needs no read. Build makes a change of the final result. The reply is left to answerPatch.
func (q *request) patchJSON(
	k kind, see func(*item) *view, check func(old *item, text []byte) error, build func(old *item, text []byte) (change, error),
) (report record.Report, _ error) {
	if err := q.needsJSON("application/json-patch+json"); err != nil {
		return report, err
	}
	patch, err := record.ParsePatch(q.body)
	if err != nil {
		return report, err
	}
	o, err := q.modify(k, func(old *item) (change, error) {
		if old == nil {
			return change{}, notFound(k.noun)
		} else if !q.allows(see(old)) {
			return change{}, errPrecondition
		}
		var text []byte
		text, report = patch.Apply(old.Meta.Data, func(text []byte) error { return check(old, text) })
		if len(report.Items) == len(patch) {
			return change{}, &report
		}
		return build(old, text)
	})
	switch {
	case o.repeated && len(patch) > 1:
		return report, sbi.Problemf(http.StatusConflict, "", "an earlier copy of this patch was applied, and its report is not kept: read the resource")
	case o.repeated:
		return record.Report{}, nil
	case err == error(&report):
		o.after, err = o.before, nil
	}
	if err == nil {
		q.describe(see(o.after))
	}
	return report, err
}

func (q *request) answerPatch(report record.Report, err error) error {
	if err != nil {
		return err
	} else if report.Items != nil {
		return q.sendJSON(http.StatusOK, report)
	}
	return q.done(http.StatusNoContent)
}
