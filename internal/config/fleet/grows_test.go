package fleet

import (
	"testing"

	"example.com/muster/internal/lab/require"
)

func TestEachGroupKeepsTheNameOfTheLatestGrowThatAddedIt(t *testing.T) {
	c, err := Options{Groups: 1}.Draft(t.TempDir())
	require.NoError(t, err)
	text := c.render()
	resize := func(groups int) {
		t.Helper()
		next, err := c.Resized(Place(groups, c.Hosts(), c.BasePort()), nil)
		require.NoError(t, err)
		if groups > c.Groups {
			next = next.NamingGrow(c.Groups)
		}
		text = c.edit(string(text), next)
		for _, written := range [][]byte{next.render(), text} {
			c, err = parseConfig(c.Dir, written)
			require.NoError(t, err)
			for group := range c.Voters {
				if c.GrowOf(group) != next.GrowOf(group) {
					t.Fatalf("group %d has lost its grow:\n%s", group, written)
				}
			}
		}
	}
	resize(4)
	first := c.GrowOf(1)
	resize(2)
	resize(3)
	if first == "" || c.GrowOf(0) != "" || c.GrowOf(1) != first || c.GrowOf(2) == first || c.GrowOf(3) != first {
		t.Errorf("the file has:\n%s", text)
	}
	resize(1)
	resize(4)
	if len(c.Grows) != 1 || c.GrowOf(3) == first {
		t.Errorf("the file has:\n%s", text)
	}
}
