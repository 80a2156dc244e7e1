//go:build kubelab

package kubelab

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/require"
)

// What one cluster needs.
const (
	leastCores     = 3
	leastMemoryGiB = 6
)

var (
	// builds has the folders v1 and v2, each with a muster. The two differ only in their builds' names.
	builds = os.Getenv("MUSTER_BUILDS")
	room   = make(chan struct{}, max(1, min(runtime.NumCPU()/leastCores, memoryGiB()/leastMemoryGiB)))
	inside = builds != ""
)

func TestMain(m *testing.M) {
	if !inside {
		var err error
		builds, err = os.MkdirTemp("", "kubelab-builds-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(builds)
	}
	m.Run()
}

var build = sync.OnceValues(func() ([]byte, error) {
	const script = `for name in v1 v2; do CGO_ENABLED=0 go build -o "$0/$name/" \
		-ldflags "-s -w -X example.com/muster/internal/config/build.name=$name" example.com/muster/cmd/muster; done`
	return exec.Command("sh", "-ec", script, builds).CombinedOutput()
})

// onCluster starts a cluster, and runs the test again in its namespaces, where it calls body.
func onCluster(t *testing.T, body func(*site)) {
	if inside {
		body(&site{T: t, dir: os.Getenv("LAB")})
		return
	}
	if err := checkMachine(); err != nil {
		require.Skip(t, fmt.Errorf("this machine cannot run a cluster: %w", err))
	}
	for _, program := range []string{"kubelet", "kube-apiserver", "kubectl", "etcd", "coredns", "containerd", "jq", "/usr/lib/cni/bridge"} {
		if _, err := exec.LookPath(program); err != nil {
			require.Skip(t, err)
		}
	}
	t.Parallel()
	room <- struct{}{}
	defer func() { <-room }()
	if out, err := build(); err != nil {
		t.Fatalf("building muster: %v\n%s", err, out)
	}
	here, err := os.Getwd()
	require.NoError(t, err)
	cmd := exec.Command("./lab", "with", os.Args[0], "-test.v", "-test.timeout=20m", "-test.run=^"+t.Name()+"$/("+os.Getenv("MUSTER_SCENES")+")")
	cmd.Env = []string{
		"PATH=" + here + ":" + filepath.Join(builds, "v1") + ":" + os.Getenv("PATH") + ":/usr/sbin:/sbin",
		"TMPDIR=" + os.TempDir(), "MUSTER_BUILDS=" + builds, "MUSTER_OPEN_BUGS=" + os.Getenv("MUSTER_OPEN_BUGS"),
	}
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // on which it cleans up
	require.NoError(t, cmd.Run())
}

func memoryGiB() int {
	var memory syscall.Sysinfo_t
	_ = syscall.Sysinfo(&memory) // it fails only on a bad pointer
	return int(memory.Totalram * uint64(memory.Unit) >> 30)
}

func checkMachine() error {
	const writable = 2
	switch {
	case os.Getuid() != 0:
		return errors.New("it needs root")
	case syscall.Access("/sys/fs/cgroup/freezer", writable) != nil || syscall.Access("/sys/fs/cgroup/memory", writable) != nil:
		return errors.New("it needs version 1 of control groups, mounted for writing")
	case runtime.NumCPU() < leastCores || memoryGiB() < leastMemoryGiB:
		return fmt.Errorf("it needs %d cores and %d GiB of memory", leastCores, leastMemoryGiB)
	case exec.Command("unshare", "--net", "--mount", "--pid", "--cgroup", "--fork", "--mount-proc", "true").Run() != nil:
		return errors.New("it must be allowed to make namespaces")
	}
	return nil
}
