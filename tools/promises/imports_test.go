package main

import (
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A checker that borrowed Muster's parser or model would share its mistakes. The Go client is under test, so
// only the files that make calls through it may import it.
func TestTheOutsideChecksShareNoCodeWithMuster(t *testing.T) {
	const module = "example.com/muster"
	for dir, callers := range map[string][]string{
		".":        {"clients.go", "goclient.go", "gofeatures.go", "late.go", "load.go", "pipelines.go"},
		"../audit": {"goclient.go"},
	} {
		files, _ := filepath.Glob(filepath.Join(dir, "*.go"))
		if len(files) == 0 {
			t.Errorf("%s has no source", dir)
		}
		for _, file := range files {
			if strings.HasSuffix(file, "_test.go") {
				continue
			}
			tree, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
			if err != nil {
				t.Fatal(err)
			}
			for _, spec := range tree.Imports {
				path := strings.Trim(spec.Path.Value, `"`)
				underTest := path == module+"/client" && slices.Contains(callers, filepath.Base(file))
				if strings.HasPrefix(path, module) && !underTest {
					t.Errorf("%s imports %s", file, path)
				}
			}
		}
	}
}
