package session

import (
	"bytes"
	"slices"
)

// A Verb says what an Edit or an Inspect does to a hash or a list. The values of
// the writes are in the log: never renumber them, and give a new one a new feature level.
type Verb uint8

// The verbs. Each comment lists what the verb takes, then the fields of Result that it fills. Words in lower
// case are the elements of the op's Value. Delta and Cursor are signed, and a negative index counts from the end.
const (
	SetFields      Verb = iota + 1 // field value..., IfAbsent -> N added
	DeleteFields                   // field... -> N deleted
	IncrementField                 // field, Delta -> N
	PushLeft                       // element..., IfPresent -> N (the length)
	PushRight                      // as PushLeft
	PopLeft                        // Delta (how many), Cursor -> Elements, N (how many), the same Cursor
	PopRight                       // as PopLeft
	SetElement                     // element, Delta (its index)
	Trim                           // Delta and Cursor (the first and last index to keep)
	RemoveElements                 // element, Delta (how many: 0 for all, and if negative from the end) -> N removed
	Insert                         // pivot element, Delta (0 for before, 1 for after) -> N (the length, or -1)

	GetFields  // field..., Limit (how many of them are repeats) -> Elements, with nil for a missing one
	AllFields  // -> Elements
	ScanFields // a glob (if any), Cursor Limit -> Cursor Elements
	HashLength // -> N
	Range      // Delta and Cursor (the first and last index) -> Elements
	ListLength // -> N
)

// verbs has, for each, the type that it needs and a function of nothing but the collection and the op.
var verbs = [...]struct {
	on  Type
	run func(*collection, *Op, *Result) Status
}{
	SetFields:      {Hash, (*collection).setFields},
	DeleteFields:   {Hash, (*collection).deleteFields},
	IncrementField: {Hash, (*collection).incrementField},
	GetFields:      {Hash, (*collection).getFields},
	AllFields:      {Hash, (*collection).all},
	ScanFields:     {Hash, (*collection).scanFields},
	HashLength:     {Hash, (*collection).length},
	PushLeft:       {List, (*collection).push},
	PushRight:      {List, (*collection).push},
	PopLeft:        {List, (*collection).pop},
	PopRight:       {List, (*collection).pop},
	SetElement:     {List, (*collection).setElement},
	Trim:           {List, (*collection).trim},
	RemoveElements: {List, (*collection).removeElements},
	Insert:         {List, (*collection).insert},
	Range:          {List, (*collection).readRange},
	ListLength:     {List, (*collection).length},
}

// Kind returns the kind of the ops that have this verb.
func (v Verb) Kind() Kind {
	if v < GetFields {
		return Edit
	}
	return Inspect
}

// Verb returns the verb of an Edit or an Inspect, which is kept in its Fence.
func (op *Op) Verb() Verb { return Verb(op.Fence) }

// OnlyRemoves reports whether op is an Edit that cannot add to its hash or list.
func (op *Op) OnlyRemoves() bool {
	return op.Kind == Edit && slices.Contains([]Verb{DeleteFields, PopLeft, PopRight, Trim, RemoveElements}, op.Verb())
}

// findFields takes the first of every step arguments as a field, and returns the index of each
// one's value, or zero if it is missing. It makes one pass, so that its cost is a sum and not a product.
func (c *collection) findFields(step int) map[string]int {
	values := make(map[string]int, len(c.args)/step)
	for arg := range slices.Chunk(c.args, step) {
		values[string(arg[0])] = 0
	}
	for i := 0; i < len(c.elements); i += 2 {
		if _, wanted := values[string(c.elements[i])]; wanted {
			values[string(c.elements[i])] = i + 1
		}
	}
	return values
}

func (c *collection) setFields(op *Op, res *Result) Status {
	values := c.findFields(2)
	for pair := range slices.Chunk(c.args, 2) {
		switch at := values[string(pair[0])]; {
		case at == 0:
			c.elements = append(c.elements, pair...)
			values[string(pair[0])], c.changed = len(c.elements)-1, true
			res.N++
		case op.Flags&IfAbsent == 0:
			c.elements[at], c.changed = pair[1], true
		}
	}
	return OK
}

func (c *collection) deleteFields(_ *Op, res *Result) Status {
	for _, at := range c.findFields(1) {
		if at > 0 {
			c.elements[at-1], c.elements[at] = nil, nil
			res.N++
		}
	}
	c.dropNils()
	return OK
}

// dropNils removes the elements that a verb has set to nil.
func (c *collection) dropNils() {
	kept := slices.DeleteFunc(c.elements, func(element []byte) bool { return element == nil })
	c.elements, c.changed = kept, len(kept) < len(c.elements)
}

