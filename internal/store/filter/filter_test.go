package filter

import (
	"bytes"
	"strings"
	"testing"
)

var someTags = []Tag{{[]byte("dnn"), []byte("b")}, {[]byte("dnn"), []byte("x")}, {[]byte("amf"), nil}}

func TestWhatAFilterMatches(t *testing.T) {
	for text, want := range map[string]bool{
		"EQ dnn x": true, "eq dnn c": false, "EQ amf ": true, "EQ other ": false,
		"NE dnn x": false, "NE dnn c": true, "NE other x": true,
		"GT dnn x": false, "GE dnn x": true, "LT dnn b": false, "LE dnn b": true, "GE other ": false,
		"AND 2 GT dnn m LT dnn c": true, // by different values
		"AND 0":                   true, "OR 0": false,
		"OR 2 NOT KEY k AND 2 KEY k NOT EQ dnn c": true,
	} {
		f, rest, err := Parse(nil, bytes.Split([]byte(text), []byte(" ")))
		if err != nil || len(rest) > 0 || f.Matches([]byte("k"), someTags) != want {
			t.Errorf("%q: error %v, %d words left, and it should give %v", text, err, len(rest), want)
		}
	}
}

func TestBadFiltersAreRefused(t *testing.T) {
	for _, text := range []string{"", "EQ a", "NOT", "LIKE a b", "AND x", "AND -1", "OR 2 KEY k", "OR 99999999999 KEY k",
		strings.Repeat("NOT ", MaxNodes) + "KEY k", "KEY " + strings.Repeat("k", MaxWord+1)} {
		if _, _, err := Parse(nil, bytes.Fields([]byte(text))); err == nil {
			t.Errorf("%.40q was accepted", text)
		}
	}
}

// Whatever parses is within the limits, can be evaluated, and is the opposite of its negation.
func FuzzParse(f *testing.F) {
	f.Add("OR 2 NOT KEY k AND 2 GE dnn c NE amf x COUNT 5")
	f.Add("AND 65535 AND 0 OR 1")
	f.Fuzz(func(t *testing.T, text string) {
		words := bytes.Split([]byte("NOT "+text), []byte(" "))
		parsed, rest, err := Parse(nil, words[1:])
		if err != nil {
			return
		}
		if len(parsed) > MaxNodes || parsed[0].End != len(parsed) {
			t.Fatalf("it has %d nodes, and the first ends at %d", len(parsed), parsed[0].End)
		}
		for _, n := range parsed {
			if !bytes.EqualFold(words[1+n.Word], []byte(operators[n.Operator])) {
				t.Fatalf("word %d is not %s", n.Word, operators[n.Operator])
			}
		}
		opposite, left, err := Parse(nil, words[:len(words)-len(rest)])
		if len(parsed) < MaxNodes && (err != nil || len(left) > 0 || opposite.Matches([]byte("k"), someTags) == parsed.Matches([]byte("k"), someTags)) {
			t.Fatalf("its negation is not its opposite: error %v, %d words left", err, len(left))
		}
	})
}
