//go:build shipped

package shipped

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Five hosts boot systemd, and are set up with the commands of docs/operate/deploy.md.
func TestTheUnitUnderSystemd(t *testing.T) {
	s := newShell(t, "systemd")
	s.env = append(s.env, "MUSTER_DIR="+filepath.Join(s.dir, "fleet"))
	s.run(`cp ../muster $REPOSITORY/deploy/muster*.service .
		./muster init --groups 2 --hosts db1,db2,db3,db4,db5 --witnesses-share-hosts
		./muster user add sip --role write --prefix sip: >user-password
		ip link add site type bridge && ip address add 198.19.0.254/24 dev site && ip link set site up
		{ echo 127.0.0.1 localhost; for n in 1 2 3 4 5 6 7; do echo 198.19.0.$n db$n; done; } >hosts
		mount --bind hosts /etc/hosts`)
	var hosts []*host
	for n := 1; n <= 5; n++ {
		h := newHost(s, n)
		h.setUp()
		hosts = append(hosts, h)
	}
	s.run(`./muster form`)
	keys := &ledger{shell: s, cli: `REDISCLI_AUTH=$(head -1 fleet/credentials/passwords) redis-cli -c --tls --cacert fleet/credentials/ca.pem -h db5 -p 7000`}
	settled := func() {
		t.Helper()
		s.want(s.run(`./muster status --wait %v`, patience), "10 of 10 voters")
		keys.verify()
	}
	settled()

	t.Log("voters are confined, and can dump no core")
	db1 := hosts[0]
	const aVoter = `$(pgrep -P $(systemctl show -P MainPID muster) | head -1)`
	s.want(db1.inside(`cd /proc/`+aVoter+`; echo user $(stat -c %U status); cat status limits | tr -s '\t ' ' '`),
		"user muster", "NoNewPrivs: 1", "CapBnd: 0000000000000000", "Max core file size 0 0")

	t.Log("a proxy listens as soon as its unit has started, and stops cleanly")
	s.want(db1.inside(`install -d -m 700 /etc/muster-proxy/sip && cd /etc/muster-proxy/sip
		cp /mnt/fleet/credentials/ca.pem /mnt/user-password . && echo local >password
		echo 'FLAGS=--addr db2:7000,db3:7000 --user sip --db 0=sip:' >flags
		cp /mnt/muster-proxy@.service /etc/systemd/system/ && systemctl start muster-proxy@sip
		export REDISCLI_AUTH=local; echo count $(redis-cli incr calls) $(redis-cli del calls)
		systemctl stop muster-proxy@sip; systemctl show -p Result muster-proxy@sip`), "count 1 1", "Result=success")

	t.Log("a voter is killed, and the unit goes on; the unit's own process is killed, and comes back")
	db1.inside(`kill -KILL ` + aVoter)
	settled()
	s.want(db1.inside(`systemctl show -p NRestarts muster`), "NRestarts=0")
	db1.inside(`kill -KILL $(systemctl show -P MainPID muster); until [ $(systemctl show -P NRestarts muster) = 1 ]; do sleep 0.1; done`)
	settled()

	t.Log("stopping the unit lets its voters resign")
	s.want(db1.inside(`systemctl stop muster; systemctl show -p Result muster; cat /var/lib/muster/logs/*`), "Result=success", "resigning")

	t.Log("the unit does not give up on a fault that takes a while to mend")
	db1.inside(`cd /var/lib/muster; mkdir away; mv fleet.toml host.key db1.join away; systemctl start muster
		until [ $(systemctl show -P NRestarts muster) -gt 5 ] || systemctl is-failed -q muster; do sleep 0.2; done
		mv away/* .; ! systemctl is-failed muster`)
	settled()

	t.Log("changes reach every host by themselves, also one that is away through a whole rotation")
	s.want(s.run(`./muster user add smf --role write`), "5 of 5 hosts")
	db1.inside(`systemctl stop muster`)
	s.run(`for step in begin switch finish; do ./muster rotate authority $step --unchecked; done`)
	db1.inside(`systemctl start muster`)
	settled()
	s.run(`mkdir rebuilt; cp -r fleet/operator rebuilt; ./muster pull --dir rebuilt --from db2:7000; diff -r {fleet,rebuilt}/credentials`)

	t.Log("a host whose name leads to loopback says so, and MUSTER_BIND mends it")
	db1.inside(`sed -i 's/.* db1$/127.0.1.1 db1/' /etc/hosts; systemctl restart muster
		until grep -q 'set MUSTER_BIND' /var/lib/muster/logs/*; do sleep 0.1; done
		mkdir /etc/systemd/system/muster.service.d
		printf '[Service]\nEnvironment=MUSTER_BIND=198.19.0.1\n' >/etc/systemd/system/muster.service.d/bind.conf
		systemctl daemon-reload; systemctl restart muster`)
	settled()

	t.Log("every host is killed at once, and boots again")
	var inits string
	for _, h := range hosts {
		inits += " " + h.init
	}
	s.run("kill -KILL %s", inits)
	for _, h := range hosts {
		_ = h.nspawn.Wait() // it reports the kill
		h.boot()
	}
	settled()

	changeHosts(s, hosts, settled)
}

