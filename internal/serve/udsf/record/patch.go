package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	jsonpatch "github.com/evanphx/json-patch/v5"

	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

// MaxPatchItems bounds a patch.
const MaxPatchItems = 128

// A Patch is a JSON Patch, as in RFC 6902.
type Patch jsonpatch.Patch

// A Report is the standard's PatchResult: the items of a patch that could not be applied.
type Report struct {
	Items []ReportItem `json:"report"`
}

// A ReportItem is one of those.
type ReportItem struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

func (r *Report) Error() string { return r.Items[0].Reason }

// ParsePatch reads a patch, and checks its form.
func ParsePatch(text []byte) (Patch, error) {
	if len(text) > MaxJSON {
		return nil, errLongJSON
	}
	p, err := jsonpatch.DecodePatch(text)
	switch {
	case err != nil:
		return nil, sbi.Malformed("the JSON Patch: %.200v", err)
	case len(p) == 0:
		return nil, sbi.Malformed("the JSON Patch has no item")
	case len(p) > MaxPatchItems:
		return nil, sbi.TooLarge("a JSON Patch may have %d items", MaxPatchItems)
	}
	return Patch(p), nil
}

// Apply applies each item that fits the document, and whose result passes a check. It reports
// the others. A test that fails keeps out all later items, since it is there to guard them.
func (p Patch) Apply(document []byte, check func([]byte) error) (_ []byte, report Report) {
	guarded := false
	for i, item := range p {
		next, err := []byte(nil), errors.New("an earlier test failed")
		if !guarded {
			next, err = applyItem(item, document)
		}
		if err == nil {
			err = check(next)
		}
		if err == nil {
			document = next
			continue
		}
		path, _ := item.Path()
		report.Items = append(report.Items, ReportItem{path, fmt.Sprintf("%.200v (failed operation index= %d)", err, i)})
		guarded = guarded || item.Kind() == "test"
	}
	return document, report
}

func applyItem(item jsonpatch.Operation, document []byte) (_ []byte, err error) {
	defer func() {
		if recover() != nil { // the library follows a nil pointer for some nulls, as in a test of an array that has one
			err = errors.New("it cannot be applied to a null there")
		}
	}()
	return jsonpatch.Patch{item}.ApplyWithOptions(document, &jsonpatch.ApplyOptions{AccumulatedCopySizeLimit: MaxJSON})
}

// Patched returns the record after all of a patch, or else a *Report. The patch sees
// {"meta": {...}, "blocks": {ID: ...}}, and sets a block by giving the ID of an attached part as its value.
func (r *Record) Patched(stamp Stamp, p Patch, attached []Part) (*Record, error) {
	type outline struct {
		Meta   json.RawMessage   `json:"meta"`
		Blocks map[string]string `json:"blocks"`
	}
	const stored = "\x00" // which begins no ID
	before, sources := outline{r.Meta.Data, map[string]string{}}, map[string]Part{}
	for _, b := range r.Blocks {
		before.Blocks[b.ID], sources[stored+b.ID] = stored+b.ID, b
	}
	for _, b := range attached {
		sources[b.ID] = b
	}
	var after outline
	_, report := p.Apply(binfmt.JSON(before), func(text []byte) error {
		var fields map[string]json.RawMessage
		after = outline{}
		if len(text) > 2*MaxJSON {
			return errLongJSON
		}
		err := errors.Join(sbi.Unmarshal(text, &fields), sbi.Unmarshal(text, &after))
		delete(fields, "meta")
		delete(fields, "blocks")
		if err != nil || len(fields) > 0 {
			return errors.New("a record has only /meta, and /blocks whose values are the Content-Ids of attached parts")
		}
		for _, source := range after.Blocks {
			if _, ok := sources[source]; !ok {
				return fmt.Errorf("no attached part has the Content-Id %q", source)
			}
		}
		return nil
	})
	if report.Items != nil {
		return nil, &report
	}
	meta, err := ParseMeta(after.Meta)
	if err != nil {
		return nil, &Report{[]ReportItem{{"/meta", err.Error()}}}
	}
	next := &Record{Modified: stamp.Modified, Meta: r.Meta}
	if string(binfmt.JSON(before.Meta)) != string(binfmt.JSON(json.RawMessage(meta.Text))) {
		next = next.WithMeta(stamp, meta.Text)
	}
	for _, id := range slices.Sorted(maps.Keys(after.Blocks)) {
		if err := CheckName("a block's ID", id); err != nil {
			return nil, &Report{[]ReportItem{{"/blocks", err.Error()}}}
		}
		block := sources[after.Blocks[id]]
		if after.Blocks[id] != stored+id {
			block.ID, block.Stamp = id, stamp
		}
		next.Blocks = append(next.Blocks, block)
	}
	return next, nil
}
