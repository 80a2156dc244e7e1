package record

import (
	"testing"

	"example.com/muster/internal/lab/require"
)

func TestAMalformedPatchIsRefused(t *testing.T) {
	for _, item := range []string{
		`{"op":"add","path":"tags/guti","value":1}`, `{"op":"remove","path":"vendor/tags"}`, `{"op":"remove","path":"/a~2"}`,
		`{"op":"move","from":"x/a","path":"/b"}`, `{"op":"copy","path":"/b"}`, `{"op":"test","path":"/a"}`, `{"op":"remove"}`,
	} {
		if _, err := ParsePatch([]byte("[" + item + "]")); !refused(t, err) {
			t.Errorf("%s is accepted", item)
		}
	}
}

func TestEachItemOfAPatchHasItsStandardMeaning(t *testing.T) {
	const document, fails = `{"a":[5,null],"n":10,"":{"~/":1}}`, ""
	for _, c := range []struct{ item, want string }{
		{`"op":"test","path":"/missing","value":null`, fails},
		{`"op":"test","path":"/a/1","value":null`, document},
		{`"op":"test","path":"/a","value":[5,null]`, document},
		{`"op":"test","path":"/n","value":10.0`, document},
		{`"op":"test","path":"/n","value":0.1e2`, document},
		{`"op":"test","path":"/n","value":10.00000000000000000001`, fails},
		{`"op":"test","path":"/n","value":"10"`, fails},
		{`"op":"remove","path":"/a/01"`, fails},
		{`"op":"remove","path":"/a/+1"`, fails},
		{`"op":"remove","path":"/a/-"`, fails},
		{`"op":"add","path":"/a/3","value":1`, fails},
		{`"op":"replace","path":"/missing","value":1`, fails},
		{`"op":"move","from":"/a","path":"/a/0"`, fails},
		{`"op":"add","path":"/a/1","value":6`, `{"a":[5,6,null],"n":10,"":{"~/":1}}`},
		{`"op":"move","from":"/n","path":"/a/-"`, `{"a":[5,null,10],"":{"~/":1}}`},
		{`"op":"copy","from":"//~0~1","path":"/n"`, `{"a":[5,null],"n":1,"":{"~/":1}}`},
	} {
		patch, err := ParsePatch([]byte("[{" + c.item + "}]"))
		require.NoError(t, err)
		got, report := patch.Apply([]byte(document), func([]byte) error { return nil })
		if report.Items != nil {
			got = nil
		}
		if string(got) != c.want {
			t.Errorf("%s gives %q, not %q", c.item, got, c.want)
		}
	}
}
