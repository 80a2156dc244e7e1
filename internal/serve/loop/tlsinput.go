package loop

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// crypto/tls reads records into buffers that it never shrinks, and has no call that would. After one large command
// they keep about 40 KiB, which thousands of connections multiply. So the loop reaches into them. If a release of
// Go renames them, it goes without, and TestIdleConnectionsKeepLittleOfTheirLargestCommand fails.

// tlsInput points to a tls.Conn's buffers. It is zero if there are none. It may be used only once Read has run dry.
type tlsInput struct {
	records   *bytes.Buffer // has the part of a record that has come
	handshake *bytes.Buffer // has the part of a handshake message that has come
	decrypted *bytes.Reader // is empty, but still points into records
}

func inputOf(conn *tls.Conn) tlsInput {
	in := tlsInput{fieldOf[bytes.Buffer](conn, "rawInput"), fieldOf[bytes.Buffer](conn, "hand"), fieldOf[bytes.Reader](conn, "input")}
	if in.records == nil || in.handshake == nil || in.decrypted == nil {
		return tlsInput{}
	}
	return in
}

func fieldOf[T any](conn *tls.Conn, name string) *T {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(unsafe.Pointer(field.UnsafeAddr()))
}

// len returns how much input TLS holds back.
func (in tlsInput) len() int {
	if in.records == nil {
		return 0
	}
	return in.records.Len() + in.handshake.Len()
}

// spare returns the capacity that shrinking would free, if that is worth the copy.
func (in tlsInput) spare() int {
	if in.records == nil {
		return 0
	}
	capacity := in.records.Cap() + in.handshake.Cap()
	if capacity <= smallBuffer+in.len()*5/4 {
		return 0
	}
	return capacity - in.len()
}

func (in tlsInput) shrink() {
	if in.spare() == 0 || in.decrypted.Len() > 0 {
		return
	}
	in.decrypted.Reset(nil)
	for _, b := range [...]*bytes.Buffer{in.records, in.handshake} {
		*b = *bytes.NewBuffer(append([]byte(nil), b.Bytes()...))
	}
}
