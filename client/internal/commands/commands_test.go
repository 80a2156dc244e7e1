package commands

import (
	"testing"

	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/frontend/resp"
)

func TestWritesAreThoseOfTheVoters(t *testing.T) {
	ops := resp.Commands()
	for name := range frontend.Usages() {
		writes := name == "ONCE" || name == "EXEC" || name != "WATCH" && ops[name] != nil && ops[name].Kind.Writes()
		if MayWrite(name) != writes {
			t.Errorf("MayWrite(%q) should be %v", name, writes)
		}
	}
}
