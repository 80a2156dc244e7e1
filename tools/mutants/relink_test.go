package main

import "testing"

func TestAReplacementMovesNoLaterLine(t *testing.T) {
	const source = "func f() {\n\ta() // first\n\tb(1,\n\t\t2)\n}\nvar last int\n"
	for _, c := range []struct{ old, new, want string }{
		{"a()", "c()", "func f() {\n\tc() // first\n\tb(1,\n\t\t2)\n}\nvar last int\n"},
		{"1,\n\t\t2", "3", "func f() {\n\ta() // first\n\tb(3)\n\n}\nvar last int\n"},
		{"{", "{\nc()\nd()\n", "func f() { c();d();\n\ta() // first\n\tb(1,\n\t\t2)\n}\nvar last int\n"},
		{"first", "first\nc()", "func f() {\n\ta()         ;c()\n\tb(1,\n\t\t2)\n}\nvar last int\n"},
	} {
		if got := replaceInPlace(source, c.old, c.new); got != c.want {
			t.Errorf("with %q for %q, it is %q", c.new, c.old, got)
		}
	}
}
