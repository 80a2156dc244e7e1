package admin

import (
	"fmt"
	"slices"
)

// followRedirects does what a client would do from each voter that serves. It
// returns a description of the first dead end, or "" if there is none.
func (g *Group) followRedirects(answers []Answer) string {
	named := false // whether any voter's name may lead a new client to the group
	for _, p := range g.Slots {
		if !p.Condition.Serving() {
			continue
		}
		if end := follow(p.Status.Redirect, answers); end != "" {
			return fmt.Sprintf("slot %d sends them to %s, and %s", p.Slot, p.Status.Redirect, end)
		}
		name := p.Status.Self.Addr
		answered := slices.ContainsFunc(answers, func(a Answer) bool { return a.Addr == name && a.Err == nil })
		named = named || !answered || follow(name, answers) == ""
	}
	if !named {
		return "every voter's name leads to another process, which turns them away"
	}
	return ""
}

// follow returns what stops a client that is sent to addr, or "" if nothing is known to.
func follow(addr string, answers []Answer) string {
	// The answers are from different moments, so in a change of leader two
	// voters may name each other. That is no evidence, and ends the loop.
	for range answers {
		i := slices.IndexFunc(answers, func(a Answer) bool { return a.Addr == addr })
		if i < 0 {
			break
		}
		switch a := answers[i]; {
		case a.Err != nil:
			return a.Err.Error()
		case describe(a).Condition == Leader:
			return ""
		case a.Status.Redirect == addr:
			return fmt.Sprintf("the process at %s sends them back to itself", addr)
		case a.Status.Redirect == "" && !describe(a).Condition.Serving():
			return fmt.Sprintf("the process at %s turns them away: %s", addr, a.Status.Reason)
		default:
			addr = a.Status.Redirect
		}
	}
	return ""
}
