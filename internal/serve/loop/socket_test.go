package loop

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/resolver"
)

func TestAnUntrustedHandshakeIsLimitedInLength(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	go func() {
		if client, err := ln.Accept(); err == nil {
			client.Write(make([]byte, 2*maxHandshakeBytes))
			client.Close()
		}
	}()
	socket, err := Dial(resolver.Default, ln.Addr().String(), time.Minute)
	must(t, err)
	defer socket.Close()
	socket.LimitUntilTrusted()
	if got, err := io.ReadAll(socket); len(got) != maxHandshakeBytes || err != errLongHandshake {
		t.Errorf("read %d bytes, and then %v", len(got), err)
	}
}

// tampered is a connection whose writes a test can replace.
type tampered struct {
	net.Conn
	write func([]byte) (int, error)
}

func (c *tampered) Write(p []byte) (int, error) { return c.write(p) }

func selfSigned(t *testing.T, padding int) *tls.Config {
	public, key, _ := ed25519.GenerateKey(nil)
	cert, err := x509.CreateCertificate(nil, &x509.Certificate{SerialNumber: big.NewInt(1)}, &x509.Certificate{}, public, key)
	must(t, err)
	chain := [][]byte{cert}
	if padding > 0 {
		chain = append(chain, make([]byte, padding))
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: chain, PrivateKey: key}}, InsecureSkipVerify: true}
}

// A long chain of certificates stands in for a client's tiny TCP window: either makes the server's first flight block.
func TestAHandshakeWhoseWriteBlocksLetsOthersCompute(t *testing.T) {
	client, socket := accepted(t)
	defer socket.Close()
	socket.turn = new(turnstile)
	socket.SetWriteBuffer(1)
	go socket.Handshake(tls.Server(socket, selfSigned(t, 15<<20)))

	tls.Client(&tampered{client, func(hello []byte) (int, error) {
		client.Write(hello)
		return 0, io.ErrClosedPipe
	}}, selfSigned(t, 0)).Handshake()
	_, err := client.Read(make([]byte, 1))
	must(t, err)
	entered := make(chan bool, 1)
	go func() { entered <- socket.turn.enter(new(Socket)) }()
	select {
	case <-entered:
		socket.turn.leave()
	case <-time.After(30 * time.Second):
		t.Error("a client that does not read keeps the listener's only turn")
	}
}

func TestAHandshakeMessageThatNeverEndsClosesAnAdoptedConnection(t *testing.T) {
	var keys bytes.Buffer
	nc, socket := accepted(t)
	config := selfSigned(t, 0)
	config.KeyLogWriter = &keys
	client, server := tls.Client(nc, config), tls.Server(socket, selfSigned(t, 0))
	go server.Handshake()
	must(t, errors.Join(client.Handshake(), server.Handshake()))
	e := adoptEcho(start(t), server, Deferrable)

	_, line, _ := strings.Cut(keys.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	secret, _ := hex.DecodeString(strings.Fields(line)[1])
	expand := func(label string, n int) []byte {
		key, _ := hkdf.Expand(sha256.New, secret, fmt.Sprintf("\x00%c%ctls13 %s\x00", n, 6+len(label), label), n)
		return key
	}
	want := errNoData
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		want = nil // without AES in hardware the records below are merely corrupt
	}
	block, _ := aes.NewCipher(expand("key", 16))
	aead, _ := cipher.NewGCM(block)
	const certificate, handshake = 11, 22
	for sequence := range byte(4) {
		plain, nonce := make([]byte, 16<<10), expand("iv", 12)
		plain[0], plain[1], plain[len(plain)-1] = certificate, 4, handshake // the first claims 256 KiB
		nonce[11] ^= sequence
		header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(plain)+aead.Overhead()))
		nc.Write(aead.Seal(bytes.Clone(header), nonce, plain, header))
	}
	select {
	case err := <-e.closed:
		if want != nil && !errors.Is(err, want) {
			t.Errorf("it was closed with %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("64 KiB of an unfinished message are held, and the connection is open")
	}
}
