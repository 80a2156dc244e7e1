package session

// Glob matches a key against one of Redis's patterns: *, ?, [a-c], [^a] and
// backslash. path.Match will not do, since keys are bytes, in which a slash is
// nothing special. Only the last star is ever retried, so the cost is at most
// the product of the two lengths.
func Glob(pattern, key []byte) bool {
	if len(key) == 0 { // in Redis, not even ** matches it
		return len(pattern) == 0 || string(pattern) == "*"
	}
	var afterStar, retry []byte
	for len(key) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, retry = pattern, key
		} else if rest, ok := matchByte(pattern, key[0]); ok {
			pattern, key = rest, key[1:]
		} else if len(retry) > 0 {
			retry = retry[1:]
			pattern, key = afterStar, retry
		} else {
			return false
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// matchByte matches c against the pattern's first element, and returns the rest.
func matchByte(pattern []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], c)
	}
	want, rest := literal(pattern)
	return rest, c == want
}

func matchClass(pattern []byte, c byte) (rest []byte, ok bool) {
	negated := len(pattern) > 0 && pattern[0] == '^'
	if negated {
		pattern = pattern[1:]
	}
	for len(pattern) > 0 && pattern[0] != ']' {
		low, rest := literal(pattern)
		high := low
		// As in Redis, a range cannot start with an escape, and any byte can end one, even ].
		if pattern[0] != '\\' && len(rest) > 1 && rest[0] == '-' {
			high, rest = rest[1], rest[2:]
		}
		pattern = rest
		ok = ok || min(low, high) <= c && c <= max(low, high)
	}
	return pattern[min(1, len(pattern)):], ok != negated
}

func literal(pattern []byte) (c byte, rest []byte) {
	if pattern[0] == '\\' && len(pattern) > 1 {
		return pattern[1], pattern[2:]
	}
	return pattern[0], pattern[1:]
}
