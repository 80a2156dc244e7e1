// Package golden pins formats that leave a process, for tests. Bytes on a disk
// or a link must mean the same to the next build, whatever Go names have changed.
package golden

import (
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

// -update saves editing golden files by hand. It is off because the tests then accept any change of a format. Turn it on
// after a deliberate change, and read the diff. See journal/pinning.md.
var update = flag.Bool("update", false, "rewrite golden files")

// Check compares text with the file testdata/name.golden.
func Check(t *testing.T, name, text string) {
	t.Helper()
	file := filepath.Join("testdata", name+".golden")
	if *update {
		if err := os.MkdirAll("testdata", 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	pinned, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	got, want := append(strings.Split(text, "\n"), "(the end)"), append(strings.Split(string(pinned), "\n"), "(the end)")
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s:%d: the format has changed\n was: %s\n now: %s\n"+
				"If you renamed a field, give it a JSON tag with its old name. If you meant to change the format,\n"+
				"make sure that older builds can live with it, and run this test with -update.", file, i+1, want[i], got[i])
		}
	}
}

// Fill gives every exported field that *pointer reaches a value other than zero,
// so that none is left out of its encoding. It returns the pointer. Slices and
// maps get one element, and an array has its first filled.
func Fill[P any](pointer P) P {
	fill(reflect.ValueOf(pointer).Elem())
	return pointer
}

func fill(v reflect.Value) {
	switch {
	case !v.CanSet() && v.Kind() != reflect.Struct:
	case v.Type() == reflect.TypeFor[time.Time]():
		if v.CanSet() {
			v.Set(reflect.ValueOf(time.Unix(1, 0).UTC()))
		}
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(2)
	case v.CanFloat():
		v.SetFloat(0.5)
	default:
		fillOther(v)
	}
}

func fillOther(v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("text")
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case reflect.Array:
		fill(v.Index(0))
	case reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	}
}
