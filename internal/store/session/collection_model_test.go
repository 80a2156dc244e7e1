package session

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"pgregory.net/rapid"
)

// The model's hashes and lists. A hash is a map, and a list is changed one element at a time.

func (m *model) drawVerb(t *rapid.T, op *Op) {
	writes := []Verb{SetFields, SetFields, DeleteFields, IncrementField, PushLeft, PushRight, PushRight,
		PopLeft, PopRight, SetElement, Trim, RemoveElements, Insert}
	reads := []Verb{GetFields, HashLength, Range, ListLength}
	verb := rapid.SampledFrom(map[Kind][]Verb{Edit: writes, Inspect: reads}[op.Kind]).Draw(t, "verb")
	op.Fence, op.Delta = uint64(verb), rapid.Int64Range(-4, 4).Draw(t, "delta")
	op.Cursor = uint64(rapid.Int64Range(-4, 4).Draw(t, "last"))
	for range 2 * rapid.IntRange(1, 2).Draw(t, "pairs") {
		element := rapid.SampledFrom([]string{"", "x", "7", "9223372036854775807"}).Draw(t, "element")
		op.Value = AppendElements(op.Value, []byte(element))
	}
	switch verb {
	case SetFields:
		op.Flags = rapid.SampledFrom([]Flags{0, IfAbsent}).Draw(t, "flags")
	case PushLeft, PushRight:
		op.Flags = rapid.SampledFrom([]Flags{0, IfPresent}).Draw(t, "flags")
	case PopLeft, PopRight:
		op.Delta = max(op.Delta, -op.Delta)
	case Insert:
		op.Delta &= 1
	}
}

// showElements tells a missing element from an empty one.
func showElements(elements [][]byte) (text string) {
	for _, element := range elements {
		text += showElement(string(element), element != nil)
	}
	return text
}

func showElement(element string, exists bool) string { return fmt.Sprintf("%q %v ", element, exists) }

func textsOf(value []byte) (texts []string) {
	for _, element := range splitElements(nil, value) {
		texts = append(texts, string(element))
	}
	return texts
}

// showValue gives a stored value the form that the model's has.
func showValue(t Type, value []byte) string {
	if t == Pool {
		return ""
	}
	if t == String {
		return string(value)
	}
	if t == List {
		return fmt.Sprintf("%q", textsOf(value))
	}
	hash := map[string]string{}
	for pair := range slices.Chunk(textsOf(value), 2) {
		hash[pair[0]] += pair[1] // so that a field that comes twice is noticed
	}
	return fmt.Sprintf("%q", hash)
}

func (m *model) applyVerb(op Op, s modelSession, found bool) (o outcome) {
	typ := List
	if slices.Contains([]Verb{SetFields, DeleteFields, IncrementField, GetFields, HashLength}, op.Verb()) {
		typ = Hash
	}
	switch {
	case op.Kind == Edit && s.owner != "":
		return outcome{Status: Fenced}
	case found && s.typ != typ:
		return outcome{Status: WrongType}
	}
	var changed bool
	if s.typ = typ; typ == Hash {
		hash := map[string]string{}
		maps.Copy(hash, s.hash)
		o, changed = modelHash(hash, op, textsOf(op.Value))
		s.hash, s.value = hash, fmt.Sprintf("%q", hash)
	} else {
		s.list, o, changed = modelList(slices.Clone(s.list), op, textsOf(op.Value))
		s.value = fmt.Sprintf("%q", s.list)
	}
	if changed && len(s.hash)+len(s.list) == 0 {
		delete(m.sessions, string(op.Key))
	} else if changed {
		m.store(op, s, found)
	}
	return o
}

func modelHash(hash map[string]string, op Op, args []string) (o outcome, changed bool) {
	before := len(hash)
	switch op.Verb() {
	case SetFields:
		for pair := range slices.Chunk(args, 2) {
			if _, exists := hash[pair[0]]; !exists || op.Flags != IfAbsent {
				hash[pair[0]], changed = pair[1], true
			}
		}
		o.N = int64(len(hash) - before)
	case DeleteFields:
		maps.DeleteFunc(hash, func(field, _ string) bool { return slices.Contains(args, field) })
		o.N, changed = int64(before-len(hash)), len(hash) < before
	case IncrementField:
		n, isNumber := new(big.Int), true
		if old, exists := hash[args[0]]; exists {
			_, isNumber = n.SetString(old, 10)
		}
		if !isNumber || !n.Add(n, big.NewInt(op.Delta)).IsInt64() {
			return outcome{Status: NotInteger}, false
		}
		hash[args[0]], o.N, changed = n.String(), n.Int64(), true
	case GetFields:
		for _, field := range args {
			value, exists := hash[field]
			o.Elements += showElement(value, exists)
		}
	case HashLength:
		o.N = int64(before)
	}
	return o, changed
}

func modelList(list []string, op Op, args []string) (after []string, o outcome, changed bool) {
	verb, n := op.Verb(), len(list)
	index := func(i int64) int {
		if i < 0 {
			return n + int(i)
		}
		return int(i)
	}
	// What is done at the right is done at the left of the reversed list.
	mirrored := verb == PushRight || verb == PopRight || verb == RemoveElements && op.Delta < 0
	if mirrored {
		slices.Reverse(list)
	}
	switch verb {
	case PushLeft, PushRight:
		for _, element := range args {
			if n > 0 || op.Flags != IfPresent {
				list = append([]string{element}, list...)
			}
		}
		o.N = int64(len(list))
	case PopLeft, PopRight:
		for ; o.N < op.Delta && len(list) > 0; o.N++ {
			o.Elements, list = o.Elements+showElement(list[0], true), list[1:]
		}
		if n == 0 {
			o.Status = NotFound
		}
	case SetElement:
		if i := index(op.Delta); 0 <= i && i < n {
			list[i], changed = args[0], true
		} else {
			o.Status = NotFound
		}
	case Trim, Range:
		var within []string
		for i, element := range list {
			if index(op.Delta) <= i && i <= index(int64(op.Cursor)) {
				within, o.Elements = append(within, element), o.Elements+showElement(element, true)
			}
		}
		if verb == Trim {
			list, o, changed = within, outcome{}, n > 0
		}
	case RemoveElements:
		for ; slices.Contains(list, args[0]) && (op.Delta == 0 || o.N < max(op.Delta, -op.Delta)); o.N++ {
			i := slices.Index(list, args[0])
			list = slices.Delete(list, i, i+1)
		}
	case Insert:
		if i := slices.Index(list, args[0]); i >= 0 {
			list, o.N = slices.Insert(list, i+int(op.Delta), args[1]), int64(n+1)
		} else if n > 0 {
			o.N = -1
		}
	case ListLength:
		o.N = int64(n)
	}
	if mirrored {
		slices.Reverse(list)
	}
	return list, o, changed || len(list) != n
}
