package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/serve/udsf/sbi"
)

const mixed = "multipart/mixed; boundary=b"

const body = "--b\r\nContent-Type: application/json\r\n\r\n{\"tags\":{\"a\":[\"b\"]}}\r\n" +
	"--b\r\nContent-Id: x\r\nContent-Transfer-Encoding: BASE64\r\n\r\naGk=\r\n" +
	"--b\r\nContent-Id: y\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n=3D\r\n--b--"

func sample() *Record {
	return New(Stamp{7, time.UnixMilli(9)}, []byte(`{"tags":{"a":["b"]},"n":null}`), Part{ID: "x", Type: "a/b", Data: []byte("hi")})
}

// Real fleets hold these bytes.
func TestTheStoredForm(t *testing.T) {
	const stored = "\x01\x09" + "\x07\x09\x04meta\x10application/json\x1d" + `{"tags":{"a":["b"]},"n":null}` + "\x07\x09\x01x\x03a/b\x02hi"
	value, err := sample().Encode()
	decoded, failure := Decode([]byte(stored))
	require.NoError(t, err, failure)
	if string(value) != stored || fmt.Sprint(decoded) != fmt.Sprint(sample()) {
		t.Errorf("%q, %v", value, decoded)
	}
	if _, err := Decode(value[:len(value)-1]); err == nil {
		t.Error("a short value was decoded")
	}
}

func TestOnlyAWholeBodyIsAccepted(t *testing.T) {
	_, blocks, err := ParseMultipart(mixed, []byte(body))
	if err != nil || len(blocks) != 2 || string(blocks[0].Data) != "hi" || string(blocks[1].Data) != "=" {
		t.Fatal(blocks, err)
	}
	for n := range len(body) {
		if _, _, err := ParseMultipart(mixed, []byte(body[:n])); err == nil {
			t.Errorf("%q is accepted", body[:n])
		}
	}
}

// refused reports whether there is an error, which must blame the caller.
func refused(t *testing.T, err error) bool {
	problem, isProblem := errors.AsType[*sbi.Problem](err)
	if _, isReport := err.(*Report); err != nil && !isReport && (!isProblem || problem.Status/100 != 4) {
		t.Fatal(err)
	}
	return err != nil
}

// What is accepted comes back the same, from the store and through the gateway's own form of the body.
func FuzzMultipart(f *testing.F) {
	f.Add(mixed, []byte(body))
	f.Add(`multipart/related; boundary="b"`, []byte("preamble\n--b\n\n\n--b\nContent-Id: <a>\n\n--\n--b--\n"))
	f.Fuzz(func(t *testing.T, contentType string, body []byte) {
		first, blocks, err := ParseMultipart(contentType, body)
		meta, failure := ParseMeta(first)
		if refused(t, err) || refused(t, failure) {
			return
		}
		value, err := New(sample().Meta.Stamp, meta.Text, blocks...).Encode()
		if refused(t, err) {
			return
		}
		stored, err := Decode(value)
		require.NoError(t, err)
		first, blocks, err = ParseMultipart(Multipart("mixed", stored.Parts()))
		again, failure := New(sample().Meta.Stamp, first, blocks...).Encode()
		if string(again) != string(value) {
			t.Fatalf("%q becomes %q: %v, %v", value, again, err, failure)
		}
	})
}

func FuzzPatch(f *testing.F) {
	f.Add([]byte(`[{"op":"add","path":"/blocks/y","value":"new"},{"op":"move","from":"/blocks/x","path":"/blocks/z"}]`))
	f.Add([]byte(`[{"op":"test","path":"/meta/n","value":null},{"op":"copy","from":"/meta/tags","path":"/meta/n"},{"op":"remove","path":"/tags/a/0"}]`))
	f.Add([]byte(`[{"op":"replace","path":"","value":null},{"op":"add","path":"/meta","value":{}}]`))
	f.Add([]byte(`[{"op":"test","path":"/tags/a","value":[null]}]`))
	f.Add([]byte(`[{"op":"test","path":""}]`))
	f.Add([]byte(`[null]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		patch, err := ParsePatch(text)
		if refused(t, err) {
			return
		}
		old := sample()
		if meta, _ := patch.Apply(old.Meta.Data, func(text []byte) error { return ParseObject(text, new(Meta)) }); !json.Valid(meta) {
			t.Fatalf("%q", meta)
		}
		if next, err := old.Patched(Stamp{}, patch, []Part{{ID: "new"}}); !refused(t, err) {
			_, err := ParseMeta(next.Meta.Data)
			require.NoError(t, err)
		}
		if fmt.Sprint(old) != fmt.Sprint(sample()) {
			t.Fatal("the patch has changed the old record")
		}
	})
}
