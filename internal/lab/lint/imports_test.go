// Package lint turns the project's conventions into tests.
package lint

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const internal = "example.com/muster/internal/"

// mayImport lists, for the packages on a request's or an order's path, the others that they may use.
var mayImport = map[string][]string{
	"roster":          {},
	"binfmt":          {},
	"keyspace":        {},
	"pace":            {},
	"users":           {},
	"offheap":         {},
	"session":         {"binfmt", "keyspace", "offheap"},
	"storage":         {"binfmt"},
	"loop":            {},
	"routes":          {"binfmt", "keyspace", "roster"},
	"replica":         {"keyspace", "roster", "session", "storage"},
	"marks":           {"binfmt", "roster", "storage"},
	"voter/evidence":  {"marks", "roster", "storage"},
	"voter/flow":      {"roster", "replica"},
	"voter/directory": {"roster"},
	"courier":         {"keyspace", "session", "voter"},
	"voter":           {"marks", "keyspace", "pace", "roster", "session", "storage", "replica", "voter/evidence", "voter/flow", "voter/directory"},
	"peer":            {"roster", "voter", "loop", "fleet"},
	"adminapi":        {"keyspace", "voter", "fleet"},
	"backup":          {"keyspace", "session"},
	"bundle":          {},
	"admin":           {"bundle", "adminapi", "routes", "backup", "session", "keyspace", "voter", "voter/evidence", "roster", "fleet"},
	"frontend":        {"frontend/resp", "keyspace", "marks", "pace", "session", "voter", "routes", "fleet", "users"},

	"frontend/resp": {"keyspace", "session"},
}

// pure are the packages that the simulator runs as they are.
var pure = []string{"binfmt", "courier", "marks", "pace", "roster", "session", "replica", "voter", "voter/evidence", "voter/flow", "voter/directory"}

func load(t *testing.T, name string) *build.Package {
	t.Helper()
	p, err := build.ImportDir(filepath.Join("..", name), 0)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestImportsPointOneWay(t *testing.T) {
	for name, allowed := range mayImport {
		for _, path := range load(t, name).Imports {
			if other, ours := strings.CutPrefix(path, internal); ours && !slices.Contains(allowed, other) {
				t.Errorf("%s imports %s", name, other)
			}
		}
	}
}

func TestTheProtocolDoesNoIOAndReadsNoClock(t *testing.T) {
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker"}
	for _, name := range pure {
		p := load(t, name)
		for _, banned := range []string{"os", "net", "syscall", "crypto/rand"} {
			if slices.Contains(p.Imports, banned) {
				t.Errorf("%s imports %s", name, banned)
			}
		}
		for _, file := range p.GoFiles {
			tree, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, file), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(tree) {
				switch node := node.(type) {
				case *ast.GoStmt:
					t.Errorf("%s/%s starts a goroutine", name, file)
				case *ast.SelectorExpr:
					if pkg, ok := node.X.(*ast.Ident); ok && pkg.Name == "time" && slices.Contains(clocks, node.Sel.Name) {
						t.Errorf("%s/%s calls time.%s", name, file, node.Sel.Name)
					}
				}
			}
		}
	}
}
