package kube

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/textfile"
)

// appliedRoom is how much data an object may have for a plain `kubectl apply`,
// which copies all of it into an annotation. Those may take 256 KiB.
const appliedRoom = 255 << 10

// A configMap holds some of the fleet's files, each as a JSON string. Pods see all such maps as one folder.
type configMap struct {
	Name  string
	Files map[string]string
}

// readConfigMaps gives routes.pub a map of its own only if it must, because pods from before
// an upgrade mount only "muster". That map then comes first, so that no pod ever lacks the file.
func readConfigMaps(f *fleet.Config) ([]configMap, error) {
	var failure error
	read := func(name string) string {
		text, err := textfile.Read(filepath.Join(f.Dir, name))
		failure = errors.Join(failure, err)
		quoted, _ := json.Marshal(string(text))
		return string(quoted)
	}
	settings, routes := read("fleet.toml"), read("routes.pub")
	if len(settings)+len(routes) <= appliedRoom {
		return []configMap{{"muster", map[string]string{"fleet.toml": settings, "routes.pub": routes}}}, failure
	}
	return []configMap{
		{"muster-routes", map[string]string{"routes.pub": routes}}, {"muster", map[string]string{"fleet.toml": settings}},
	}, failure
}

// digestOf changes whenever one of the files does.
func digestOf(all []configMap) string {
	text, _ := json.Marshal(all) // strings cannot fail, and a map's keys are sorted
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// NeedsServerSideApply reports whether fleet.toml alone is too large for a plain `kubectl apply`.
func NeedsServerSideApply(f *fleet.Config) bool {
	all, _ := readConfigMaps(f) // Write reports a file that cannot be read
	return len(all[len(all)-1].Files["fleet.toml"]) > appliedRoom
}

// ApplyArgs returns the arguments with which kubectl applies the fleet's manifests from its input.
func ApplyArgs(f *fleet.Config) []string {
	if NeedsServerSideApply(f) {
		return []string{"apply", "--server-side", "--force-conflicts", "-f", "-"}
	}
	return []string{"apply", "-f", "-"}
}
