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
func TestTheOutsideCheckSharesNoCodeWithMuster(t *testing.T) {
	const module = "example.com/muster"
	callers := strings.Fields(`batches.go clients.go goclient.go gofeatures.go handoffs.go late.go listings.go load.go losses.go
		pipelines.go pools.go programs.go splices.go wide.go`)
	files, _ := filepath.Glob("*.go")
	if len(files) == 0 {
		t.Error("there is no source")
	}
	for _, file := range files {
		tree, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range tree.Imports {
			path := strings.Trim(spec.Path.Value, `"`)
			underTest := path == module+"/client" && slices.Contains(callers, file)
			if strings.HasPrefix(path, module) && !underTest {
				t.Errorf("%s imports %s", file, path)
			}
		}
	}
}