// A host is a container that boots systemd. It has this machine's /usr, so that
// nothing need be downloaded, and its own /etc, /var and network.
type host struct {
	*shell
	name   string
	boots  int
	nspawn *exec.Cmd
	init   string // the PID of its systemd
}

func newHost(s *shell, number int) *host {
	h := &host{shell: s, name: fmt.Sprint("db", number)}
	s.run(`name=%s; mkdir -p $name/{etc/systemd/system,usr,var,local/bin,srv/disk,mnt} && ln -s usr/bin usr/sbin usr/lib usr/lib64 $name
		cp /usr/lib/os-release hosts $name/etc && systemd-id128 new >$name/etc/machine-id && systemd-sysusers --root $PWD/$name - <<<'u root 0'
		ip netns add $name && ip link add $name master site up type veth peer name eth0 netns $name
		ip -n $name address add 198.19.0.%d/24 dev eth0 && ip -n $name link set eth0 up
		ip -n $name link set lo up`, h.name, number)
	s.Cleanup(func() {
		if s.Failed() {
			out, _ := h.tryInside(`journalctl -n 10 -u muster -u muster-proxy@sip; tail -n 5 /var/lib/muster/logs/*`)
			s.Logf("%s:\n%s", h.name, out)
		}
	})
	return h
}

// setUp boots a new host, and starts it with its join file.
func (h *host) setUp() {
	h.boot()
	h.inside(`install /mnt/muster /usr/local/bin/
		useradd --system muster
		install -d -o muster -m 700 /var/lib/muster /var/lib/muster/data
		echo /srv/disk /var/lib/muster/data none bind >>/etc/fstab && systemctl daemon-reload
		mount /var/lib/muster/data && chown muster /var/lib/muster/data
		install -o muster -m 600 /mnt/fleet/hosts/` + h.name + `.join /var/lib/muster/
		cp /mnt/muster.service /etc/systemd/system/ && systemctl enable --now muster`)
}

func (h *host) boot() {
	h.Helper()
	h.boots++
	// Each systemd manages the control group that it finds itself in, so each needs its own.
	var enter string
	for _, parent := range h.ownCgroups() {
		dir := filepath.Join(parent, cgroupName(), fmt.Sprint(h.name, "-", h.boots))
		h.must(os.MkdirAll(dir, 0o755))
		enter += fmt.Sprintf("echo $$ >%s/cgroup.procs\n", dir)
	}
	h.nspawn = h.start(`%sSYSTEMD_NSPAWN_UNIFIED_HIERARCHY=1 exec systemd-nspawn --boot --register=no --keep-unit --console=read-only \
		--directory %s --network-namespace-path /run/netns/%[2]s --resolv-conf=off --timezone=off --link-journal=no \
		--bind-ro /usr --bind $PWD/%[2]s/local:/usr/local --bind-ro $PWD:/mnt -- --unit=multi-user.target`, enter, h.name)
	h.init = h.await(`pgrep -x systemd -P %d`, h.nspawn.Process.Pid)
	h.await(`nsenter -a -t %s systemctl is-active multi-user.target`, h.init)
}

// ownCgroups returns this process's control groups in the hierarchies that systemd uses.
func (h *host) ownCgroups() (dirs []string) {
	for line := range strings.Lines(h.run(`cat /proc/self/cgroup`)) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); fields[1] {
		case "name=systemd":
			dirs = append(dirs, "/sys/fs/cgroup/systemd"+fields[2])
		case "":
			dirs = append(dirs, h.run(`findmnt -fn -t cgroup2 -o TARGET`)+fields[2])
		}
	}
	return dirs
}

func (h *host) tryInside(script string) (string, error) {
	return h.try("nsenter -a -t %s env -i PATH=/usr/bin:/usr/sbin bash -eu <<'END'\n%s\nEND", h.init, script)
}

// inside runs a script on the host, as root.
func (h *host) inside(script string) string {
	h.Helper()
	out, err := h.tryInside(script)
	h.must(err)
	return out
}
