package bundle

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"example.com/muster/internal/store/binfmt"
)

// readersAtOnce is below the 1,024 that age allows.
const readersAtOnce = 1000

// Contents are a bundle's files in the clear, as far as some keys can read them.
type Contents struct {
	// These are the authority's to change. A packet is for the authority and for the host of its name, if any.
	Fleet     string
	Operators []ed25519.PublicKey
	Hosts     map[string]ed25519.PublicKey
	Trusted   Files
	Packets   map[string]Files

	// These are an operator's. Hosts can read Public and Shared.
	Public, Shared, Private Files
}

// A Signer holds the keys that make a bundle.
type Signer struct {
	Operator ed25519.PrivateKey
	// Authority may be nil, and then the trust and the packets stay as they are.
	Authority ed25519.PrivateKey
	// Successor, if set, takes over from Authority. Endorsement is of whichever then signs.
	Successor   ed25519.PrivateKey
	Endorsement []byte
}

// Sign makes a bundle that descends from the parents, of which the first bundle has none.
func (s Signer) Sign(c *Contents, change Change, parents ...*Bundle) (*Bundle, error) {
	h, packets := head{Format: format, Operator: Public(s.Operator)}, map[string][]byte{}
	var latest *Bundle // has the trust to go on from
	var ancestors []Change
	for _, parent := range parents {
		if latest == nil || parent.Trust.Serial > latest.Trust.Serial {
			latest = parent
		}
		ancestors = append(ancestors, beyond(parent.History, ancestors)...)
		maps.Copy(packets, parent.packets)
	}
	if latest != nil {
		h.Trust, h.TrustSignature = latest.head.Trust, latest.head.TrustSignature
	}
	if s.Authority != nil {
		if err := s.signTrust(&h, c, latest, packets, len(parents) > 1); err != nil {
			return nil, err
		}
	}
	b := &Bundle{}
	if err := json.Unmarshal(h.Trust, &b.Trust); err != nil {
		return nil, errors.New("a fleet's first bundle needs the authority's key")
	}
	private, err := seal(c.Private, append(slices.Clip(b.Trust.Operators), b.Authority())...)
	if err != nil {
		return nil, err
	}
	var shared [][]byte
	for readers := range slices.Chunk(b.Readers(), readersAtOnce) {
		sealed, err := seal(c.Shared, readers...)
		if err != nil {
			return nil, err
		}
		shared = append(shared, sealed)
	}
	h.Body = binfmt.JSON(body{hash(h.Trust), ancestors, change, c.Public, shared, private})
	h.BodySignature = sign(s.Operator, "body", h.Body)
	b, err = h.check()
	if err != nil {
		return nil, err
	}
	b.packets = packets
	return b, nil
}

// signTrust puts a new trust in h, if the contents call for one or if it must end a split. It adds to packets.
func (s Signer) signTrust(h *head, c *Contents, parent *Bundle, packets map[string][]byte, split bool) error {
	old, before := Trust{Authorities: []Authority{{Key: Public(s.Authority)}}}, new(Contents)
	if parent != nil {
		var err error
		old = parent.Trust
		before, err = parent.Open(s.Authority)
		if err != nil {
			return err
		}
	}
	t, key := old, s.Authority
	t.Fleet, t.Operators, t.Hosts, t.Files, t.Packets = c.Fleet, c.Operators, c.Hosts, c.Trusted, map[string]string{}
	if s.Successor != nil {
		key = s.Successor
		appointed := Authority{Public(key), sign(s.Authority, "successor", Public(key))}
		t.Authorities = append(slices.Clip(t.Authorities), appointed)
	}
	if slices.ContainsFunc(old.Operators, func(k ed25519.PublicKey) bool { return !HasKey(t.Operators, k) }) {
		t.Revocations++
	}
	for host, files := range c.Packets {
		sameReaders := s.Successor == nil && bytes.Equal(old.Hosts[host], t.Hosts[host])
		if sameReaders && reflect.DeepEqual(files, before.Packets[host]) {
			t.Packets[host] = old.Packets[host]
			continue
		}
		packet, err := seal(files, Public(key), t.Hosts[host])
		if err != nil {
			return err
		}
		t.Packets[host], packets[hash(packet)] = hash(packet), packet
	}
	if split || !bytes.Equal(binfmt.JSON(t), h.Trust) {
		t.Serial, t.Endorsement = t.Serial+1, s.Endorsement
		h.Trust = binfmt.JSON(t)
		h.TrustSignature = sign(key, "trust", h.Trust)
	}
	return nil
}

