package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

// A pointer is the steps of a JSON Pointer, as in RFC 6901. Its methods take valid JSON,
// and leave the text of every value that they do not change as it was.
type pointer []string

// maxSteps bounds a pointer, since each step reads all that is below it.
const maxSteps = 64

var (
	pointerForm = regexp.MustCompile(`^(/([^~/]|~[01])*)*$`)
	unescape    = strings.NewReplacer("~1", "/", "~0", "~")
	errNoValue  = errors.New("there is no such place in the document")
)

func parsePointer(text *string) (p pointer, _ error) {
	if text == nil || !pointerForm.MatchString(*text) {
		return nil, sbi.Malformed("a JSON Patch's path, and the from of a move or a copy, must be like /tags/guti, with ~0 for ~ and ~1 for / in a name")
	} else if strings.Count(*text, "/") > maxSteps {
		return nil, sbi.TooLarge("a JSON Patch's path may have %d steps", maxSteps)
	}
	for _, step := range strings.Split(*text, "/")[1:] {
		p = append(p, unescape.Replace(step))
	}
	return p, nil
}

func (p pointer) get(document []byte) ([]byte, error) {
	for _, step := range p {
		c := split(document)
		i := c.place(step)
		if i < 0 || i == len(c.members) {
			return nil, errNoValue
		}
		document = c.members[i].value
	}
	return document, nil
}

// edit performs an add, a replace or a remove.
func (p pointer) edit(document []byte, op string, value []byte) (_ []byte, err error) {
	if len(p) == 0 && op == "remove" {
		return nil, errors.New("the whole document cannot be removed")
	} else if len(p) == 0 {
		return value, nil
	}
	c := split(document)
	switch i := c.place(p[0]); {
	case i < 0:
		return nil, errNoValue
	case len(p) == 1 && op == "add" && (c.opening == '[' || i == len(c.members)):
		c.members = slices.Insert(c.members, i, member{p[0], value})
	case i == len(c.members):
		return nil, errNoValue
	case len(p) == 1 && op == "remove":
		c.members = slices.Delete(c.members, i, i+1)
	default:
		c.members[i].value, err = p[1:].edit(c.members[i].value, op, value)
	}
	return c.join(), err
}

// A container is an object or an array. Any other value has no opening.
type container struct {
	opening json.Delim
	members []member
}

type member struct {
	name  string // which means nothing in an array
	value json.RawMessage
}

// split keeps the last value of a name that is given twice.
func split(text []byte) (c container) {
	in, places := json.NewDecoder(bytes.NewReader(text)), map[string]int{}
	first, _ := in.Token()
	c.opening, _ = first.(json.Delim)
	for c.opening != 0 && in.More() {
		var m member
		if c.opening == '{' {
			name, _ := in.Token()
			m.name, _ = name.(string)
		}
		if in.Decode(&m.value) != nil {
			return container{}
		} else if i, twice := places[m.name]; twice && c.opening == '{' {
			c.members[i] = m
		} else {
			places[m.name], c.members = len(c.members), append(c.members, m)
		}
	}
	return c
}

// place returns the index of a step's member, or the number of members if it could be appended, or else -1.
func (c container) place(step string) int {
	if c.opening == '{' {
		if i := slices.IndexFunc(c.members, func(m member) bool { return m.name == step }); i >= 0 {
			return i
		}
		return len(c.members)
	}
	switch i, _ := strconv.Atoi(step); {
	case c.opening != '[':
	case step == "-":
		return len(c.members)
	case strconv.Itoa(i) == step && i >= 0 && i <= len(c.members):
		return i
	}
	return -1
}

func (c container) join() []byte {
	text := []byte{byte(c.opening)}
	for i, m := range c.members {
		if i > 0 {
			text = append(text, ',')
		}
		if c.opening == '{' {
			text = append(append(text, binfmt.JSON(m.name)...), ':')
		}
		text = append(text, m.value...)
	}
	if c.opening == '{' {
		return append(text, '}')
	}
	return append(text, ']')
}

func decoded(text []byte) (value any) {
	in := json.NewDecoder(bytes.NewReader(text))
	in.UseNumber()
	_ = in.Decode(&value) // it is valid
	return value
}

// equal compares decoded values, by section 4.6 of RFC 6902.
func equal(a, b any) bool {
	switch a := a.(type) {
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && maps.EqualFunc(a, b, equal)
	case []any:
		b, ok := b.([]any)
		return ok && slices.EqualFunc(a, b, equal)
	case json.Number:
		b, ok := b.(json.Number)
		return ok && normal(a) == normal(b)
	}
	return a == b
}

// normal gives equal numbers the same text. A float would round them, and a big.Rat would expand 1e999999.
func normal(n json.Number) string {
	mantissa, power, _ := strings.Cut(strings.ToLower(string(n)), "e")
	unsigned := strings.TrimPrefix(mantissa, "-")
	whole, fraction, _ := strings.Cut(unsigned, ".")
	digits := strings.TrimRight(whole+fraction, "0")
	if digits == "" {
		return "0"
	}
	exponent := big.NewInt(int64(len(whole) - len(digits)))
	if given, ok := new(big.Int).SetString(power, 10); ok {
		exponent.Add(exponent, given)
	}
	return strings.TrimSuffix(mantissa, unsigned) + strings.TrimLeft(digits, "0") + "e" + exponent.String()
}
