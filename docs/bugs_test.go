package docs

import (
	"bytes"
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
)

var (
	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	quotedTest   = regexp.MustCompile("`(?:\\w+\\.)?((?:Test|Fuzz)[A-Z]\\w+)`")
)

// declaredTests returns the names of all the repository's tests.
func declaredTests(t *testing.T) map[string]bool {
	tests := map[string]bool{}
	must(t, fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			for _, match := range declaredTest.FindAllSubmatch(require.File(t, "..", name), -1) {
				tests[string(match[1])] = true
			}
		}
		return err
	}))
	return tests
}

func TestTheKnownIssuesCiteExactlyTheTestsOfOpenBugs(t *testing.T) {
	tests, cited := declaredTests(t), map[string]bool{}
	for _, match := range quotedTest.FindAllSubmatch(require.File(t, "known-issues.md"), -1) {
		cited[string(match[1])] = true
		if !tests[string(match[1])] {
			t.Errorf("known-issues.md cites %s, which does not exist", match[1])
		}
	}
	for name := range tests {
		if strings.HasPrefix(name, "TestOpenBug") && !cited[name] {
			t.Errorf("%s shows an open bug, which known-issues.md lacks", name)
		}
	}
}

// A bug whose code has been deleted says that it is obsolete instead.
func TestEachBugInTheJournalCitesATestThatExists(t *testing.T) {
	tests := declaredTests(t)
	files, err := fs.Glob(repository, "journal/bugs/*.md")
	must(t, err)
	for _, file := range files {
		text := require.File(t, "..", file)
		found := bytes.Contains(text, []byte("**Obsolete.**"))
		for _, match := range quotedTest.FindAllSubmatch(text, -1) {
			found = found || tests[string(match[1])]
		}
		if !found {
			t.Errorf("%s cites no test that exists", file)
		}
	}
}
