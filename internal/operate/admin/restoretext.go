package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/session"
)

// Backup writes what a backup's manifest says.
func (p Printer) Backup(b *backup.Backup) {
	sessions, bytes, _ := b.Totals()
	encryption := "It is not encrypted."
	if b.Encrypted() {
		encryption = "It is encrypted for " + strings.Join(b.Recipients, " and ") + "."
	}
	byTime := func(a, b backup.Part) int { return a.CutAt.Compare(b.CutAt) }
	first, last := slices.MinFunc(b.Parts, byTime).CutAt, slices.MaxFunc(b.Parts, byTime).CutAt
	p.printf("The backup in %s has %s of %s, in %.1f MiB.\n", b.Dir, Count(sessions, "session"), b.Fleet, float64(bytes)/(1<<20))
	p.printf("  It was cut from %s at %s UTC, within %.1f s. %s\n",
		Count(len(b.Parts), "group"), first.UTC().Format(time.DateTime), last.Sub(first).Seconds(), encryption)
	var closed []Problem
	for _, part := range b.Parts {
		if part.AwaitsRepair {
			closed = append(closed, Problem{Group: part.Group})
		}
	}
	if len(closed) > 0 {
		slices.SortFunc(closed, func(a, b Problem) int { return a.Group - b.Group })
		p.printf("  %s (%s): a restore takes an alias from a session there if any other group's session carries it. "+
			"Between two sessions there it asks you, so prefer a backup from after `muster recover --aliases`.\n",
			p.alarm("Aliases awaited their repair"), groupsOf(closed))
	}
}

// Split writes what reading a whole backup has found.
func (p Printer) Split(s *backup.Split) {
	const few = 5
	p.Backup(s.Backup)
	p.printf("  Every checksum and every session is sound. Aliases: %d. Consumers of expired sessions: %d.\n", s.Aliases, len(s.Consumers))
	if len(s.Contested) > 0 {
		p.printf("  Aliases that several sessions carry: %d, such as %q. Each stays with the session that was cut last, unless a recovery may have brought that one back.\n",
			len(s.Contested), s.Contested[:min(few, len(s.Contested))])
	}
	for _, c := range s.Undecided {
		p.printf("  %s alias %q is only on sessions that may have come back.", p.alarm("Undecided:"), c.Alias)
		for _, carrier := range c.Carriers {
			p.printf(" To leave it with %q: --keep %s.", carrier.Key, carrier.Code)
		}
		p.printf("\n")
	}
	if len(s.Consumers) > session.MaxConsumers {
		p.printf("  A group can have %d consumers, so these must subscribe again: %q.\n", session.MaxConsumers, s.Consumers[session.MaxConsumers:])
	}
}

// RestorePlan writes what a restore would do, and what it would lose.
func (p Printer) RestorePlan(plan *RestorePlan) {
	p.Split(plan.Split)
	largest := slices.MaxFunc(plan.Split.Shares, func(a, b backup.Share) int { return int(a.Memory - b.Memory) })
	p.printf("It would be restored into the %s of %s. The fullest would hold %s, in about %d MiB.\n",
		Count(len(plan.Groups), "group"), plan.Fleet, Count(largest.Sessions, "session"), largest.Memory>>20+1)
	lost := fmt.Sprintf("everything that the fleet holds now (its voters report %s), and every write until it stops", Count(total(plan.Groups).Sessions, "session"))
	switch r := plan.Resumes; {
	case r != nil && r.Opening:
		p.printf("  This finishes a restore that was interrupted while it opened the groups.\n")
		lost = "nothing; the groups that are open keep their new writes"
	case r != nil:
		p.printf("  This finishes a restore that was interrupted before it opened any group.\n")
	default:
		p.printf("  No group serves until all are loaded. No version, fence or alias token from before will work.\n")
	}
	if seconds := plan.closedFor(); seconds > 0 {
		p.printf("  %s the backup is recent, and a group below feature level 4 has left out its writes' IDs. "+
			"So that no repeat is applied twice, no group would serve for at least %d s.\n", p.alarm("Delayed:"), seconds)
	}
	if plan.Split.Fleet != plan.Fleet {
		p.printf("  The backup is of another fleet, which is not touched.\n")
	}
	var unseen []Problem
	for _, g := range plan.Groups {
		if g.Health == Latched || g.Health == Unavailable {
			unseen = append(unseen, Problem{Group: g.Number})
		}
	}
	if len(unseen) > 0 {
		p.printf("  %s (%s): make sure that no old voters run where this command cannot reach them.\n", p.alarm("Not serving"), groupsOf(unseen))
	}
	p.printf("  %s %s.\n\n", p.alarm("Would be lost:"), lost)
}
