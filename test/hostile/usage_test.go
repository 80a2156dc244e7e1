//go:build full

package hostile

import (
	"math/rand/v2"
	"strings"
)

// A term is a part of a usage string: a word, or alternatives in brackets.
type term struct {
	word         string
	alternatives [][]term
	repeats      bool // it is followed by "..."
}

// parseUsage returns the alternatives of a usage string, such as "key [NX | XX] [TAG name value]...".
func parseUsage(usage string) [][]term {
	tokens := strings.Fields(strings.NewReplacer("[", " [ ", "]", " ] ", "...", " ... ").Replace(usage))
	return parseAlternatives(&tokens)
}

// parseAlternatives consumes tokens up to the end or to a closing bracket.
func parseAlternatives(tokens *[]string) (alternatives [][]term) {
	var terms []term
	for len(*tokens) > 0 {
		token := (*tokens)[0]
		*tokens = (*tokens)[1:]
		switch token {
		case "]":
			return append(alternatives, terms)
		case "|":
			alternatives, terms = append(alternatives, terms), nil
		case "[":
			terms = append(terms, term{alternatives: parseAlternatives(tokens)})
		case "...":
			terms[len(terms)-1].repeats = true
		default:
			terms = append(terms, term{word: token})
		}
	}
	return append(alternatives, terms)
}

// expand returns the words of one random way to follow a usage string. Each
// option is taken half of the time, and what may repeat tends to do so to its limit.
func expand(random *rand.Rand, alternatives [][]term) (words []string) {
	for _, t := range pick(random, alternatives...) {
		once := []string{t.word}
		if t.alternatives != nil {
			if random.IntN(2) == 0 {
				continue
			}
			once = expand(random, t.alternatives)
		}
		times := 1
		if t.repeats {
			times = pick(random, 1, 15, 32, 1020/max(1, len(once)))
		}
		for range times {
			words = append(words, once...)
		}
	}
	return words
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
