package fleet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"
)

// ambiguitiesOf describes what in a valid fleet.toml would be read otherwise than its author may have meant. The decoder
// ignores the case of a setting's name, and cannot tell a zero from a setting that is left out.
func ambiguitiesOf(text []byte) (found []string) {
	var settings map[string]any
	if toml.Unmarshal(text, &settings) != nil {
		return nil
	}
	spelled := map[string]string{}
	for _, written := range slices.Sorted(maps.Keys(settings)) {
		name, value := strings.ToLower(written), settings[written]
		if other, twice := spelled[name]; twice {
			found = append(found, fmt.Sprintf("%s and %s are the same setting: keep one", other, written))
		}
		spelled[name] = written
		if (value == int64(0) || value == "") && name != "witnesses" { // where zero does mean none
			found = append(found, fmt.Sprintf("%s = %#v would mean the default: give it a value, or remove the line", written, value))
		}
		if zones, ok := value.(map[string]any); ok && name == "zones" {
			found = append(found, doubtfulZones(slices.Sorted(maps.Keys(zones)))...)
		}
	}
	return found
}

// doubtfulZones describes the names that look like one zone's, and would count as two.
func doubtfulZones(names []string) (found []string) {
	spelled := map[string]string{}
	for _, written := range names {
		name := strings.Map(func(r rune) rune {
			if unicode.IsSpace(r) || !unicode.IsGraphic(r) {
				return -1
			}
			return unicode.ToLower(r)
		}, written)
		if other, twice := spelled[name]; twice {
			found = append(found, fmt.Sprintf("%q and %q would count as two zones: spell each zone in one way", other, written))
		}
		spelled[name] = written
	}
	return found
}

// Ambiguity returns an error if fleet.toml has a setting or a zone twice, or a zero that would mean the default.
func (c *Config) Ambiguity() error {
	if c.ambiguities == nil {
		return nil
	}
	return errors.New(c.path(configFile) + ": " + strings.Join(c.ambiguities, "; "))
}

// newAmbiguity is Ambiguity, unless the fleet may be running on such a file, which earlier releases accepted. Without
// a bundle there is no telling, so there it is `muster manifests` that refuses the file, and voters only warn.
func (c *Config) newAmbiguity() error {
	if c.ambiguities == nil {
		return nil
	}
	if published := c.Published(); published == nil || slices.Equal(published.ambiguities, c.ambiguities) {
		return nil
	}
	return c.Ambiguity()
}
