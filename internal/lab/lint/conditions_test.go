package lint

import (
	"go/ast"
	"go/token"
	"testing"
)

// The statement before a condition may declare variables for it, and do nothing else. A reader
// takes an `if` for a question, and would miss the change in `if n++; n > limit`.
func TestNoConditionChangesState(t *testing.T) {
	positions := token.NewFileSet()
	product := []string{"../client", "../client/*", "../client/*/*", "../cmd/*"}
	for group := range mayImport {
		product = append(product, group+"/*", group+"/*/*")
	}
	for _, p := range packages(t, product...) {
		for _, tree := range parse(t, positions, p) {
			for node := range ast.Preorder(tree) {
				var first ast.Stmt
				switch node := node.(type) {
				case *ast.IfStmt:
					first = node.Init
				case *ast.SwitchStmt:
					first = node.Init
				}
				if assign, ok := first.(*ast.AssignStmt); first != nil && (!ok || assign.Tok != token.DEFINE) {
					t.Errorf("%v: give this statement a line of its own", positions.Position(first.Pos()))
				}
			}
		}
	}
}
