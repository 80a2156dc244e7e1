//go:build shipped

package shipped

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Each voter is a container with a name, a volume and an IP address that it has
// never had before, as a pod would be.
func TestAFleetInContainers(t *testing.T) {
	d := startDocker(t)
	d.importStandIns()
	d.run(`docker build --quiet --network host -f $REPOSITORY/deploy/Dockerfile --build-arg VERSION=v0.0.1-test -t muster $REPOSITORY`)
	d.want(d.run(`docker run --rm --network none muster version`), "muster v0.0.1-test ")

	t.Log("the whole fleet in one container, stopped and started on one volume")
	for _, visit := range []string{"1", "2"} {
		d.run(`docker run -d --name whole --network host -v whole:/fleet muster up --groups 2`)
		d.await(`docker logs whole | grep Ready`)
		d.run(`redis-cli -c -p 7000 SET visit-%s yes | grep -x OK; redis-cli -c -p 7000 GET visit-1 | grep -x yes`, visit)
		d.want(d.run(`docker stop whole; docker logs whole; docker inspect -f 'exit {{.State.ExitCode}}' whole; docker rm whole`), "All stopped", "exit 0")
	}

	t.Log("a container for each voter")
	d.run(`docker network create --internal --subnet 198.18.0.0/24 fleet`)
	d.muster("init --groups 1 --hosts v0,v1,v2,v3,v4 --witness-hosts w0,w1,w2,w3,w4,w5") // with no zones, slot N is on vN
	for slot := range 5 {
		d.startVoter(slot)
	}
	for slot := range 6 {
		d.run(`docker run -d --name w%d --network fleet -v fleet:/fleet:ro -v witness%[1]d:/data muster serve --witness 0 --slot %[1]d --data /data`, slot)
	}
	d.muster("form")
	keys := &ledger{shell: d.shell, cli: `docker run --rm -i --network fleet -v /usr:/usr:ro -v fleet:/fleet:ro tools sh -c '` +
		`REDISCLI_AUTH=$(head -1 /fleet/credentials/passwords) redis-cli -c --tls --cacert /fleet/credentials/ca.pem -h v4 -p 7000'`}
	settled := func() {
		t.Helper()
		d.want(d.muster("status --wait %v", patience), "5 of 5 voters", "Build: v0.0.1-test")
		keys.verify()
	}
	settled()

	t.Log("each voter is killed in turn, under a load that checks every answer, and comes back at a new IP address")
	d.run(`docker run -d --name load %s muster bench --plain --rate 500 --sessions 500 --duration 40s --deadline 1m --quiet`, operatorFlags)
	for slot := range 5 {
		d.run(`docker rm -f v%d`, slot)
		d.startVoter(slot)
		d.muster("status --wait %v", patience)
	}
	t.Log(d.run(`docker inspect -f "still running: {{.State.Running}}" load; code=$(docker wait load); docker logs load; exit $code`))
	settled()

	t.Log("a copy of a volume starts beside its original, under the same name, and is refused")
	d.run(`docker pause v1; docker run --rm --network none -v /usr:/usr:ro -v data1:/from:ro -v copy:/to tools cp -a /from/. /to; docker unpause v1`)
	ip := d.startContainer("copy", 1, "copy")
	d.await(`docker logs copy 2>&1 | grep refused`)
	d.want(d.run(`busybox wget -O - http://%s:7002/readyz 2>&1 || true`, ip), "503")
	keys.verify()
	d.run(`docker rm -f copy`)
	settled()

	t.Log("all five are stopped, and come back at new addresses with no operator")
	d.run(`docker stop v0 v1 v2 v3 v4; docker rm v0 v1 v2 v3 v4`)
	for slot := range 5 {
		d.startVoter(slot)
	}
	settled()

	t.Log("three are killed at once. Their old addresses fall silent, so the group waits for an operator")
	d.run(`docker pause v0 v1 v2; for v in v0 v1 v2; do docker network disconnect fleet $v; done; docker rm -f v0 v1 v2`)
	for slot := range 3 {
		d.startVoter(slot)
	}
	d.await(`docker run --rm %s muster status | grep 'Group 0 is latched'`, operatorFlags)
	_, confirm, found := strings.Cut(d.muster("recover --group 0"), "--confirm ")
	if !found {
		t.Fatal("recover offered no plan")
	}
	d.muster("recover --group 0 --confirm %s", strings.Fields(confirm)[0])
	settled()
}

