//go:build full

package programs

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	core "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheSidecarExampleRuns(t *testing.T) {
	t.Parallel()
	var pod core.Pod
	manifest := require.File(t, "../../deploy/sidecar.yaml")
	must(t, yaml.UnmarshalStrict(manifest, &pod))

	s := newSite(t)
	f := rigtest.New(t, rig.Options{Settings: secure})
	f.Boot()
	must(t, s.run("sh", "-c",
		`"$0" user --dir "$1" add rtpengine --role write --prefix rtp: >user-password && cp "$2" .`,
		f.Binary, f.Config.Dir, f.Config.TrustPath()))
	here := strings.NewReplacer("/muster/", "", "db1:7000,db2:7000,db3:7000", f.Config.Addr(0, 0),
		"127.0.0.1:6379", s.storeAddr(), ":9379", s.metricsAddr())
	sidecar, words := pod.Spec.InitContainers[0], []string{f.Binary}
	for _, arg := range sidecar.Args {
		words = append(words, here.Replace(arg))
	}
	s.spawn(words...)
	s.await("the probe", func() error { _, err := s.get(sidecar.StartupProbe.HTTPGet.Path); return err })
	must(t, s.connect(redis.Options{DB: 1}).Set(t.Context(), "call", "state", 0).Err())
}