func (c *collection) incrementField(op *Op, res *Result) Status {
	at := c.findFields(1)[string(c.args[0])]
	if at == 0 {
		c.elements = append(c.elements, c.args[0], zero)
		at = len(c.elements) - 1
	}
	digits, sum, ok := addTo(nil, c.elements[at], op.Delta)
	if !ok {
		return NotInteger
	}
	c.elements[at], c.changed, res.N = digits, true, sum
	return OK
}

// maxFieldsReply bounds the values that a GetFields returns. Only by repeating a field can it come near that.
const maxFieldsReply = 16 << 20

func (c *collection) getFields(_ *Op, res *Result) Status {
	values, size := c.findFields(1), 0
	for i, field := range c.args {
		c.args[i] = nil
		if at := values[string(field)]; at > 0 {
			c.args[i] = c.elements[at]
			size += len(c.elements[at])
		}
	}
	if size > maxFieldsReply {
		return TooBig
	}
	res.Elements = c.args
	return OK
}

func (c *collection) all(_ *Op, res *Result) Status {
	res.Elements = c.elements
	return OK
}

// scanFields goes from the last field to the first, and its cursor is the number of fields that are
// left. A field only ever moves toward the front, so one that exists throughout is never missed.
func (c *collection) scanFields(op *Op, res *Result) Status {
	left := uint64(len(c.elements) / 2)
	if op.Cursor != 0 {
		left = min(left, op.Cursor)
	}
	end := 2 * left
	for seen, effort := 0, 0; left > 0 && seen < max(op.Limit, 1) && effort <= maxPageEffort; seen++ {
		left--
		if pair := c.elements[2*left:]; len(c.args) > 0 {
			effort += len(c.args[0]) * len(pair[0])
			if !Glob(c.args[0], pair[0]) {
				pair[0], pair[1] = nil, nil
			}
		}
	}
	c.elements = c.elements[2*left : end]
	c.dropNils()
	res.Cursor, res.Elements = left, c.elements
	return OK
}

func (c *collection) length(op *Op, res *Result) Status {
	res.N = int64(len(c.elements))
	if op.Verb() == HashLength {
		res.N /= 2
	}
	return OK
}

func (c *collection) push(op *Op, res *Result) Status {
	at := len(c.elements)
	if at == 0 && op.Flags&IfPresent != 0 {
		return OK
	}
	if op.Verb() == PushLeft {
		at = 0
		slices.Reverse(c.args)
	}
	c.elements, c.changed = slices.Insert(c.elements, at, c.args...), true
	return c.length(op, res)
}

func (c *collection) pop(op *Op, res *Result) Status {
	res.Cursor = op.Cursor
	if len(c.elements) == 0 {
		return NotFound
	}
	n := int(min(op.Delta, int64(len(c.elements))))
	if op.Verb() == PopLeft {
		res.Elements, c.elements = c.elements[:n], c.elements[n:]
	} else {
		kept := len(c.elements) - n
		res.Elements, c.elements = c.elements[kept:], c.elements[:kept]
		slices.Reverse(res.Elements)
	}
	res.N, c.changed = int64(n), n > 0
	return OK
}

// between returns the elements from one index to another, or those of them that exist.
func (c *collection) between(first, last int64) [][]byte {
	n := int64(len(c.elements))
	if first < 0 {
		first = max(first+n, 0)
	}
	if last < 0 {
		last += n
	}
	last = min(last, n-1)
	if first > last {
		return nil
	}
	return c.elements[first : last+1]
}

func (c *collection) readRange(op *Op, res *Result) Status {
	res.Elements = c.between(op.Delta, int64(op.Cursor))
	return OK
}

func (c *collection) trim(op *Op, _ *Result) Status {
	c.changed = len(c.elements) > 0 // as in Redis, even a trim of nothing breaks a watch
	c.elements = c.between(op.Delta, int64(op.Cursor))
	return OK
}

func (c *collection) setElement(op *Op, _ *Result) Status {
	one := c.between(op.Delta, op.Delta)
	if len(one) == 0 {
		return NotFound
	}
	one[0], c.changed = c.args[0], true
	return OK
}

func (c *collection) removeElements(op *Op, res *Result) Status {
	inOrder, limit := slices.All(c.elements), op.Delta
	if limit < 0 {
		inOrder, limit = slices.Backward(c.elements), -limit
	}
	for i, element := range inOrder {
		if (limit == 0 || res.N < limit) && bytes.Equal(element, c.args[0]) {
			c.elements[i] = nil
			res.N++
		}
	}
	c.dropNils()
	return OK
}

func (c *collection) insert(op *Op, res *Result) Status {
	at := slices.IndexFunc(c.elements, func(element []byte) bool { return bytes.Equal(element, c.args[0]) })
	if at >= 0 {
		c.elements, c.changed = slices.Insert(c.elements, at+int(op.Delta), c.args[1]), true
	} else if len(c.elements) > 0 {
		res.N = -1
		return OK
	}
	return c.length(op, res)
}
