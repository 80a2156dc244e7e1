package session

import (
	"bytes"
	"reflect"
	"testing"
)

// resultIn returns a result in which every slice, at any depth, has one item. So a field that is added later is covered.
func resultIn(memory []byte) *Result {
	var fill func(reflect.Value)
	fill = func(v reflect.Value) {
		switch {
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				fill(v.Field(i))
			}
		case v.Kind() != reflect.Slice:
		case v.Type().Elem().Kind() == reflect.Uint8:
			v.SetBytes(memory)
		default:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			fill(v.Index(0))
		}
	}
	res := new(Result)
	fill(reflect.ValueOf(res).Elem())
	return res
}

func TestKeptResultsShareNoMemoryWithTheStore(t *testing.T) {
	var kept Results
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i) }
	for range 2 {
		kept.Reset()
		for i := range 100 {
			memory := value(i)
			res := resultIn(memory)
			kept.Keep(res)
			clear(memory)
			clear(res.Page)
			clear(res.Elements)
		}
		for i := range 100 {
			if !reflect.DeepEqual(&kept.All[i], resultIn(value(i))) {
				t.Fatalf("result %d has become %+v", i, kept.All[i])
			}
		}
	}
	if kept.Keep(&Result{}); !reflect.DeepEqual(kept.All[100], Result{}) {
		t.Errorf("an empty result has become %+v", kept.All[100])
	}
}

func BenchmarkKeepingAResult(b *testing.B) {
	var kept Results
	res := &Result{Session: Session{Key: make([]byte, 24), Owner: make([]byte, 8), Value: make([]byte, 1024)}}
	b.ReportAllocs()
	for b.Loop() {
		if kept.Keep(res); len(kept.All) == 100 {
			kept.Reset()
		}
	}
}
