//go:build shipped

package shipped

// changeHosts follows the documents to upgrade the five hosts, add two, remove one, and mend the loss of another.
func changeHosts(s *shell, hosts []*host, settled func()) {
	s.Log("an upgrade reaches the unit's own process too, and systemd sees no restart")
	for _, h := range hosts {
		h.inside(`install /mnt/muster /usr/local/bin/`)
	}
	s.want(s.run(`./muster upgrade --watch 2s`), "5 of 5", "Done")
	s.want(hosts[0].inside(`systemctl show -p NRestarts muster; readlink /proc/$(systemctl show -P MainPID muster)/exe; echo .`),
		"NRestarts=0", "/usr/local/bin/muster\n.")
	settled()

	s.Log("hosts are added, and one is removed")
	for n := 6; n <= 7; n++ {
		s.run(`./muster host add db%d`, n)
		newHost(s, n).setUp()
	}
	s.want(s.run(`./muster rebalance`), "is on db6", "is on db7")
	s.run(`./muster host remove db2`)
	s.want(hosts[1].inside(`pgrep -fc 'muster [s]erve' || true; ls /var/lib/muster/data`), "0\ng0-s")
	settled()

	s.Log("a host is destroyed")
	s.run(`kill -KILL %s; ip link set db3 down; ./muster host remove db3 --gone`, hosts[2].init)
	settled()
}
