package fleet

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// Each group signs its route with a key of its own, and every voter has the list
// of their public halves. Certificates would need no list, but would have to
// travel with the routes: see journal/routing.md.

// routeKeysFile is beside fleet.toml, since it too grows with the fleet and is no secret.
const routeKeysFile = "routes.pub"

func routeKeyFile(group int) string { return fmt.Sprintf("g%d.key", group) }

// RenewRouteKeys gives every group a new key.
func (c *Config) RenewRouteKeys() error {
	var keys []file
	var list []byte
	for group := range c.Groups {
		publicKey, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		keys = append(keys, file{routeKeyFile(group), fmt.Appendf(nil, "%x\n", key.Seed()), secret})
		list = fmt.Appendf(list, "%x\n", []byte(publicKey))
	}
	return errors.Join(writeFiles(c.path(credentialsDir), keys...), writeFiles(c.Dir, file{routeKeysFile, list, public}))
}

// routeKeys returns one group's key, and every group's public one.
func (c *Config) routeKeys(group int) (ed25519.PrivateKey, []ed25519.PublicKey, error) {
	if _, err := os.Stat(c.path(routeKeysFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%s is missing: copy it and %s/ from the operator's folder. If an earlier build made that, "+
			"first run `muster rotate routes --dir %s` there, once", c.path(routeKeysFile), credentialsDir, c.Dir)
	}
	seed, err := readParsed(c.path(credentialsDir, routeKeyFile(group)), parseKey)
	if err != nil {
		return nil, nil, err
	}
	own := ed25519.NewKeyFromSeed(seed)
	all, err := readParsed(c.path(routeKeysFile), func(text []byte) (all []ed25519.PublicKey, err error) {
		for line := range strings.FieldsSeq(string(text)) {
			key, err := parseKey([]byte(line))
			if err != nil {
				return nil, err
			}
			all = append(all, key)
		}
		if len(all) != c.Groups || !all[group].Equal(own.Public()) {
			return nil, fmt.Errorf("it must list %d keys, with that of %s", c.Groups, routeKeyFile(group))
		}
		return all, nil
	})
	return own, all, err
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
