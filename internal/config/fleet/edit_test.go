package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestAResizeKeepsTheOperatorsComments(t *testing.T) {
	var hosts []Host
	for i := range 8 {
		hosts = append(hosts, Host{fmt.Sprint("h", i), fmt.Sprint("z", i%4)})
	}
	first := slices.Concat(hosts[:3], hosts[4:6])
	for layout, replacer := range map[string]*strings.Replacer{
		"as init wrote it": strings.NewReplacer(),
		"with a table":     strings.NewReplacer(`zones."z0"`, "[zones]\nz0", `zones."z1"`, "z1", `zones."z2"`, "z2", `], # group 1`, `] # group 1`),
	} {
		c := must(Init(t.TempDir(), Options{Groups: 2, Hosts: first}))
		text := strings.NewReplacer("groups = 2", "# groups = 9 next year\ngroups = 2 # ticket 41", "# group 1", "# group 1, rack 4",
			"voters = [\n", "voters = [\n  # The old hall.\n").Replace(replacer.Replace(string(must(os.ReadFile(c.path(configFile))))))
		ok(t, os.WriteFile(c.path(configFile), []byte(text+"# The end.\n"), public))
		ok(t, c.Become(must(c.Resized(c.Extend(4, hosts), hosts))))
		c = resized(t, must(Load(c.Dir)), 1)
		retired := string(must(os.ReadFile(c.path(configFile))))
		c = resized(t, c, 3)
		text = string(must(os.ReadFile(c.path(configFile))))
		for _, want := range []string{"# groups = 9 next year\ngroups = 3 # ticket 41", "# group 1, rack 4", "# The old hall.", "# The end.", "# group 3, retired"} {
			if !strings.Contains(text, want) {
				t.Errorf("%s: it lacks %q:\n%s", layout, want, text)
			}
		}
		if !strings.Contains(retired, "# group 1, retired, rack 4") || c.ZoneOf("h6") != "z2" || c.ZoneOf("h7") != "z3" {
			t.Errorf("%s: the zones are %v, and with one group it was:\n%s", layout, c.Zones, retired)
		}
	}
}

func TestAFileThatCannotBeEditedIsWrittenAfreshAndKept(t *testing.T) {
	c := newFleet(t, 2)
	text := strings.ReplaceAll(string(must(os.ReadFile(c.path(configFile)))), `", "`, "\",\n    \"") + "# Mine.\n"
	ok(t, os.WriteFile(c.path(configFile), []byte(text), public))
	if c = resized(t, c, 3); c.Groups != 3 || string(must(os.ReadFile(c.path(oldConfigFile)))) != text {
		t.Errorf("it has %d groups, or the old text is lost", c.Groups)
	}
}
