// Package programs runs other people's programs on Muster, through `muster proxy`: rtpengine, Kamailio and
// FreeRADIUS as Debian packages them, and plain Redis clients. testdata has their configuration.
//
// Each test has a program serve new subscribers without a pause, while a leader is killed, a leader is frozen,
// a disk is cloned and the fleet is resized. It then kills the program, starts it again, and checks that
// every subscriber's state is there. No test needs root, and each has loopback addresses of its own.
//
// The benchmarks give the figures in journal/runs/proxy.md:
//
//	go test -tags full ./test/programs -run '^$' -bench . -benchtime 1x
package programs
