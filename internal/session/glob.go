package session

// glob matches a key against one of Redis's patterns: *, ?, [a-c], [^a] and
// backslash. path.Match will not do, since keys are bytes, in which a slash is
// nothing special. Only the last star is ever retried, so the cost is at most
// the product of the two lengths.
func glob(pattern, key []byte) bool {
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
		var low byte
		low, pattern = literal(pattern)
		high := low
		if len(pattern) > 1 && pattern[0] == '-' && pattern[1] != ']' {
			high, pattern = literal(pattern[1:])
		}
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
