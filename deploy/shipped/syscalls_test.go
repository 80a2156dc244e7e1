//go:build shipped

package shipped

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A call that the unit refuses may fail quietly, and only cost time. Those that need a number of their own are the unusual ones.
func TestTheUnitAllowsEveryCallThatIsMadeByNumber(t *testing.T) {
	output := func(name string, args ...string) string {
		out, err := exec.Command(name, args...).Output()
		if err != nil {
			t.Fatalf("%s %v: %v", name, args, err)
		}
		return string(out)
	}
	unit, err := os.ReadFile("../muster.service")
	if err != nil {
		t.Fatal(err)
	}
	var allowed []string
	for _, filter := range regexp.MustCompile(`(?m)^SystemCallFilter=(.*)`).FindAllSubmatch(unit, -1) {
		allowed = append(allowed, strings.Fields(string(filter[1]))...)
	}
	for i := 0; i < len(allowed); i++ {
		if strings.HasPrefix(allowed[i], "@") {
			members := regexp.MustCompile(`(?m)^ +[^ #]+$`).FindAllString(output("systemd-analyze", "syscall-filter", allowed[i]), -1)
			allowed = append(allowed, strings.Fields(strings.Join(members, " "))...)
		}
	}
	calls := output("grep", "-rhow", "--include=*.go", "--exclude=*_test.go", "--exclude-dir=lab", "SYS_[A-Z0-9_]*", "../../cmd", "../../internal")
	for call := range strings.FieldsSeq(strings.ToLower(calls)) {
		if name := strings.TrimPrefix(call, "sys_"); !slices.Contains(allowed, name) {
			t.Errorf("the unit refuses %s", name)
		}
	}
}
