package fleet

import (
	"context"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

// settingsOfRelease7 are all that it reads. Never add to them.
var settingsOfRelease7 = strings.Fields(`format name groups first_groups voters witness_voters formed_witnesses witness_hosts second_homes heirs zones
	pod_zones sites homes roll_call superseded_storage client_tls client_password max_store_mib round_interval_ms suspect_after_ms id_window_seconds
	event_buffer_mib heal_after_seconds second_site volume_gib unmarked_writes witnesses`)

func TestEachSettingThatTheLastReleaseRefusesStatesItsLevel(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Config]()) {
		name := field.Tag.Get("toml")
		if name != "" && name != "-" && !slices.Contains(settingsOfRelease7, name) && levelOfSetting[name] <= session.FloorLevel {
			t.Errorf("%s would keep a fleet from being rolled back: add it to levelOfSetting", name)
		}
	}
}

func TestOnlyAFinishedUpgradeWritesTheFleetsLevel(t *testing.T) {
	made := must(Init(t.TempDir(), Options{Groups: 1}))
	if level := must(Load(made.Dir)).Level(); level != session.NewestLevel {
		t.Errorf("a new fleet has level %d", level)
	}
	older := must(Init(t.TempDir(), Options{Groups: 1, Unenrolled: true}))
	path := older.path(configFile)
	text := must(os.ReadFile(path))
	if strings.Contains(string(text), "feature_level") || older.Level() != session.FloorLevel {
		t.Errorf("a fleet of an earlier release has level %d:\n%s", older.Level(), text)
	}
	for line, says := range map[string]string{"feature_level = 7": "could not be rolled back", "feature_level = 99": "this muster has only"} {
		if _, err := parseConfig(older.Dir, append([]byte(line+"\n"), text...)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s gives %v", line, err)
		}
	}
	if err := older.checkEdit(older.AtNewestLevel()); err == nil {
		t.Error("an edit can raise the level")
	}
	if err := older.Publish(context.Background(), "upgrade", older.AtNewestLevel()); err != nil || must(Load(older.Dir)).Level() != session.NewestLevel {
		t.Errorf("the level is not published: %v", err)
	}
}
