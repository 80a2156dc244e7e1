package cacheline

import (
	"reflect"
	"unsafe"
)

// A Footprint is where some objects are that are used together. Code that follows pointers from one to the
// next waits for each miss in turn, and with this for only one. It keeps no object alive, and may be out of date.
type Footprint struct {
	spans [14]span
	count int
}

type span struct{ start, bytes uintptr }

// largestSpan is how much of an object is of interest.
const largestSpan, channelSize = 1 << 10, 112

// Add takes what a pointer or a channel points to, or what one does that is reached from there through the fields so named.
// Those may be another package's own. It does nothing if there is no such field, or no room.
func (f *Footprint) Add(pointer any, fields ...string) {
	v := reflect.ValueOf(pointer)
	for _, name := range fields {
		v = reflect.Indirect(v)
		if v.Kind() != reflect.Struct {
			return
		}
		v = v.FieldByName(name)
		if v.Kind() == reflect.Interface {
			v = v.Elem()
		}
	}
	if v.Kind() != reflect.Pointer && v.Kind() != reflect.Chan || f.count == len(f.spans) {
		return
	}
	bytes := uintptr(channelSize)
	if v.Kind() == reflect.Pointer {
		bytes = min(v.Type().Elem().Size(), largestSpan)
	}
	f.spans[f.count] = span{v.Pointer(), bytes}
	f.count++
}

// AddTLS takes a *tls.Conn, and what it reads in order to seal or open a record. Nothing may be using it meanwhile.
func (f *Footprint) AddTLS(conn any) {
	f.Add(conn)
	f.Add(conn, "config")
	for _, half := range []string{"in", "out"} {
		f.Add(conn, half, "cipher")
		f.Add(conn, half, "cipher", "aead")
	}
}

// Prefetch is like the function, for all the objects.
func (f *Footprint) Prefetch() {
	for i := range f.spans[:f.count] {
		s := &f.spans[i]
		prefetch(*(*unsafe.Pointer)(unsafe.Pointer(&s.start)), s.bytes)
	}
}
