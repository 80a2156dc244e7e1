package lint

import (
	"go/ast"
	"go/token"
	"go/types"
	"maps"
	"path/filepath"
	"slices"
	"testing"
)

// callsBetweenFiles maps each file of a package to the files whose functions
// and methods it uses. A call through an interface counts as a use of the interface's file.
func callsBetweenFiles(t *testing.T, name string) map[string]map[string]bool {
	p, positions := packages(t, name)[name], token.NewFileSet()
	files := parse(t, positions, p)
	// Imports are left unresolved, which does not hide the package's own functions.
	config, info := types.Config{Error: func(error) {}}, types.Info{Uses: map[*ast.Ident]types.Object{}}
	checked, _ := config.Check(name, positions, files, &info)
	fileOf := func(at token.Pos) string { return filepath.Base(positions.Position(at).Filename) }
	calls := map[string]map[string]bool{}
	for _, file := range p.GoFiles {
		calls[file] = map[string]bool{}
	}
	for use, used := range info.Uses {
		if _, isFunc := used.(*types.Func); isFunc && used.Pkg() == checked && fileOf(use.Pos()) != fileOf(used.Pos()) {
			calls[fileOf(use.Pos())][fileOf(used.Pos())] = true
		}
	}
	return calls
}

// With -v this prints the layers, from the bottom up.
func TestCallsWithinTheVoterPointOneWay(t *testing.T) {
	calls := callsBetweenFiles(t, "protocol/voter")
	for len(calls) > 0 {
		var layer []string
		for file, callees := range calls {
			if len(callees) == 0 {
				layer = append(layer, file)
			}
		}
		if len(layer) == 0 {
			for _, file := range slices.Sorted(maps.Keys(calls)) {
				t.Logf("%s calls %v", file, slices.Sorted(maps.Keys(calls[file])))
			}
			t.Fatal("some of these files call each other in a cycle")
		}
		slices.Sort(layer)
		t.Log(layer)
		for _, file := range layer {
			delete(calls, file)
			for _, callees := range calls {
				delete(callees, file)
			}
		}
	}
}
