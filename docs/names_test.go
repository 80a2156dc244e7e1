package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var citedTest = regexp.MustCompile("`(\\w+)\\.(Test\\w+)`")

func TestEveryCitedTestExists(t *testing.T) {
	for _, page := range []string{"evidence/audit.md", "evidence/promises.md", "evidence/simulator.md"} {
		for _, cited := range citedTest.FindAllStringSubmatch(readAll(t, page), -1) {
			sources := ""
			for _, parent := range []string{"../", "../cmd/", "../internal/*/"} {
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
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		all += string(text)
	}
	return all
}
