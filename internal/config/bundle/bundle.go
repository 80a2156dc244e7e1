// Package bundle is the signed form in which a fleet's files travel. It does no I/O and reads no clock.
//
// A bundle has three parts:
//
//	trust     signed by the authority   who may sign and read, and the hash of each packet
//	body      signed by an operator     the other files, the hash of the trust, and the bundle's ancestors
//	packets   encrypted to one host     the credentials of that host's voters
//
// [Parse] checks that a bundle agrees with itself, which a forger's can too. Only [Bundle.Compare]
// with a bundle that is already trusted says whether to believe it. No bundle grants a vote.
package bundle

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/bounded"
)

const (
	format = 1
	// MaxSize bounds an encoded bundle. One for 2,000 voters takes about 3 MiB.
	MaxSize = 128 << 20
)

// Files are texts by name.
type Files map[string][]byte

// A Bundle is one version of a fleet's files. Only its packets ever change, and it may lack some of them.
type Bundle struct {
	Trust Trust
	// History has every ancestor, the oldest first, and then this bundle itself.
	History []Change

	head    head
	body    body
	packets map[string][]byte // by hash
}

// Trust is what only the authority can change, so that a thief of an operator's key cannot.
type Trust struct {
	Fleet string `json:"fleet"`
	// Serial rises with each change, and Revocations with each that takes an operator's key away.
	Serial      int `json:"serial"`
	Revocations int `json:"revocations"`
	// Authorities has all that the fleet has had, so that a host which knows only the first can check the last.
	Authorities []Authority                  `json:"authorities"`
	Operators   []ed25519.PublicKey          `json:"operators"`
	Hosts       map[string]ed25519.PublicKey `json:"hosts"`
	Files       Files                        `json:"files"`
	// Packets has the hash of each host's packet.
	Packets map[string]string `json:"packets"`
	// Endorsement lets a host that has no bundle yet check the authority against its certificates.
	Endorsement []byte `json:"endorsement"`
}

// An Authority is a key that signs the trust, with its predecessor's signature.
type Authority struct {
	Key       ed25519.PublicKey `json:"key"`
	Signature []byte            `json:"signature,omitempty"`
}

// A Change is one bundle, as its descendants remember it.
type Change struct {
	// ID is the hash of the bundle's body.
	ID string `json:"id,omitempty"`
	// Note is for people, and Items name what was changed, for ending a split.
	Note  string   `json:"note"`
	Items []string `json:"items,omitempty"`
}

type body struct {
	Trust     string   `json:"trust"`
	Ancestors []Change `json:"ancestors"`
	Change    Change   `json:"change"`
	Files     Files    `json:"files"`
	// Shared is encrypted to every key in the trust, and Private to all but the hosts'.
	// Shared is repeated, since age takes only so many readers at a time.
	Shared  [][]byte `json:"shared"`
	Private []byte   `json:"private"`
}

// The encoding is two lines of JSON, a head and the packets, so that a reader can stop after the first.
type head struct {
	Format         int               `json:"format"`
	Trust          json.RawMessage   `json:"trust"`
	TrustSignature []byte            `json:"trust_signature"`
	Body           json.RawMessage   `json:"body"`
	Operator       ed25519.PublicKey `json:"operator"`
	BodySignature  []byte            `json:"body_signature"`
}

// ID names a bundle.
func (b *Bundle) ID() string { return b.History[len(b.History)-1].ID }

// Version is for people. It is higher than that of any ancestor.
func (b *Bundle) Version() int { return len(b.History) }

// Note says what made this bundle.
func (b *Bundle) Note() string { return b.body.Change.Note }

// Authority returns the key that signed the trust.
func (b *Bundle) Authority() ed25519.PublicKey {
	return b.Trust.Authorities[len(b.Trust.Authorities)-1].Key
}

// Operator returns the key that signed the body.
func (b *Bundle) Operator() ed25519.PublicKey { return b.head.Operator }

// File returns one of the body's files that are not encrypted, or nil.
func (b *Bundle) File(name string) []byte { return b.body.Files[name] }

// Parse reads a bundle, and checks its signatures and hashes.
func Parse(r io.Reader) (*Bundle, error) {
	decoder := json.NewDecoder(bounded.NewReader(r, MaxSize))
	b, err := parseHead(decoder)
	if err != nil {
		return nil, err
	}
	var packets [][]byte
	if err := decoder.Decode(&packets); err != nil {
		return nil, fmt.Errorf("it is cut short or damaged: %w", err)
	}
	for _, packet := range packets {
		b.packets[hash(packet)] = packet
	}
	return b, nil
}

