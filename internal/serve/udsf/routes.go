package udsf

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"example.com/muster/internal/serve/udsf/sbi"
)

// An operation has the name and the scope that the standard gives it. Unless it returns an error, it has replied.
type operation struct {
	name, scope string
	perform     func(*request) error
}

const repository, timerService = "/nudsf-dr/v1/{realm}/{storage}", "/nudsf-timer/v1/{realm}/{storage}"

var operations = map[string]map[string]operation{
	repository + "/records": {
		"GET":    {"SearchRecord", "nudsf-dr:record:read", searchRecords},
		"DELETE": {"BulkDeleteRecords", "nudsf-dr:record:modify", deleteRecords},
	},
	repository + "/records/{id}": {
		"GET":    {"GetRecord", "nudsf-dr:record:read", records.get},
		"PUT":    {"CreateOrModifyRecord", "nudsf-dr:record:create", putRecord},
		"PATCH":  {"PatchRecord", "nudsf-dr:record:modify", patchRecord},
		"DELETE": {"DeleteRecord", "nudsf-dr:record:modify", deleteRecord},
	},
	repository + "/records/{id}/meta": {
		"GET":   {"GetMeta", "nudsf-dr:record-meta:read", getMeta},
		"PATCH": {"UpdateMeta", "nudsf-dr:record-meta:modify", patchMeta},
	},
	repository + "/records/{id}/blocks": {
		"GET": {"GetBlockList", "nudsf-dr:block:read", getBlocks},
	},
	repository + "/records/{id}/blocks/{block}": {
		"GET":    {"GetBlock", "nudsf-dr:block:read", getBlock},
		"PUT":    {"CreateOrModifyBlock", "nudsf-dr:block:create", putBlock},
		"DELETE": {"DeleteBlock", "nudsf-dr:block:modify", deleteBlock},
	},
	repository + "/subs-to-notify": {
		"GET": {"GetNotificationSubscriptions", "nudsf-dr:subscription:read", listSubscriptions},
	},
	repository + "/subs-to-notify/{id}": {
		"GET":    {"GetNotificationSubscription", "nudsf-dr:subscription:read", subscriptions.get},
		"PUT":    {"CreateAndUpdateNotificationSubscription", "nudsf-dr:subscription:create", putSubscription},
		"PATCH":  {"UpdateNotificationSubscription", "nudsf-dr:subscription:modify", patchSubscription},
		"DELETE": {"DeleteNotificationSubscription", "nudsf-dr:subscription:modify", deleteSubscription},
	},
	repository + "/meta-schemas/{id}": {
		"GET":    {"GetMetaSchema", "nudsf-dr:meta-schema:read", schemas.get},
		"PUT":    {"CreateOrModifyMetaSchema", "nudsf-dr:meta-schema:create", putSchema},
		"DELETE": {"DeleteMetaSchema", "nudsf-dr:meta-schema:modify", deleteSchema},
	},
	timerService + "/timers": {
		"GET":    {"SearchTimer", "nudsf-timer:timer:read", searchTimers},
		"DELETE": {"DeleteTimers", "nudsf-timer:timer:modify", deleteTimers},
	},
	timerService + "/timers/{id}": {
		"GET":    {"GetTimer", "nudsf-timer:timer:read", timers.get},
		"PUT":    {"CreateOrModifyTimer", "nudsf-timer:timer:create", putTimer},
		"PATCH":  {"UpdateTimer", "nudsf-timer:timer:modify", patchTimer},
		"DELETE": {"DeleteTimer", "nudsf-timer:timer:modify", deleteTimer},
	},
}

// refuse answers a request that has reached no operation.
func (g *Gateway) refuse(w http.ResponseWriter, problem *sbi.Problem) {
	(&request{w: w}).fail(problem)
	g.metrics.observe("none", problem.Status, 0)
}

func (g *Gateway) routes() http.Handler {
	mux := http.NewServeMux()
	for path, methods := range operations {
		allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			if op, ok := methods[r.Method]; ok {
				g.serve(w, r, op)
				return
			}
			w.Header().Set("Allow", allowed)
			g.refuse(w, sbi.Problemf(http.StatusMethodNotAllowed, "", "this resource takes %s", allowed))
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		g.refuse(w, sbi.Problemf(http.StatusNotFound, "RESOURCE_URI_STRUCTURE_NOT_FOUND", "Nudsf's paths are like %s/records/{id}", repository))
	})
	return mux
}
