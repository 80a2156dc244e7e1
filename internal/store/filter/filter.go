// Package filter has the conditions by which sessions are searched. Voters and the Go client share it.
//
// A filter is written as words, with each operator before its operands:
//
//	EQ name value      some value of the tag is equal; GT, GE, LT and LE compare bytes likewise
//	NE name value      none is equal, as when the session lacks the tag
//	KEY key            the session has this key
//	AND n filter...    all of the next n hold; OR n needs one
//	NOT filter
package filter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// Limits on a filter.
const (
	MaxNodes = 128
	MaxWord  = 1 << 10
)

// An Operator is the kind of a Node.
type Operator uint8

// The operators.
const (
	Equal Operator = iota
	NotEqual
	Greater
	AtLeast
	Less
	AtMost
	Key
	And
	Or
	Not
)

var operators = []string{"EQ", "NE", "GT", "GE", "LT", "LE", "KEY", "AND", "OR", "NOT"}

// IsRange reports whether the operator compares by order.
func (o Operator) IsRange() bool { return Greater <= o && o <= AtMost }

// A Node is one operator. The key of a Key is its Value.
type Node struct {
	Operator    Operator
	Name, Value []byte
	// End is the position after its last operand, and Word that of its operator among the words.
	End, Word int
}

// A Filter has its nodes in the order in which they are written. An empty one matches everything.
type Filter []Node

// A Tag is one value of one of a session's tags.
type Tag struct{ Name, Value []byte }

var (
	errCutShort = errors.New("the filter ends before its last operand")
	errTooLarge = fmt.Errorf("a filter may have %d operators", MaxNodes)
	errLongWord = fmt.Errorf("a filter's names, values and keys may have %d bytes", MaxWord)
)

// Parse reads one filter from the front of some words, into f's memory. The result points into those words.
func Parse(f Filter, words [][]byte) (_ Filter, rest [][]byte, err error) {
	p := parser{filter: f[:0], words: words}
	p.node()
	return p.filter, p.words, p.err
}

type parser struct {
	filter Filter
	words  [][]byte
	taken  int
	err    error
}

func (p *parser) word() (word []byte) {
	switch {
	case p.err != nil:
	case len(p.words) == 0:
		p.err = errCutShort
	case len(p.words[0]) > MaxWord:
		p.err = errLongWord
	default:
		word, p.words, p.taken = p.words[0], p.words[1:], p.taken+1
	}
	return word
}

func (p *parser) node() {
	word, at := p.word(), len(p.filter)
	known := slices.IndexFunc(operators, func(name string) bool { return len(word) == len(name) && bytes.EqualFold(word, []byte(name)) })
	n, operands := Node{Operator: Operator(known), Word: p.taken - 1}, 0
	switch {
	case p.err != nil:
	case known < 0:
		p.err = fmt.Errorf("expected EQ, NE, GT, GE, LT, LE, KEY, AND, OR or NOT, not %+.64q", word)
	case at == MaxNodes:
		p.err = errTooLarge
	case n.Operator == And || n.Operator == Or:
		operands = p.count()
	case n.Operator == Not:
		operands = 1
	case n.Operator == Key:
		n.Value = p.word()
	default:
		n.Name, n.Value = p.word(), p.word()
	}
	p.filter = append(p.filter, n)
	for ; operands > 0 && p.err == nil; operands-- {
		p.node()
	}
	p.filter[at].End = len(p.filter)
}

func (p *parser) count() int {
	word := p.word()
	n, err := strconv.ParseUint(string(word), 10, 16)
	if err != nil && p.err == nil {
		p.err = fmt.Errorf("AND and OR are followed by their number of operands, not by %+.64q", word)
	}
	return int(n)
}

// Matches reports whether a session with this key and these tags passes the filter.
func (f Filter) Matches(key []byte, tags []Tag) bool { return len(f) == 0 || f.holds(0, key, tags) }

func (f Filter) holds(at int, key []byte, tags []Tag) bool {
	switch n := &f[at]; n.Operator {
	case And, Or:
		decisive := n.Operator == Or
		for operand := at + 1; operand < n.End; operand = f[operand].End {
			if f.holds(operand, key, tags) == decisive {
				return decisive
			}
		}
		return !decisive
	case Not:
		return !f.holds(at+1, key, tags)
	case Key:
		return bytes.Equal(key, n.Value)
	default:
		return slices.ContainsFunc(tags, n.compares) != (n.Operator == NotEqual)
	}
}

// compares reports whether one value satisfies a comparison. It takes NotEqual for Equal.
func (n *Node) compares(tag Tag) bool {
	if !bytes.Equal(tag.Name, n.Name) {
		return false
	}
	switch order := bytes.Compare(tag.Value, n.Value); n.Operator {
	case Greater:
		return order > 0
	case AtLeast:
		return order >= 0
	case Less:
		return order < 0
	case AtMost:
		return order <= 0
	default:
		return order == 0
	}
}
