package lint

import (
	"go/ast"
	"go/constant"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// logTime are the files that keep the group's own clock, on which expiry rests.
var logTime = []string{"protocol/voter/logtime.go", "protocol/voter/clocks.go", "protocol/replica/entry.go"}

// The protocol may remember when something happened, and hand that to package timers.
// It may not read a value of Timing, calculate with a time, or compare two.
func TestTheProtocolLeavesEveryQuestionOfTimeToTheTimers(t *testing.T) {
	positions := token.NewFileSet()
	config := types.Config{Importer: compiled(t, positions)}
	for name, p := range packages(t, "protocol/*") {
		files := parse(t, positions, p)
		info := types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		if _, err := config.Check(name, positions, files, &info); err != nil {
			t.Fatal(err)
		}
		is := func(e ast.Expr, suffix string) bool {
			return info.TypeOf(e) != nil && strings.HasSuffix(info.TypeOf(e).String(), suffix)
		}
		isZero := func(e ast.Expr) bool { return info.Types[e].Value != nil && constant.Sign(info.Types[e].Value) == 0 }
		for e := range info.Types {
			at := positions.Position(e.Pos())
			switch e := e.(type) {
			case *ast.SelectorExpr:
				if is(e.X, "timers.Timing") {
					t.Errorf("%v: reads Timing.%s", at, e.Sel)
				}
			case *ast.BinaryExpr:
				if is(e.X, "time.Duration") && !isZero(e.Y) && !slices.Contains(logTime, strings.TrimPrefix(at.Filename, root+"/")) {
					t.Errorf("%v: calculates with a time", at)
				}
			}
		}
	}
}

// compiled imports the protocol's dependencies from the build cache.
func compiled(t *testing.T, positions *token.FileSet) types.Importer {
	out, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}}={{.Export}}", internal+"protocol/...").Output()
	must(t, err)
	exports := map[string]string{}
	for line := range strings.Lines(string(out)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), "=")
		exports[path] = file
	}
	return importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
}
