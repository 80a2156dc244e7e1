package client

// A Condition is about a session's tags or key. Values compare as bytes, and a comparison holds if any of the
// tag's values satisfies it. The zero Condition always holds. One may have 128 operators, with the Tags of its [Filter].
type Condition struct {
	words []any
	// Every session that passes has this lookup, if it is set.
	lookup *lookup
}

type lookup struct{ name, value string }

func condition(words ...any) Condition { return Condition{words: words} }

// Equal holds if the tag has this value.
func Equal(name, value string) Condition { return condition("EQ", name, value) }

// NotEqual holds unless the tag has this value, and so for a session without the tag too.
func NotEqual(name, value string) Condition { return condition("NE", name, value) }

// Greater holds if the tag has a value after this one.
func Greater(name, value string) Condition { return condition("GT", name, value) }

// AtLeast holds if the tag has this value or a later one. With an empty value, it holds if the session has the tag.
func AtLeast(name, value string) Condition { return condition("GE", name, value) }

// Less holds if the tag has a value before this one.
func Less(name, value string) Condition { return condition("LT", name, value) }

// AtMost holds if the tag has this value or an earlier one.
func AtMost(name, value string) Condition { return condition("LE", name, value) }

// KeyIs holds for the session with this key.
func KeyIs(key string) Condition { return condition("KEY", key) }

// ByLookup is [Equal]. It finds the value whether it was given with [LookupTag] or with [Tag], and so asks every group.
func ByLookup(name, value string) Condition { return Equal(name, value) }

// ByLookupOnly is [Equal] for a tag that every writer gives with [LookupTag]. It lets [Client.Find], [Store.Find] and
// [Client.Count] ask only the groups that have such a session, so they may leave out one that got the value with [Tag].
func ByLookupOnly(name, value string) Condition {
	return Condition{Equal(name, value).words, &lookup{name, value}}
}

// And holds if all the conditions do.
func And(all ...Condition) Condition {
	and := join(all, "AND", len(all))
	for _, c := range all {
		if and.lookup == nil {
			and.lookup = c.lookup
		}
	}
	return and
}

// Or holds if one of the conditions does. A search for one of several lookups asks every group:
// they cannot be read at one instant, and a session may pass from one to another in between.
func Or(some ...Condition) Condition {
	or := join(some, "OR", len(some))
	if len(some) == 1 {
		or.lookup = some[0].lookup
	}
	return or
}

// Not holds if the condition does not.
func Not(c Condition) Condition { return join([]Condition{c}, "NOT") }

func join(operands []Condition, operator ...any) Condition {
	for _, c := range operands {
		if c.words == nil {
			c = And()
		}
		operator = append(operator, c.words...)
	}
	return condition(operator...)
}