// ParseHead is Parse without the packets.
func ParseHead(r io.Reader) (*Bundle, error) { return parseHead(json.NewDecoder(r)) }

func parseHead(decoder *json.Decoder) (*Bundle, error) {
	var h head
	if err := decoder.Decode(&h); err != nil {
		return nil, fmt.Errorf("it is cut short or damaged: %w", err)
	}
	return h.check()
}

func (h head) check() (*Bundle, error) {
	if h.Format != format {
		return nil, fmt.Errorf("its format is %d, and this muster reads format %d", h.Format, format)
	}
	b := &Bundle{head: h, packets: map[string][]byte{}}
	if json.Unmarshal(h.Trust, &b.Trust) != nil || json.Unmarshal(h.Body, &b.body) != nil ||
		len(b.Trust.Authorities) == 0 {
		return nil, errors.New("it is damaged")
	}
	for i, a := range b.Trust.Authorities[1:] {
		if !verify(b.Trust.Authorities[i].Key, "successor", a.Key, a.Signature) {
			return nil, errors.New("it names an authority that the one before did not appoint")
		}
	}
	if !verify(b.Authority(), "trust", h.Trust, h.TrustSignature) || b.body.Trust != hash(h.Trust) {
		return nil, errors.New("its authority has not signed it")
	}
	if !HasKey(b.Trust.Operators, h.Operator) || !verify(h.Operator, "body", h.Body, h.BodySignature) {
		return nil, errors.New("no operator of its fleet has signed it")
	}
	own := b.body.Change
	own.ID = hash(h.Body)
	b.History = append(slices.Clip(b.body.Ancestors), own)
	return b, nil
}

// Encode returns the bundle with the packets that it has.
func (b *Bundle) Encode() []byte { return b.EncodeFor(slices.Sorted(maps.Keys(b.Trust.Packets))...) }

// EncodeFor returns the bundle with only these hosts' packets.
func (b *Bundle) EncodeFor(hosts ...string) []byte {
	packets := [][]byte{}
	for _, host := range hosts {
		if packet := b.packets[b.Trust.Packets[host]]; packet != nil {
			packets = append(packets, packet)
		}
	}
	return slices.Concat(binfmt.JSON(b.head), []byte("\n"), binfmt.JSON(packets), []byte("\n"))
}

// EncodeBeyond returns the bundle without the packets that another names too.
func (b *Bundle) EncodeBeyond(other *Bundle) []byte {
	return b.EncodeFor(slices.DeleteFunc(slices.Sorted(maps.Keys(b.Trust.Packets)), func(host string) bool {
		return b.Trust.Packets[host] == other.Trust.Packets[host]
	})...)
}

// Splice writes the bundle with the packets of an encoded one, which it does not parse.
func (b *Bundle) Splice(w io.Writer, encoded io.Reader) error {
	rest := bufio.NewReader(encoded)
	if _, err := rest.ReadBytes('\n'); err != nil {
		return err
	}
	_, err := io.Copy(w, io.MultiReader(bytes.NewReader(append(binfmt.JSON(b.head), '\n')), rest))
	return err
}

// Borrow adds the packets of another bundle. Most changes leave them as they were, and so travel without them.
func (b *Bundle) Borrow(other *Bundle) { maps.Copy(b.packets, other.packets) }

// Missing counts the packets that it lacks.
func (b *Bundle) Missing() (n int) {
	for _, sum := range b.Trust.Packets {
		if b.packets[sum] == nil {
			n++
		}
	}
	return n
}

// HasKey reports whether a list has a key.
func HasKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(k ed25519.PublicKey) bool { return bytes.Equal(k, key) })
}

// Public returns the public half of a key.
func Public(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func hash(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

// The purpose keeps a signature from serving for anything else that the same key signs.
func sign(key ed25519.PrivateKey, purpose string, text []byte) []byte {
	return ed25519.Sign(key, []byte("muster bundle: "+purpose+" "+hash(text)))
}

func verify(key ed25519.PublicKey, purpose string, text, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize &&
		ed25519.Verify(key, []byte("muster bundle: "+purpose+" "+hash(text)), signature)
}
