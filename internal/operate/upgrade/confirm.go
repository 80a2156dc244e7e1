package upgrade

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

func (r restart) last() storage.EntryID { return r.plan.Migration.Slots[r.plan.Migration.Winner].Last }

// isUnmarked reports whether a group may have saved writes that no mark covers. Its disks may be from before those, but the setting or a witness shows it.
func (m *Migration) isUnmarked(r restart) bool {
	return r.plan.Migration.Unmarked || m.Config.WaivesMarks() || m.mayLackRecords
}

// checkConfirmed returns a plan, as an error, unless the operator has confirmed each log that no mark vouches for.
// A confirmation lasts for the whole run, in which other groups start, and failed roll calls may lengthen a log.
func (m *Migration) checkConfirmed(restarts []restart) error {
	unmarked := slices.DeleteFunc(slices.Clone(restarts), func(r restart) bool { return !m.isUnmarked(r) && !m.Unchecked })
	isNew := func(r restart) bool {
		confirmed, found := m.confirmed[r.plan.Group]
		return !found || r.last().Compare(confirmed) < 0
	}
	if !slices.ContainsFunc(unmarked, isNew) {
		return nil
	}
	logs, text := map[int]storage.EntryID{}, ""
	for _, r := range unmarked {
		logs[r.plan.Group] = r.last()
		text += fmt.Sprintf("  Group %d could lose any write after entry %d of term %d.\n", r.plan.Group, r.last().Index, r.last().Term)
	}
	if name := fmt.Sprintf("%.6x", sha256.Sum256([]byte(m.Config.Name+text))); name != m.Confirm {
		return admin.Permanent(fmt.Errorf("no mark would show it if these groups' disks had been restored:\n%s"+
			"If one of a group's disks may be a copy or a backup, run `%s`, and then `%s`.\n"+
			"If none is, nothing is lost: run this again with --confirm %s",
			text, m.Command("migrate", "--without G"), m.Command("recover", "--group G"), name))
	}
	m.confirmed = logs
	return nil
}

func (m *Migration) lookAtWitnesses(ctx context.Context) error {
	return m.Until(ctx, "the witnesses", func(ctx context.Context) error {
		for _, w := range m.Look(ctx, m.Config.WitnessGroups()...) {
			if !w.Health.Serving() {
				return fmt.Errorf("%s is %s", witness.GroupName(w.Number), w.Health)
			}
			m.mayLackRecords = m.mayLackRecords || w.Roster.Rebuilt || len(w.Roster.Earlier) > 0
		}
		return nil
	})
}
