package docs

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
)

var must = require.NoError

var citedTest = regexp.MustCompile("`(\\w+)\\.(Test\\w+)`")

func TestEveryCitedTestExists(t *testing.T) {
	for _, page := range []string{"evidence/audit.md", "evidence/promises.md", "evidence/simulator.md"} {
		for _, cited := range citedTest.FindAllStringSubmatch(readAll(t, page), -1) {
			sources := ""
			for _, parent := range []string{"../", "../cmd/", "../test/", "../internal/*/"} {
				sources += readAll(t, parent+cited[1]+"/*_test.go")
			}
			if !strings.Contains(sources, "func "+cited[2]+"(") {
				t.Errorf("%s cites %s, which does not exist", page, cited[0])
			}
		}
	}
}

func readAll(t *testing.T, pattern string) (all string) {
	files, err := filepath.Glob(pattern)
	must(t, err)
	for _, file := range files {
		text := require.File(t, file)
		all += string(text)
	}
	return all
}
