package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"
)

// AskLeaders puts one question to every group's leader at once, as a signed call if the command runs as the operator. It returns
// the answers by group. Those that failed are left zero, and the error names them.
func AskLeaders[T any](ctx context.Context, c *Client, timeout time.Duration, uri string) ([]T, error) {
	groups, signs := c.Look(ctx, c.EveryGroup()...), c.Config.LogsInAsOperator()
	answers, errs := make([]T, len(groups)), make([]error, len(groups))
	var asking sync.WaitGroup
	for i, g := range groups {
		asking.Go(func() {
			withholding := slices.IndexFunc(g.Slots, Process.Withholds)
			switch leader := g.Leader(); {
			case leader == nil && withholding >= 0:
				errs[i] = g.Slots[withholding].Err
			case leader == nil:
				errs[i] = fmt.Errorf("it shows no leader: see `%s`", c.StatusCommand(g.Number))
			case signs:
				errs[i] = c.Ask(ctx, timeout, g.Number, leader.Addr, uri, nil, &answers[i])
			default:
				errs[i] = c.Fetch(ctx, timeout, leader.Addr, uri, &answers[i])
			}
		})
	}
	asking.Wait()
	var failed []string
	var first error
	for i, err := range errs {
		if err != nil {
			failed, first = append(failed, strconv.Itoa(i)), cmp.Or(first, err)
		}
	}
	if first != nil {
		return answers, fmt.Errorf("no answer from %s (%s). Group %s: %w", Count(len(failed), "group"), FirstFew(failed), failed[0], first)
	}
	return answers, nil
}

// Legible returns a name that a client has chosen, in Go's quotes unless a terminal would show it as it is.
func Legible(name []byte) string {
	text := string(name)
	if !utf8.Valid(name) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
