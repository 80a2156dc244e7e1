package users

import "testing"

func TestKeysShareAnAudienceOnlyIfTheSameUsersMayWriteThem(t *testing.T) {
	open := []User{{Name: "all", Role: "write"}, {Name: "reader", Role: "read", Prefixes: []string{"smf:1"}}}
	if NewTable(List{Users: open}).Audience() != nil {
		t.Error("every writer reaches every key, yet there are audiences")
	}
	table := NewTable(List{Users: append(open,
		User{Name: "smf", Role: "write", Prefixes: []string{"smf:", "ip:", "pdu"}},
		User{Name: "upf", Role: "write", Prefixes: []string{"smf:upf:", "pdu"}},
		User{Name: "amf", Role: "write", Prefixes: []string{"amf:"}},
	)})
	keys := []string{"", "s", "smf", "smf:", "smf:1", "smf:2", "smf:upf", "smf:upf:1", "ip:1", "pdu", "pdu7", "amf:1", "other"}
	audience := table.Audience()
	for _, a := range keys {
		for _, b := range keys {
			same := true
			for _, name := range []string{"smf", "upf", "amf"} {
				same = same && table.Find(name).Reaches([]byte(a)) == table.Find(name).Reaches([]byte(b))
			}
			if shared := audience([]byte(a)) == audience([]byte(b)); shared != same {
				t.Errorf("%q and %q share an audience: %v", a, b, shared)
			}
		}
	}
}
