package backups

import (
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/session"
)

// PrintBackup writes what a backup's manifest says.
func PrintBackup(p admin.Printer, b *backup.Backup) {
	if b.IsSalvage() {
		PrintSalvage(p, b)
		return
	}
	sessions, bytes, _ := b.Totals()
	byTime := func(a, b backup.Part) int { return a.CutAt.Compare(b.CutAt) }
	first, last := slices.MinFunc(b.Parts, byTime).CutAt, slices.MaxFunc(b.Parts, byTime).CutAt
	p.Printf("The backup in %s has %s of %s, in %.1f MiB.\n", b.Dir, admin.Count(sessions, "session"), b.Fleet, float64(bytes)/(1<<20))
	p.Printf("  It was cut from %s at %s UTC, within %.1f s. %s\n",
		admin.Count(len(b.Parts), "group"), first.UTC().Format(time.DateTime), last.Sub(first).Seconds(), describeEncryption(b))
	printSigner(p, b)
	var closed []admin.Problem
	for _, part := range b.Parts {
		if part.AwaitsRepair {
			closed = append(closed, admin.Problem{Group: part.Group})
		}
	}
	if len(closed) > 0 {
		slices.SortFunc(closed, func(a, b admin.Problem) int { return a.Group - b.Group })
		p.Printf("  %s (%s): a restore takes an alias from a session there if any other group's session carries it. "+
			"Between two sessions there it asks you, so prefer a backup from after `muster recover --aliases`.\n",
			p.Alarm("Aliases awaited their repair"), admin.GroupsOf(closed))
	}
}

func printSigner(p admin.Printer, b *backup.Backup) {
	if der, err := x509.MarshalPKIXPublicKey(b.Signer); err == nil && b.Signer != nil { // as operators.pem has it
		p.Printf("  It is signed by %s.\n", base64.StdEncoding.EncodeToString(der))
	} else {
		p.Printf("  It is not signed.\n")
	}
}

func describeEncryption(b *backup.Backup) string {
	if b.Encrypted() {
		return "It is encrypted for " + strings.Join(b.Recipients, " and ") + "."
	}
	return "It is not encrypted."
}

// PrintSplit writes what reading a whole backup has found.
func PrintSplit(p admin.Printer, s *backup.Split) {
	const few = 5
	PrintBackup(p, s.Backup)
	p.Printf("  Every checksum and every session is sound. Aliases: %d. Consumers of expired sessions: %d.\n", s.Aliases, len(s.Consumers))
	if len(s.Contested) > 0 {
		p.Printf("  Aliases that several sessions carry: %d, such as %q. Each stays with the session that was cut last, unless a recovery may have brought that one back.\n",
			len(s.Contested), s.Contested[:min(few, len(s.Contested))])
	}
	for _, c := range s.Undecided {
		p.Printf("  %s alias %q is only on sessions that may have come back.", p.Alarm("Undecided:"), c.Alias)
		for _, carrier := range c.Carriers {
			p.Printf(" To leave it with %q: --keep %s.", carrier.Key, carrier.Code)
		}
		p.Printf("\n")
	}
	if len(s.Consumers) > session.MaxConsumers {
		p.Printf("  A group can have %d consumers, so these must subscribe again: %q.\n", session.MaxConsumers, s.Consumers[session.MaxConsumers:])
	}
}

// PrintRestorePlan writes what a restore would do, and what it would lose.
func PrintRestorePlan(p admin.Printer, plan *RestorePlan) {
	PrintSplit(p, plan.Split)
	largest := slices.MaxFunc(plan.Split.Shares, func(a, b backup.Share) int { return int(a.Memory - b.Memory) })
	p.Printf("It would be restored into the %s of %s. The fullest would hold %s, in about %d MiB.\n",
		admin.Count(len(plan.Fleet), "group"), plan.Census.Fleet, admin.Count(largest.Sessions, "session"), largest.Memory>>20+1)
	lost := fmt.Sprintf("everything that the fleet holds now (its voters report %s), and every write until it stops", admin.Count(health.Total(plan.Fleet).Sessions, "session"))
	switch {
	case plan.Opening:
		p.Printf("  This finishes a restore that was interrupted while it opened the groups.\n")
		lost = "nothing; the groups that are open keep their new writes"
	case plan.Resumes:
		p.Printf("  This finishes a restore that was interrupted before it opened any group.\n")
	default:
		p.Printf("  No group serves until all are loaded. No version, fence or alias token from before will work.\n")
	}
	if seconds := secondsUntil(plan.ClosedUntil); seconds > 0 {
		p.Printf("  %s the backup is by an early release, which left out the writes' IDs. "+
			"So that no repeat is applied twice, no group would serve for at least %d s.\n", p.Alarm("Delayed:"), seconds)
	}
	if plan.Split.Fleet != plan.Census.Fleet {
		p.Printf("  The backup is of another fleet, which is not touched.\n")
	}
	if plan.EndsRollback() {
		p.Printf("  %s the backup has feature level %d, so this fleet could no longer be rolled back to the last release.\n", p.Alarm("No way back:"), plan.Split.Level())
	}
	if !plan.IsOfThisFormation() {
		p.Printf("  Nothing shows which consumers its fleet has had since, so from now on every new consumer would begin with a `missed` of 1.\n")
	}
	if down := plan.MayBeClosed(); down != nil {
		p.Printf("  %s this backup has been restored already, and group %d is down. If that restore was interrupted, "+
			"first start or `muster recover` each such group. Finishing it then keeps the other groups' new writes.\n", p.Alarm("Again:"), down[0])
	}
	if !plan.Proved {
		p.Printf("  %s no present operator of this fleet has signed the backup. Unless it is of an earlier release, "+
			"an earlier key or another fleet, someone has replaced it.\n", p.Alarm("Unproved:"))
	}
	p.Printf("  %s %s.\n\n", p.Alarm("Would be lost:"), lost)
}
