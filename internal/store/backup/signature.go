package backup

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// The signature is a field of the manifest, which earlier releases ignore. It covers the manifest's very bytes,
// with zeros in its own place, and so through the checksums every byte of the backup.

var blankSignature = make([]byte, ed25519.SignatureSize)

// longestIndented is the longest manifest that is laid out for people, which can make it three times as long.
const longestIndented = 1 << 20

// SignWith has Finish sign the backup.
func (w *Writer) SignWith(key ed25519.PrivateKey) { w.key = key }

// encode returns the manifest's file, which is signed unless the key is nil.
func (m *Manifest) encode(key ed25519.PrivateKey) ([]byte, error) {
	if key != nil {
		m.Signer, m.Signature = key.Public().(ed25519.PublicKey), blankSignature
	}
	text, err := json.Marshal(m)
	if len(text) <= longestIndented {
		text, err = json.MarshalIndent(m, "", "  ")
	}
	text = append(text, '\n')
	if len(text) > longestManifest {
		return nil, fmt.Errorf("the manifest would have %d bytes, and may have %d: save fewer groups at a time", len(text), longestManifest)
	}
	if err != nil || key == nil {
		return text, err
	}
	m.Signature = ed25519.Sign(key, signedText(text))
	return replaceSignature(text, blankSignature, m.Signature), nil
}

// checkSignature returns an error if the manifest names a signer who has not signed this file.
func (m *Manifest) checkSignature(text []byte) error {
	if m.Signer == nil && m.Signature == nil {
		return nil
	}
	blanked := replaceSignature(text, m.Signature, blankSignature)
	if len(m.Signer) != ed25519.PublicKeySize || !ed25519.Verify(m.Signer, signedText(blanked), m.Signature) {
		return errors.New("it has been changed since it was signed")
	}
	return nil
}

// SignedByOneOf reports whether one of these keys has signed the backup.
func (b *Backup) SignedByOneOf(keys []ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(b.Signer) })
}

func signedText(manifest []byte) []byte { return append([]byte("muster backup: "), manifest...) }

func replaceSignature(manifest, from, to []byte) []byte {
	return bytes.Replace(manifest, base64.StdEncoding.AppendEncode(nil, from), base64.StdEncoding.AppendEncode(nil, to), 1)
}
