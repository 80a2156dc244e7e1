package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/store/witness"
)

// Each group signs its route with a key of its own, and every voter has the list
// of their public halves. Certificates would need no list, but would have to
// travel with the routes: see journal/signed-routes.md.

// routeKeysFile is beside fleet.toml, since it too grows with the fleet and is no secret.
const routeKeysFile = "routes.pub"

// RenewRouteKeys gives some groups new keys, or with none every group.
func (c *Config) RenewRouteKeys(ctx context.Context, groups ...int) error {
	return c.amend(ctx, "rotate routes", func(d *draft) error {
		published, err := d.config()
		if err != nil {
			return err
		}
		var kept []ed25519.PublicKey
		if len(groups) > 0 {
			kept, err = published.parseRouteKeys(d.files[routeKeysFile])
		}
		for _, group := range groups {
			if err := cmp.Or(err, published.Has(group, 0)); err != nil {
				return err
			}
			kept[group] = d.newRouteKey(group)
		}
		d.extendRouteKeys(kept, len(published.Voters))
		return nil
	})
}

func (d *draft) newRouteKey(group int) ed25519.PublicKey {
	key := newKey()
	d.files[routeKeyPath(group)] = fmt.Appendf(nil, "%x\n", key.Seed())
	return bundle.Public(key)
}

// extendRouteKeys makes a key for each of so many groups, after those whose public keys are given.
func (d *draft) extendRouteKeys(all []ed25519.PublicKey, groups int) {
	for group := len(all); group < groups; group++ {
		all = append(all, d.newRouteKey(group))
	}
	var list []byte
	for _, key := range all {
		list = fmt.Appendf(list, "%x\n", []byte(key))
	}
	d.files[routeKeysFile] = list
}

// routeKeys returns one group's key, and every group's public one.
func (c *Config) routeKeys(group int) (ed25519.PrivateKey, []ed25519.PublicKey, error) {
	if _, err := os.Stat(c.path(routeKeysFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%s is missing: %s. If an earlier build made the fleet, "+
			"run `muster rotate routes` in the operator's folder, once", c.path(routeKeysFile), restoreAdvice)
	}
	if witness.Is(group) { // it has no route
		all, err := c.publicRouteKeys()
		return nil, all, err
	}
	seed, err := readParsed(c.path(routeKeyPath(group)), parseKey)
	if err != nil {
		return nil, nil, err
	}
	own := ed25519.NewKeyFromSeed(seed)
	all, err := c.publicRouteKeys()
	if err == nil && !all[group].Equal(own.Public()) {
		err = fmt.Errorf("%s does not list the key in %s: %s", c.path(routeKeysFile), routeKeyPath(group), restoreAdvice)
	}
	return own, all, err
}

// publicRouteKeys returns a key for each row of fleet.toml. The file has more if
// it has arrived first, or if a resize was interrupted between the two.
func (c *Config) publicRouteKeys() ([]ed25519.PublicKey, error) {
	return readParsed(c.path(routeKeysFile), c.parseRouteKeys)
}

func (c *Config) parseRouteKeys(text []byte) (all []ed25519.PublicKey, err error) {
	keys, err := parseKeys(text)
	if err != nil || len(keys) < len(c.Voters) {
		return nil, cmp.Or(err, fmt.Errorf("it must list %d keys", len(c.Voters)))
	}
	for _, key := range keys[:len(c.Voters)] {
		all = append(all, key)
	}
	return all, nil
}

// keySize is the length of the key for hints, and of each half of a key for routes.
const keySize = 32

func parseKey(text []byte) ([]byte, error) {
	key, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(key) != keySize {
		return nil, fmt.Errorf("a key must be %d hexadecimal digits", 2*keySize)
	}
	return key, nil
}

func parseKeys(text []byte) (keys [][]byte, err error) {
	for line := range bytes.FieldsSeq(text) {
		key, err := parseKey(line)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