var (
	// ErrNoPart is Open's error if none of the keys is in the bundle's trust.
	ErrNoPart = errors.New("the fleet does not list this folder's key")
	// ErrNoPacket is its error if the bundle lacks a packet that the keys could read.
	ErrNoPacket = errors.New("the bundle came without the voters' credentials")
)

func findKey(keys []ed25519.PrivateKey, wanted []ed25519.PublicKey) ed25519.PrivateKey {
	if i := slices.IndexFunc(keys, func(k ed25519.PrivateKey) bool { return HasKey(wanted, Public(k)) }); i >= 0 {
		return keys[i]
	}
	return nil
}

// OpenShared returns the files that every key in the trust can read. It needs no packet.
func (b *Bundle) OpenShared(keys ...ed25519.PrivateKey) (shared Files, err error) {
	key := findKey(keys, b.Readers())
	if key == nil {
		return nil, ErrNoPart
	}
	for _, sealed := range b.body.Shared {
		if shared == nil {
			shared, err = unseal(sealed, key)
		}
	}
	return shared, err
}

// Open returns all that some keys can read.
func (b *Bundle) Open(keys ...ed25519.PrivateKey) (*Contents, error) {
	t := &b.Trust
	c := &Contents{Fleet: t.Fleet, Operators: t.Operators, Hosts: t.Hosts, Trusted: t.Files, Public: b.body.Files}
	c.Packets = map[string]Files{}
	find := func(wanted ...ed25519.PublicKey) ed25519.PrivateKey { return findKey(keys, wanted) }
	var sharedErr, privateErr error
	c.Shared, sharedErr = b.OpenShared(keys...)
	if sharedErr == ErrNoPart {
		return nil, ErrNoPart
	}
	if key := find(append(slices.Clip(t.Operators), b.Authority())...); key != nil {
		c.Private, privateErr = unseal(b.body.Private, key)
	}
	for host, sum := range t.Packets {
		key := find(b.Authority(), t.Hosts[host])
		if key == nil {
			continue
		} else if b.packets[sum] == nil {
			return nil, ErrNoPacket
		}
		files, err := unseal(b.packets[sum], key)
		if err != nil {
			return nil, err
		}
		c.Packets[host] = files
	}
	return c, cmp.Or(sharedErr, privateErr)
}

// seal encrypts files to those of the readers that are not nil.
func seal(files Files, readers ...ed25519.PublicKey) ([]byte, error) {
	var recipients []age.Recipient
	for _, reader := range slices.DeleteFunc(readers, func(k ed25519.PublicKey) bool { return k == nil }) {
		key, err := ssh.NewPublicKey(reader)
		if err != nil {
			return nil, err
		}
		//lint:ignore SA1019 A post-quantum key would add over a KiB for each host to every change.
		recipient, err := agessh.NewEd25519Recipient(key)
		if err != nil {
			return nil, err
		}
		recipients = append(recipients, recipient)
	}
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipients...)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(binfmt.JSON(files))
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

func unseal(sealed []byte, key ed25519.PrivateKey) (files Files, err error) {
	identity, err := agessh.NewEd25519Identity(key)
	if err != nil {
		return nil, err
	}
	var text []byte
	r, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if err == nil {
		text, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, fmt.Errorf("a part of the bundle cannot be decrypted: %w", err)
	}
	return files, json.Unmarshal(text, &files)
}
