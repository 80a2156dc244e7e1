package fleet

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"example.com/muster/internal/store/session"
)

// A fleet's feature level is written down, since every log that shows it can be lost. Only `muster init` and
// `muster upgrade --finish` write it. A file without it is of a fleet that an earlier release may have to read again.

// levelOfSetting has each setting that a release of [session.FloorLevel] refuses, and the level from which a file may have it.
var levelOfSetting = map[string]int{"feature_level": session.EighthLevel, "encrypt_backups": session.EighthLevel}

// Level returns the feature level at which the fleet's groups are founded, at least.
func (c *Config) Level() int { return max(c.FeatureLevel, session.FloorLevel) }

// AtNewestLevel returns the configuration of the fleet once its upgrade is finished.
func (c *Config) AtNewestLevel() *Config {
	next := *c
	next.FeatureLevel = session.NewestLevel
	return &next
}

// checkLevel returns an error unless every build that the fleet may run can read the text of its file.
func (c *Config) checkLevel(text []byte) error {
	if c.FeatureLevel > session.NewestLevel {
		return fmt.Errorf("feature_level is %d, and this muster has only %d: use the release that the fleet runs", c.FeatureLevel, session.NewestLevel)
	}
	var given map[string]any
	err := toml.Unmarshal(text, &given)
	for name, level := range levelOfSetting {
		if _, has := given[name]; has && c.Level() < level {
			return fmt.Errorf("the last release cannot read %s, so the fleet could not be rolled back: remove it until `muster upgrade --finish` has run", name)
		}
	}
	return err
}

func (c *Config) renderLevel() string {
	if c.FeatureLevel == 0 {
		return ""
	}
	return fmt.Sprintf("\n# No release below this level can run the fleet. It rises when an upgrade is finished: do not edit it.\nfeature_level = %d\n", c.FeatureLevel)
}
