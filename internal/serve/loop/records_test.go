package loop

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A sealer makes a TLS 1.3 client's records by hand, since crypto/tls cannot be asked for a key update.
type sealer struct {
	secret   []byte
	sequence uint32
	records  []byte
	ends     []int // of each record, in all that it has made
	made     int
}

func (s *sealer) expand(label string, n int) []byte {
	key, _ := hkdf.Expand(sha256.New, s.secret, fmt.Sprintf("\x00%c%ctls13 %s\x00", n, 6+len(label), label), n)
	return key
}

func (s *sealer) seal(kind byte, content []byte) {
	block, _ := aes.NewCipher(s.expand("key", 16))
	aead, _ := cipher.NewGCM(block)
	nonce := s.expand("iv", 12)
	binary.BigEndian.PutUint32(nonce[8:], binary.BigEndian.Uint32(nonce[8:])^s.sequence)
	s.sequence++
	header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+1+aead.Overhead()))
	s.records = aead.Seal(append(s.records, header...), nonce, append(bytes.Clone(content), kind), header)
	s.made += len(header) + len(content) + 1 + aead.Overhead()
	s.ends = append(s.ends, s.made)
}

// updateKey cuts its message into two records, and asks the server to update its own key too.
func (s *sealer) updateKey(cut int) {
	const handshake = 22
	message := []byte{24, 0, 0, 1, 1}
	s.seal(handshake, message[:cut])
	s.seal(handshake, message[cut:])
	s.secret, s.sequence = s.expand("traffic upd", sha256.Size), 0
}

func TestRecordsAndKeyUpdatesThatComeInPiecesAreFollowed(t *testing.T) {
	var keys bytes.Buffer
	nc, socket := accepted(t)
	config := selfSigned(t, 0)
	config.KeyLogWriter = &keys
	client, server := tls.Client(nc, config), tls.Server(socket, selfSigned(t, 0))
	go server.Handshake()
	must(t, errors.Join(client.Handshake(), server.Handshake()))
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("without AES in hardware, TLS chooses another cipher")
	}
	l := start(t)
	e := adoptEcho(l, server, Deferrable)
	m := &metered{echo: *e}
	on(l, func() { l.MaxSpare, e.conn.handler = 1, m }) // so the buffers are freed whenever they can be

	_, line, _ := strings.Cut(keys.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	s, random := new(sealer), rand.New(rand.NewPCG(1, 1))
	s.secret, _ = hex.DecodeString(strings.Fields(line)[1])
	for range 300 {
		const data = 23
		text := lines(1 + random.IntN(16<<10))
		s.seal(data, text)
		s.updateKey(1 + random.IntN(4))
		for len(s.records) > 0 {
			n := 1 + random.IntN(len(s.records))
			on(l, func() {
				e.conn.decrypt(s.records[:n])
				s.records = s.records[n:]
				if m.unfinished == slices.Contains(s.ends, s.made-len(s.records)) {
					t.Errorf("with %d bytes to come, unfinished is %v", len(s.records), m.unfinished)
				}
			})
		}
		got := make([]byte, len(text))
		if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, text) {
			t.Fatalf("the input differs; error %v", err)
		}
	}
}
