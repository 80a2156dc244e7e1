package peer

import (
	"bytes"
	"crypto/ed25519"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/roster"
)

func fixedIdentity(seed byte) *identity {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return &identity{key, roster.Process{Boot: roster.BootKey(key.Public().(ed25519.PublicKey)), Addr: "db1:7000", Bound: "192.0.2.1:7001"}}
}

func TestAHelloIsGoodOnlyWhereItWasMade(t *testing.T) {
	id, secret := fixedIdentity(1), []byte("this connection")
	hello := id.hello(dialer, secret)
	if got, err := readHello(bytes.NewReader(hello), dialer, secret); err != nil || got != id.self {
		t.Fatalf("read %v, %v; want %v", got, err, id.self)
	}
	impostor := &identity{fixedIdentity(2).key, id.self}
	forgeries := map[string][]byte{
		"replayed":    id.hello(dialer, []byte("that connection")),
		"reflected":   id.hello(listener, secret),
		"without key": impostor.hello(dialer, secret),
	}
	for name, forged := range forgeries {
		if _, err := readHello(bytes.NewReader(forged), dialer, secret); err == nil {
			t.Errorf("a hello %s was accepted", name)
		}
	}
	for i := range hello {
		altered := bytes.Clone(hello)
		altered[i] ^= 1
		if _, err := readHello(bytes.NewReader(altered), dialer, secret); err == nil {
			t.Errorf("a hello altered at byte %d was accepted", i)
		}
	}
}

func TestAnotherFormatIsNamedInTheError(t *testing.T) {
	_, err := readHello(bytes.NewReader([]byte{0, 99, 0, 0}), dialer, nil)
	if err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("got %v", err)
	}
}

// FuzzHello tries the bytes as they are, and then as a hello's properly signed
// contents, which is what anyone with a certificate can send.
func FuzzHello(f *testing.F) {
	id := fixedIdentity(1)
	hello := id.hello(dialer, nil)
	f.Add(hello)
	f.Add(hello[helloHeaderSize+len(id.self.Boot) : len(hello)-ed25519.SignatureSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		readHello(bytes.NewReader(data), dialer, nil)

		size := len(id.self.Boot) + len(data) + ed25519.SignatureSize
		signed := append([]byte{0, version, byte(size >> 8), byte(size)}, id.self.Boot[:]...)
		signed = append(signed, data...)
		signed = append(signed, ed25519.Sign(id.key, append([]byte(dialer), signed...))...)
		p, err := readHello(bytes.NewReader(signed), dialer, nil)
		if err == nil && !bytes.Equal((&identity{id.key, p}).hello(dialer, nil), signed) {
			t.Errorf("%q was read as %v, which is written otherwise", data, p)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(AppendFrame(AppendFrame(nil, envelope{message: []byte("one")}.encode), envelope{}.encode))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		message, rest, err := CutFrame(data)
		for ; err == nil && message != nil; message, rest, err = CutFrame(rest) {
			again = AppendFrame(again, envelope{message: message}.encode)
		}
		if !bytes.Equal(append(again, rest...), data) {
			t.Errorf("%q was cut into frames that join as %q", data, again)
		}
	})
}
