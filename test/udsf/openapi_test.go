//go:build full

package udsf

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
)

// A standardOperation is one of the OpenAPI files', or one of their callbacks.
type standardOperation struct {
	*openapi3.Operation
	call *regexp.Regexp
	seen sync.Map // of statuses
}

// standard has those by name. It is empty unless MUSTER_OPENAPI is set.
var standard = sync.OnceValue(func() map[string]*standardOperation {
	all, dir := map[string]*standardOperation{}, os.Getenv("MUSTER_OPENAPI")
	if dir == "" {
		return all
	}
	for root, file := range map[string]string{"/nudsf-dr/v1": "TS29598_Nudsf_DataRepository.yaml", "/nudsf-timer/v1": "TS29598_Nudsf_Timer.yaml"} {
		for path, item := range loadAPI(file).Paths.Map() {
			pattern := regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "[^/]+")
			for method, op := range item.Operations() {
				all[op.OperationID] = &standardOperation{Operation: op, call: regexp.MustCompile("^" + method + " " + root + pattern + "$")}
				for name, callback := range op.Callbacks {
					for _, target := range callback.Value.Map() {
						all[name] = &standardOperation{Operation: target.Post}
					}
				}
			}
		}
	}
	return all
})

func loadAPI(file string) *openapi3.T {
	loader := openapi3.NewLoader()
	loader.IsExternalRefsAllowed, loader.ReadFromURIFunc = true, openapi3.URIMapCache(openapi3.ReadFromFile)
	api, err := loader.LoadFromFile(filepath.Join(os.Getenv("MUSTER_OPENAPI"), file))
	if err != nil {
		panic(err)
	}
	return api
}

// checkExchange checks a reply, and the request too if the gateway accepted it and it is not marked as lax.
func checkExchange(t testing.TB, request *http.Request, sent, got message) {
	for name, op := range standard() {
		if op.call == nil || !op.call.MatchString(request.Method+" "+request.URL.EscapedPath()) {
			continue
		}
		op.seen.Store(got.status, true)
		err := op.checkReply(got)
		if got.status < 300 && request.Header.Get("Lax") == "" {
			err = errors.Join(err, op.checkRequest(request, sent))
		}
		if err != nil {
			t.Errorf("%s with %d breaks the OpenAPI file: %.600v", name, got.status, err)
		}
	}
}

func (op *standardOperation) checkRequest(request *http.Request, sent message) (err error) {
	for _, p := range op.Parameters {
		// A query has no way to write the first's type, null. A field of the second has the name of another parameter.
		if p.Value.In != "path" && p.Value.Name != "expired-filter" && p.Value.Name != "tag-count-filter" {
			input := &openapi3filter.RequestValidationInput{Request: request, Options: &openapi3filter.Options{SkipSettingDefaults: true}}
			err = errors.Join(err, openapi3filter.ValidateParameter(request.Context(), input, p.Value))
		}
	}
	if op.RequestBody != nil {
		err = errors.Join(err, checkContent(op.RequestBody.Value.Content, sent))
	}
	return err
}

func (op *standardOperation) checkReply(got message) error {
	declared := op.Responses.Status(got.status)
	switch {
	case got.status == 304:
		return nil // it has no body, whatever the file says
	case got.status == 504, got.status == 412 && got.Get("Content-Type") == "application/problem+json": // with no get-previous
		declared = op.Responses.Status(400)
	case op.OperationID == "GetMetaSchema" && got.status == 200: // the file has a record here, by mistake
		declared = standard()["CreateOrModifyMetaSchema"].Responses.Status(200)
	case declared == nil:
		return errors.New("the status is not listed")
	}
	for name, header := range declared.Value.Headers {
		if header.Value.Required && got.Get(name) == "" {
			return fmt.Errorf("it lacks %s", name)
		}
	}
	return checkContent(declared.Value.Content, got)
}

func checkContent(declared openapi3.Content, m message) error {
	media := declared.Get(m.Get("Content-Type"))
	switch {
	case len(declared) == 0 && m.body == "", declared["*/*"] != nil:
		return nil
	case media == nil:
		return fmt.Errorf("the type %q is not listed", m.Get("Content-Type"))
	case !strings.HasPrefix(m.Get("Content-Type"), "multipart/"):
		return checkJSON(media.Schema.Value, m.body)
	}
	parts := m.parts()
	for _, name := range []string{"descriptor", "patch", "meta"} { // those that a body has come first, in this order
		if property := media.Schema.Value.Properties[name]; property != nil {
			if len(parts) == 0 || parts[0].Get("Content-Type") != media.Encoding[name].ContentType {
				return fmt.Errorf("the %s is missing or of another type", name)
			} else if err := checkJSON(property.Value, parts[0].body); err != nil {
				return err
			}
			parts = parts[1:]
		}
	}
	for _, part := range parts {
		for name := range media.Encoding["blocks"].Headers {
			if part.Get(name) == "" {
				return fmt.Errorf("a block lacks %s", name)
			}
		}
	}
	return nil
}

func checkJSON(schema *openapi3.Schema, text string) error {
	var value any
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		return err
	}
	return schema.VisitJSON(value)
}

func checkNotice(t testing.TB, notice message) {
	kind := notice.Get("3gpp-Sbi-Callback")
	if op := standard()[kind[strings.LastIndex(kind, "_")+1:]]; op != nil {
		op.seen.Store(204, true)
		if err := checkContent(op.RequestBody.Value.Content, notice); err != nil {
			t.Errorf("%s breaks the OpenAPI file: %.600v", kind, err)
		}
	}
}

func checkProfile(t testing.TB, profile string) {
	if len(standard()) > 0 {
		must(t, checkJSON(loadAPI("TS29510_Nnrf_NFManagement.yaml").Components.Schemas["NFProfile"].Value, profile))
	}
}

// reportConformance lists the statuses that were checked for each operation.
func reportConformance(out io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(standard())) {
		var statuses []int
		for status := range standard()[name].seen.Range {
			statuses = append(statuses, status.(int))
		}
		slices.Sort(statuses)
		fmt.Fprintln(out, name, statuses)
	}
}