// docker is a Docker daemon of the test's own.
type docker struct {
	*shell
	addresses int // how many have been given to voters
}

const operatorFlags = "--network fleet -v fleet:/fleet"

func startDocker(t *testing.T) *docker {
	d := &docker{shell: newShell(t, "docker")}
	d.env = append(d.env, "DOCKER_HOST=unix:///run/docker.sock", "DOCKER_CONFIG="+d.dir, "DOCKER_BUILDKIT=0", "PATH=/usr/bin:/usr/sbin:"+d.run("echo $PATH"))
	// The layers are in memory, because the end of each container syncs the whole file system under its overlay. Volumes are on disk.
	d.start(`echo {} >daemon.json
		mount --mkdir -t tmpfs tmpfs root/overlay2
		exec dockerd --config-file daemon.json --data-root $PWD/root --cgroup-parent %s --bridge none --iptables=false`, cgroupName())
	d.await(`docker info`)
	d.onFailure(`for name in $(docker ps -a --format {{.Names}}); do echo "== $name"; docker logs --tail 8 $name; done`)
	return d
}

// importStandIns makes the images that would come from a registry. That of
// golang has this machine's toolchain and a warm build cache, and gets modules from
// this machine's cache.
// tools is empty, and runs this machine's programs if given its /usr.
func (d *docker) importStandIns() {
	modules := httptest.NewServer(http.FileServer(http.Dir(d.run(`go env GOMODCACHE`) + "/cache/download")))
	d.Cleanup(modules.Close)
	d.run(`mkdir -p golang/{bin,tmp,go,cache} tools
		cp $(command -v busybox) golang/bin && ln -s busybox golang/bin/sh && ln -s busybox golang/bin/mkdir
		mount --bind -o ro $(go env GOROOT) golang/go && mount --bind -o ro %q golang/cache
		tar -c -C golang --exclude ./go/test --exclude testdata --exclude '*_test.go' . |
			docker import -c 'ENV PATH=/go/bin:/bin GOPATH=/tmp/go GOCACHE=/cache GOSUMDB=off GOPROXY=%s' - \
				$(sed -n 's/^FROM \(golang:[^ ]*\).*/\1/p' $REPOSITORY/deploy/Dockerfile)
		ln -s usr/bin usr/lib usr/lib64 tools && tar -c -C tools . | docker import -c 'ENV PATH=/usr/bin' - tools`, buildCache(), modules.URL)
}

// muster runs an operator's command in a container.
func (d *docker) muster(format string, args ...any) string {
	d.Helper()
	return d.run(`docker run --rm %s muster %s`, operatorFlags, fmt.Sprintf(format, args...))
}

func (d *docker) startVoter(slot int) {
	d.Helper()
	d.startContainer(fmt.Sprint("v", slot), slot, fmt.Sprint("data", slot))
}

// startContainer runs a slot's process as restricted as the manifests do, and
// returns its IP address. Docker gives the operator's containers the lowest
// addresses, so these begin well above them.
func (d *docker) startContainer(name string, slot int, volume string) string {
	d.Helper()
	d.addresses++
	ip := fmt.Sprint("198.18.0.", 100+d.addresses)
	d.run(`docker run -d --name %s --network fleet --network-alias v%d --ip %s --read-only --cap-drop ALL --security-opt no-new-privileges \
		-v fleet:/fleet:ro -v %s:/data muster serve --group 0 --slot %[2]d --data /data`, name, slot, ip, volume)
	return ip
}
