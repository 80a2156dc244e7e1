package lint

import (
	"go/ast"
	"go/token"
	"testing"
)

// Its reader ends at the limit as if the input had, so a reply that has grown passes for a damaged one, or for all there is.
func TestNoInputIsCutInSilence(t *testing.T) {
	for name, p := range packages(t, "*/*", "*/*/*", "*/*/*/*", "../cmd/*", "../client", "../client/*", "../client/*/*") {
		for i, tree := range parse(t, token.NewFileSet(), p) {
			for node := range ast.Preorder(tree) {
				if call, ok := node.(*ast.SelectorExpr); ok && call.Sel.Name == "LimitReader" {
					t.Errorf("%s/%s calls io.LimitReader: use package bounded", name, p.GoFiles[i])
				}
			}
		}
	}
}
