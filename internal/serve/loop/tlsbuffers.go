package loop

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// crypto/tls has no call that would shrink its input buffers, which keep up to 40 KiB after one large command. So the
// loop reaches into them. No limit rests on that: what has not been freed stays charged (see records.go). If a release
// of Go renames the fields, the loop goes without, and TestIdleConnectionsKeepLittleOfTheirLargestCommand fails.

// tlsBuffers points to a tls.Conn's input buffers. It is zero if there are none. They may be freed only once Read has run dry.
type tlsBuffers struct {
	records   *bytes.Buffer // has the part of a record that has come
	handshake *bytes.Buffer // has the part of a handshake message that has come
	decrypted *bytes.Reader // is empty, but still points into records

	used bool // since the last trim
	part int  // of Loop.spareTLS
}

func buffersOf(conn *tls.Conn) tlsBuffers {
	b := tlsBuffers{
		records: fieldOf[bytes.Buffer](conn, "rawInput"), handshake: fieldOf[bytes.Buffer](conn, "hand"),
		decrypted: fieldOf[bytes.Reader](conn, "input"),
	}
	if b.records == nil || b.handshake == nil || b.decrypted == nil {
		return tlsBuffers{}
	}
	return b
}

func fieldOf[T any](conn *tls.Conn, name string) *T {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(unsafe.Pointer(field.UnsafeAddr()))
}

// areEmpty is false if that cannot be told.
func (b *tlsBuffers) areEmpty() bool {
	return b.records != nil && b.records.Len()+b.handshake.Len()+b.decrypted.Len() == 0
}

// spare returns the capacity that shrinking would free. Buffers that hold part of a record are about to be filled.
func (b *tlsBuffers) spare() int {
	if !b.areEmpty() {
		return 0
	}
	if capacity := b.records.Cap() + b.handshake.Cap(); capacity > 2*smallBuffer {
		return capacity
	}
	return 0
}

// limitSpareTLS frees the buffers if they are not wanted, or if keeping them would pass MaxSpare.
func (c *Conn) limitSpareTLS(wanted bool) {
	b, l := &c.tlsBuffers, c.loop
	l.spareTLS -= b.part
	b.part = b.spare()
	if b.part > 0 && (!wanted || l.spareTLS+b.part > cmp.Or(l.MaxSpare, defaultMaxSpare)) {
		*b.records, *b.handshake, *b.decrypted, b.part = bytes.Buffer{}, bytes.Buffer{}, bytes.Reader{}, 0
		c.socket.mostUndigested = c.socket.undigested // the handler hears of that with the next input
	}
	l.spareTLS += b.part
}
