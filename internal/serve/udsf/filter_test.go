package udsf

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/sbi"
)

// holds is the standard's meaning of an expression, written plainly.
func (e expression) holds(id, schema string, tags map[string][]string) bool {
	var units []bool
	for _, unit := range e.Units {
		units = append(units, unit.holds(id, schema, tags))
	}
	switch {
	case e.IDs != nil:
		return slices.Contains(e.IDs, id)
	case e.Cond != "":
		results := map[string]bool{"AND": !slices.Contains(units, false), "OR": slices.Contains(units, true), "NOT": !units[0]}
		return results[e.Cond] && (e.Schema == "" || e.Schema == schema)
	case e.Op == "NEQ":
		return !slices.Contains(tags[*e.Tag], *e.Value)
	}
	return e.Op == "GTE" && *e.Tag == "" || slices.ContainsFunc(tags[*e.Tag], func(v string) bool {
		return map[string]bool{"EQ": v == *e.Value, "GT": v > *e.Value, "GTE": v >= *e.Value, "LT": v < *e.Value, "LTE": v <= *e.Value}[e.Op]
	})
}

// A filter is refused with 400, or else the store accepts it and gives it the standard's meaning.
func FuzzFilter(f *testing.F) {
	const comparison = `{"op":"EQ","tag":"supi","value":"1"}`
	for _, seed := range []string{
		comparison, `{"recordIdList":["a","{b}"]}`, `{"op":"GTE","tag":"","value":""}`, `{"cond":"OR","units":[null]}`,
		`{"cond":"AND","schemaId":"s","units":[{"op":"GT","tag":"n","value":"5"},{"op":"LTE","tag":"n","value":"3"}]}`,
		`{"cond":"NOT","units":[{"cond":"OR","units":[{"op":"NEQ","tag":"n","value":"3"},{"recordIdList":["b"]}]}]}`,
		`{"cond":"AND","units":[` + strings.Repeat(comparison+",", maxOperators-2) + comparison + `]}`,
	} {
		f.Add([]byte(seed))
	}
	s, tags := &storage{prefix: "udsf:r/s/", lookups: defaultLookups}, map[string][]string{"supi": {"1"}, "n": {"3", "7"}}
	info := client.Info{Key: s.key(records, "a"), Tags: map[string]string{schemaTag: "s"}, MoreTags: map[string][]string{}}
	for name, values := range tags {
		stored, _ := s.tagName(records, name)
		info.Tags[stored], info.MoreTags[stored] = values[0], values[1:]
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		selected, err := s.parseFilter(records, text)
		if err != nil {
			if problemOf(err).Status != 400 {
				t.Fatal(err)
			}
			return
		}
		var e expression
		_ = sbi.Unmarshal(text, &e)
		if got := selected.Where.Matches(info) && (selected.keys == nil || slices.Contains(selected.keys, info.Key)); got != e.holds("a", "s", tags) {
			t.Fatalf("%s gives %v", text, got)
		}
	})
}
