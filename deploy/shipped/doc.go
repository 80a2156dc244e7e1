// Package shipped holds no code. Its tests build the image and run a fleet in
// containers, and boot the unit under systemd. They need root, and Debian's
// docker.io, iptables, systemd-container, busybox-static and redis-tools, so the
// default `go test` leaves them out:
//
//	sudo go test -tags shipped ./deploy/shipped
//
// They use no registry and no network, and leave a Docker or a systemd that runs
// on the machine alone.
//
// The tag finds faults that only the image or the unit has. Turn it on after changing either, as CI always does. See
// journal/shipped.md.
package shipped
