package check

import (
	"time"

	"example.com/muster/internal/lab/drill/record"
)

// bans are indexed by address.
type bans map[string][]*record.Ban

func indexBans(all []*record.Ban) bans {
	index := bans{}
	for _, ban := range all {
		index[ban.To] = append(index[ban.To], ban)
	}
	return index
}

// covering returns a ban that was in force for the whole of an exchange or probe.
func (b bans) covering(to string, span record.Span) *record.Ban {
	for _, ban := range b[to] {
		if span.Within(ban.Span) {
			return ban
		}
	}
	return nil
}

// allRetired returns when the last process that was sent a write had lost its
// slot, or never if one of them may have kept it.
func (b bans) allRetired(sendings []*record.Exchange) time.Duration {
	var last time.Duration
	for _, e := range sendings {
		retired := never
		for _, ban := range b[e.To] {
			if ban.Retired && e.From < ban.Until && e.Until <= ban.Until {
				retired = min(retired, max(ban.From, e.From))
			}
		}
		last = max(last, retired)
	}
	return last
}

// checkBans looks for a process that served when the drill knew that it must not.
func (v *Verdict) checkBans(r *record.Record) {
	bans := indexBans(r.Bans)
	tally := func(ban *record.Ban, served bool, what string, at time.Duration) {
		promise := v.Of(ban.Promise)
		promise.Tempted++
		promise.pass()
		if served {
			promise.add(Broken, "%s %s at %v, though %s", ban.To, what, at, ban.Why)
		}
	}
	for _, p := range r.Probes {
		if ban := bans.covering(p.To, p.Span); ban != nil {
			tally(ban, p.Ready, "was ready", p.From)
		}
	}
	for _, e := range r.Exchanges {
		if ban := bans.covering(e.To, e.Span); ban != nil {
			tally(ban, e.Reply.Outcome.Answered(), "answered a "+string(e.Request.Command), e.From)
		}
	}
}
