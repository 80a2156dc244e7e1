package lint

import (
	"go/ast"
	"go/token"
	"regexp"
	"testing"
)

// Whatever asks DNS directly would wait for it, and stop when it does.
func TestVotersAndCommandsReachNamesOnlyThroughTheResolver(t *testing.T) {
	direct := regexp.MustCompile(`^(net\.(Dial|DialTimeout|Lookup.*|Resolve.*|DefaultResolver)|tls\.Dial.*|redis\.NewDialer)$`)
	for name, p := range packages(t, "serve/*", "operate/*", "config/*") {
		if name == "config/resolver" || name == "serve/proxy" { // which dials only its own Unix socket
			continue
		}
		for i, tree := range parse(t, token.NewFileSet(), p) {
			for node := range ast.Preorder(tree) {
				if s, ok := node.(*ast.SelectorExpr); ok {
					if pkg, ok := s.X.(*ast.Ident); ok && direct.MatchString(pkg.Name+"."+s.Sel.Name) {
						t.Errorf("%s/%s uses %s.%s", name, p.GoFiles[i], pkg.Name, s.Sel.Name)
					}
				}
			}
		}
	}
}
