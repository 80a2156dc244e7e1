package udsf

import (
	"example.com/muster/client"
	"example.com/muster/internal/serve/udsf/record"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/filter"
)

// maxOperators leaves two of the store's for expired-filter.
const maxOperators = filter.MaxNodes - 2

// An expression is the standard's SearchExpression: a condition, a comparison or a list of IDs.
type expression struct {
	Cond   string       `json:"cond"`
	Units  []expression `json:"units"`
	Schema string       `json:"schemaId"`

	Op    string  `json:"op"`
	Tag   *string `json:"tag"`
	Value *string `json:"value"`

	IDs []string `json:"recordIdList"`
}

// A selection is the items of one kind that a filter matches.
type selection struct {
	client.Filter
	// keys are those of a filter that is only a list of IDs. They are read one by one, so there may be any number.
	keys []string
	// onlyFired leaves out the timers that have yet to fire. See unlessPending.
	onlyFired bool
}

func (s *storage) all(k kind) selection {
	return selection{Filter: client.Filter{Prefix: s.prefix + k.path}}
}

// selection returns what the request's filter matches, which is everything if it has none.
func (q *request) selection(k kind) (selection, error) {
	if !q.query.Has("filter") {
		return q.all(k), nil
	}
	return q.parseFilter(k, []byte(q.query.Get("filter")))
}

func (s *storage) parseFilter(k kind, text []byte) (selection, error) {
	var e expression
	if err := sbi.Unmarshal(text, &e); err != nil {
		return selection{}, sbi.BadQuery("filter: %s", record.Explain(err))
	}
	t, selected := translator{storage: s, kind: k}, s.all(k)
	if e.forms() == 1 && e.IDs != nil {
		selected.keys = t.keys(e.IDs)
	} else {
		selected.Where = t.translate(e)
	}
	return selected, t.err
}

// forms counts the forms of which the expression has a field.
func (e expression) forms() (n int) {
	for _, has := range []bool{e.Cond != "" || e.Units != nil || e.Schema != "", e.Op != "" || e.Tag != nil || e.Value != nil, e.IDs != nil} {
		if has {
			n++
		}
	}
	return n
}

// A translator turns an expression into the store's condition, and keeps the first error.
type translator struct {
	*storage
	kind      kind
	operators int
	err       error
}

func (t *translator) require(ok bool, format string, args ...any) {
	if !ok && t.err == nil {
		t.err = sbi.BadQuery("filter: "+format, args...)
	}
}

func (t *translator) spend(operators int) {
	t.operators += operators
	t.require(t.operators <= maxOperators, "it may have %d conditions, comparisons and IDs", maxOperators)
}

func (t *translator) translate(e expression) (none client.Condition) {
	t.spend(1)
	t.require(e.forms() == 1, "each expression needs either cond and units, or op, tag and value, or recordIdList")
	switch {
	case t.err != nil:
		return none
	case e.IDs != nil:
		t.spend(len(e.IDs))
		var keys []client.Condition
		for _, key := range t.keys(e.IDs) {
			keys = append(keys, client.KeyIs(key))
		}
		return client.Or(keys...)
	case e.Op != "":
		return t.compare(e)
	case e.Schema != "":
		t.spend(2)
		t.require(record.CheckName("", e.Schema) == nil, "no schema can have that ID")
		return client.And(client.Equal(schemaTag, e.Schema), t.combine(e))
	}
	return t.combine(e)
}

func (t *translator) keys(ids []string) (keys []string) {
	t.require(len(ids) > 0, "recordIdList is empty")
	for _, id := range ids {
		t.require(len(id) <= record.MaxName, "an ID may have %d bytes", record.MaxName)
		keys = append(keys, t.key(t.kind, id))
	}
	return keys
}

func (t *translator) combine(e expression) (none client.Condition) {
	var units []client.Condition
	for _, unit := range e.Units {
		units = append(units, t.translate(unit))
	}
	switch {
	case e.Cond == "AND" && len(units) > 0:
		return client.And(units...)
	case e.Cond == "OR" && len(units) > 0:
		return client.Or(units...)
	case e.Cond == "NOT" && len(units) == 1:
		return client.Not(units[0])
	}
	t.require(false, "expected an op, or a cond: AND or OR with some units, or NOT with one")
	return none
}

var comparisons = map[string]func(name, value string) client.Condition{
	"EQ": client.Equal, "NEQ": client.NotEqual, "GT": client.Greater, "GTE": client.AtLeast, "LT": client.Less, "LTE": client.AtMost,
}

func (t *translator) compare(e expression) (none client.Condition) {
	t.require(comparisons[e.Op] != nil, "op must be EQ, NEQ, GT, GTE, LT or LTE")
	t.require(e.Tag != nil && len(*e.Tag) <= record.MaxName && e.Value != nil && len(*e.Value) <= record.MaxTagValue,
		"a comparison needs a tag of up to %d bytes, and a value of up to %d", record.MaxName, record.MaxTagValue)
	if t.err != nil {
		return none
	}
	name, isLookup := t.tagName(t.kind, *e.Tag)
	switch {
	case e.Op == "GTE" && *e.Tag == "": // the standard's way to select everything
		return client.And()
	case e.Op == "EQ" && isLookup:
		return client.ByLookupOnly(name, *e.Value)
	}
	return comparisons[e.Op](name, *e.Value)
}
