package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

// MaxPatchItems bounds a patch.
const MaxPatchItems = 128

// A Patch is a JSON Patch, as in RFC 6902.
type Patch []patchItem

type patchItem struct {
	Op    string          `json:"op"`
	Path  *string         `json:"path"`
	From  *string         `json:"from"`
	Value json.RawMessage `json:"value"`

	path, from pointer
}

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
	var p Patch
	switch err := sbi.Unmarshal(text, &p); {
	case err != nil:
		return nil, sbi.Malformed("the JSON Patch: %.200v", Explain(err))
	case len(p) == 0:
		return nil, sbi.Malformed("the JSON Patch has no item")
	case len(p) > MaxPatchItems:
		return nil, sbi.TooLarge("a JSON Patch may have %d items", MaxPatchItems)
	}
	for i := range p {
		if err := p[i].parse(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (item *patchItem) parse() (err error) {
	switch item.Op {
	case "add", "replace", "test":
		if item.Value == nil {
			err = sbi.Malformed("a JSON Patch's %s needs a value", item.Op)
		}
	case "move", "copy":
		item.from, err = parsePointer(item.From)
	case "remove":
	default:
		err = sbi.Malformed("a JSON Patch's op must be add, remove, replace, move, copy or test")
	}
	if err == nil {
		item.path, err = parsePointer(item.Path)
	}
	return err
}

// Apply applies each item that fits the document, and whose result passes a check. It reports
// the others. A test that fails keeps out all later items, since it is there to guard them.
func (p Patch) Apply(document []byte, check func([]byte) error) (_ []byte, report Report) {
	guarded := false
	for i, item := range p {
		next, err := []byte(nil), errors.New("an earlier test failed")
		if !guarded {
			next, err = item.apply(document)
		}
		if err == nil {
			err = check(next)
		}
		if err == nil {
			document = next
			continue
		}
		report.Items = append(report.Items, ReportItem{*item.Path, fmt.Sprintf("%.200v (failed operation index= %d)", err, i)})
		guarded = guarded || item.Op == "test"
	}
	return document, report
}

func (item patchItem) apply(document []byte) ([]byte, error) {
	switch item.Op {
	case "test":
		value, err := item.path.get(document)
		if err != nil || !equal(decoded(value), decoded(item.Value)) {
			return nil, errors.New("the test failed")
		}
		return document, nil
	case "move", "copy":
		value, err := item.from.get(document)
		if err == nil && item.Op == "move" {
			if slices.Equal(item.path, item.from) {
				return document, nil
			} else if strings.HasPrefix(*item.Path, *item.From+"/") {
				return nil, errors.New("a value cannot be moved into itself")
			}
			document, err = item.from.edit(document, "remove", nil)
		}
		if err != nil {
			return nil, err
		}
		return item.path.edit(document, "add", value)
	}
	return item.path.edit(document, item.Op, item.Value)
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
