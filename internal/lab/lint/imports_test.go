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

	"example.com/muster/internal/lab/require"
)

var must = require.NoError

const internal, root = "example.com/muster/internal/", "../.."

// mayImport lists, for each group of packages, the groups and packages outside it that they may use.
var mayImport = map[string][]string{
	"store":    {},
	"tuning":   {"protocol/roster"}, // plain values, so nothing that it could damage
	"protocol": {"store", "tuning"},
	"config":   {"store", "protocol"},
	"serve":    {"store", "tuning", "protocol", "config"},
	"operate":  {"store", "tuning", "protocol", "config", "serve/routes"},
}

// packages returns those that a pattern matches, by their paths from internal.
func packages(t *testing.T, patterns ...string) map[string]*build.Package {
	t.Helper()
	found := map[string]*build.Package{}
	for _, pattern := range patterns {
		dirs, _ := filepath.Glob(filepath.Join(root, pattern))
		for _, dir := range dirs {
			if p, err := build.ImportDir(dir, 0); err == nil {
				found[strings.TrimPrefix(dir, root+"/")] = p
			}
		}
	}
	if len(found) == 0 {
		t.Fatalf("no package matches %q", patterns)
	}
	return found
}

func parse(t *testing.T, positions *token.FileSet, p *build.Package) (files []*ast.File) {
	for _, file := range p.GoFiles {
		tree, err := parser.ParseFile(positions, filepath.Join(p.Dir, file), nil, 0)
		must(t, err)
		files = append(files, tree)
	}
	return files
}

func TestImportsPointOneWay(t *testing.T) {
	for group, allowed := range mayImport {
		for name, p := range packages(t, group+"/*", group+"/*/*") {
			for _, path := range p.Imports {
				other, ours := strings.CutPrefix(path, internal)
				within := func(prefix string) bool { return strings.HasPrefix(other+"/", prefix+"/") }
				if ours && !within(group) && !slices.ContainsFunc(allowed, within) {
					t.Errorf("%s imports %s", name, other)
				}
				if group == "tuning" && path == "go.etcd.io/raft/v3" {
					t.Errorf("%s could drive a Raft node", name)
				}
			}
		}
	}
}

// Programs link the client, so it must not bring the state machine or a server along.
func TestTheClientImportsOnlySmallPackages(t *testing.T) {
	small := []string{"config/tlswear", "config/password", "config/priority", "config/redact", "config/resolver", "serve/replies", "store/binfmt", "store/bounded", "store/cacheline", "store/filter", "store/keyspace", "store/writeid"}
	for name, p := range packages(t, append([]string{"../client", "../client/goredis", "../client/internal/*"}, small...)...) {
		for _, path := range p.Imports {
			if other, ours := strings.CutPrefix(path, internal); ours && !slices.Contains(small, other) {
				t.Errorf("%s imports %s", name, other)
			}
		}
	}
}

func TestTheProtocolDoesNoIOAndReadsNoClock(t *testing.T) {
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker"}
	for name, p := range packages(t, "protocol/*", "tuning/*", "store/session", "store/binfmt", "serve/courier") {
		for _, banned := range []string{"os", "net", "syscall", "crypto/rand"} {
			if slices.Contains(p.Imports, banned) {
				t.Errorf("%s imports %s", name, banned)
			}
		}
		for i, tree := range parse(t, token.NewFileSet(), p) {
			file := p.GoFiles[i]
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
