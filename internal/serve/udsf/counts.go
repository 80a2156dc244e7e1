package udsf

import (
	"encoding/json"
	"maps"
	"slices"

	"example.com/muster/internal/serve/udsf/sbi"
)

const maxCounts = 8

// A countExpression asks about the values of one tag.
type countExpression struct {
	Tag    string           `json:"tag"`
	Type   string           `json:"countType"`
	Filter *json.RawMessage `json:"filter"`
}

type tagCount struct {
	Tag    string       `json:"tag,omitempty"`
	Count  int          `json:"count"`
	Values []valueCount `json:"valueCount,omitempty"`
}

type valueCount struct {
	Value string `json:"value"`
	Count int    `json:"count"`
}

func (q *request) countsTags() bool {
	return q.query.Has("tag-count-filter") || q.query.Has("countType")
}

// countExpressions takes all three forms that the OpenAPI file suggests: a map of
// expressions, just one, or the fields of one as parameters. A lone expression is named by its type.
func (q *request) countExpressions() (named map[string]countExpression, _ error) {
	text := []byte(q.query.Get("tag-count-filter"))
	one := countExpression{Tag: q.query.Get("tag"), Type: q.query.Get("countType")}
	if (len(text) == 0 || sbi.Unmarshal(text, &one) == nil) && one.Type != "" {
		return map[string]countExpression{one.Type: one}, nil
	}
	if err := sbi.Unmarshal(text, &named); err != nil || len(named) == 0 || len(named) > maxCounts {
		return nil, sbi.BadQuery("tag-count-filter must be a JSON map of 1 to %d count expressions", maxCounts)
	}
	return named, nil
}

// countTags counts among the selected records, unless an expression has a filter of its own.
func (q *request) countTags(selected selection) (map[string]tagCount, error) {
	named, err := q.countExpressions()
	counts := map[string]tagCount{}
	for name, e := range named {
		among := selected
		if err == nil && e.Filter != nil {
			among, err = q.parseFilter(records, *e.Filter)
		}
		if err == nil {
			counts[name], err = q.countTag(e, among)
		}
	}
	return counts, err
}

func (q *request) countTag(e countExpression, among selection) (tagCount, error) {
	if e.Type == "TOTAL_COUNT" && e.Tag == "" {
		count, err := q.count(among)
		return tagCount{Count: count}, err
	} else if e.Tag == "" || !slices.Contains([]string{"TOTAL_COUNT", "UNIQUE_COUNT", "AGGREGATE_COUNT"}, e.Type) {
		return tagCount{}, sbi.BadQuery("countType must be TOTAL_COUNT, or with a tag UNIQUE_COUNT or AGGREGATE_COUNT")
	}
	found, err := q.find(among, unlimited)
	name, _ := q.tagName(records, e.Tag)
	result, times := tagCount{Tag: e.Tag}, map[string]int{}
	for _, info := range found {
		for _, value := range info.TagValues(name) {
			times[value]++
			result.Count++
		}
	}
	switch e.Type {
	case "UNIQUE_COUNT":
		result.Count = len(times)
	case "AGGREGATE_COUNT":
		for _, value := range slices.Sorted(maps.Keys(times)) {
			result.Values = append(result.Values, valueCount{value, times[value]})
		}
	}
	return result, err
}
