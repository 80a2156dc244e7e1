package upgrade

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/oldmarks"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/storage"
)

// marks are those that the earlier release has left on the voters' disks.
type marks struct {
	all oldmarks.Set
	// heard has, by group, what each voter that could tell has.
	heard map[int][]oldmarks.Set
}

func (u *Upgrade) gatherMarks(ctx context.Context) (*marks, error) {
	layout, err := u.Config.Layout()
	if err != nil {
		return nil, err
	}
	none := oldmarks.Set{Fleet: u.Config.Name, Keys: layout.GroupKeys}
	m := &marks{all: none, heard: map[int][]oldmarks.Set{}}
	var mu sync.Mutex
	return m, admin.ForEach(u.LookAtAll(ctx), func(g *admin.Group) error {
		for _, p := range g.Slots {
			files, err := u.markFiles(ctx, g.Number, p)
			held := none
			held.Add(files...)
			mu.Lock()
			m.all.Add(held.File())
			if err == nil {
				m.heard[g.Number] = append(m.heard[g.Number], held)
			}
			mu.Unlock()
		}
		return ctx.Err()
	})
}

// markFiles asks a voter for them. If it is down, its disk may be in this folder.
func (u *Upgrade) markFiles(ctx context.Context, group int, p admin.Process) (files [][]byte, err error) {
	f := u.Config
	switch {
	case p.Runs():
		err = u.Ask(ctx, admin.AskTimeout, group, p.Addr, adminapi.OldMarksPath, nil, &files)
		return files, err
	case f.Local() && f.HasData(fleet.Voter{Group: group, Slot: p.Slot}):
		id := storage.Identity{Fleet: f.Name, Group: group, Slot: p.Slot}
		return storage.Open(storage.OS, f.DataDir(group, p.Slot), id, rand.Reader).Memo("marks").Read()
	}
	return nil, fmt.Errorf("%s cannot be asked", p.Addr)
}

// checkLog returns an error if a mark shows that a group's best log has been rolled back.
func (m *marks) checkLog(group int, plan *orders.Migration) error {
	for _, text := range plan.Marks {
		file, _ := base64.StdEncoding.DecodeString(text) // each mark is signed
		m.all.Add(file)
	}
	for _, mark := range m.all.Of(group) {
		if !mark.IsIn(plan.Log) {
			return fmt.Errorf("it has been rolled back: a mark shows that it had reached entry %d of term %d by %s, and its best log ends at entry %d of term %d",
				mark.End.Index, mark.End.Term, mark.At.Format(time.DateTime+" MST"), plan.Log.End.Index, plan.Log.End.Term)
		}
	}
	return nil
}

// storers is how many voters of a neighbouring group had to store a write's mark.
const storers = 2

// checkHeard requires that no two voters of a neighbour can have a later mark. One that has none may have lost its disk.
func (m *marks) checkHeard(group, groups int) error {
	for _, neighbour := range oldmarks.Neighbours(group, groups) {
		heard := m.heard[neighbour]
		showing := slices.DeleteFunc(slices.Clone(heard), func(held oldmarks.Set) bool { return len(held.Of(group)) == 0 })
		if len(heard) < fleet.Slots && len(showing) <= fleet.Slots-storers {
			return fmt.Errorf("too few voters of group %d can show its marks, so a rollback cannot be ruled out. "+
				"Start them on this release, or if you know that no disk has been restored, add --unchecked", neighbour)
		}
	}
	return nil
}
