package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

func votersOn(hosts ...string) []*voter {
	return those(everyVoter(), func(v *voter) bool { return slices.Contains(hosts, v.ip()) })
}

func everyHost() []string { return distinct(ips(everyVoter())) }

// powerOff ends the hosts' voters with no packet sent. If the hosts have file systems of their own, what was not synced is lost.
func powerOff(hosts ...string) (powerOn func()) {
	vs := votersOn(hosts...)
	for _, v := range vs {
		v.signal(syscall.SIGSTOP)
	}
	return unplug(hosts, func() { kill(vs...) }, func(ip string) { revive(those(vs, func(v *voter) bool { return v.ip() == ip })...) })
}

// unplug is powerOff for hosts whose processes are frozen. It is told how to end those, and how to start a host's again.
func unplug(hosts []string, end func(), start func(ip string)) (powerOn func()) {
	note("power off: %v", hosts)
	inEach(hosts, func(ip string) {
		if w.ext4 {
			dropUnsynced(ip)
		}
		run("", inside(w.router, "ip", "link", "del", linkOf(w.host(ip)))...)
	})
	end()
	inEach(hosts, func(ip string) {
		syscall.Kill(w.host(ip), syscall.SIGKILL)
		if w.ext4 {
			unmountVolume(ip)
		}
	})
	return func() {
		note("power on: %v", hosts)
		inEach(hosts, func(ip string) {
			sleep(w.between(0, 2))
			if w.attach(ip, namespace()); w.ext4 {
				mountVolume(ip)
			}
			start(ip)
		})
	}
}

func dropUnsynced(ip string) {
	const shutDown, withoutFlushing = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN
	onVolume(ip, func(fd int) error { return unix.IoctlSetPointerInt(fd, shutDown, withoutFlushing) })
}

func unmountVolume(ip string) {
	if !await(20, func() bool { return unix.Unmount(volumeOf(ip), 0) == nil }) {
		panic("the file system of " + ip + " stayed busy")
	}
}

func volumeOf(ip string) string { return filepath.Join(w.dir, "volumes", ip) }

var makingVolumes sync.Mutex

// diskAt returns a new disk for a voter on a host.
func (w *world) diskAt(ip string) string {
	if !w.ext4 {
		return w.newDisk()
	}
	makingVolumes.Lock()
	defer makingVolumes.Unlock()
	if _, err := os.Stat(volumeOf(ip)); err != nil {
		must(os.MkdirAll(volumeOf(ip), 0o700))
		run("", "truncate", "-s", "16G", volumeOf(ip)+".img")
		run("", "mkfs.ext4", "-q", "-N", "8192", "-J", "size=16", volumeOf(ip)+".img")
		mountVolume(ip)
	}
	return filepath.Join(volumeOf(ip), filepath.Base(w.newDisk()))
}

func mountVolume(ip string) {
	var out []byte
	if !await(20, func() bool {
		var err error
		out, err = exec.Command("mount", "-o", "loop,discard", volumeOf(ip)+".img", volumeOf(ip)).CombinedOutput()
		return err == nil
	}) {
		panic(fmt.Sprintf("the file system of %s could not be mounted: %s", ip, out))
	}
}

// onVolume first makes sure that a host's folder is a file system of its own, since what follows would harm any other.
func onVolume(ip string, do func(fd int) error) {
	f, err := os.Open(volumeOf(ip))
	must(err)
	defer f.Close()
	var own, around unix.Stat_t
	must(unix.Fstat(int(f.Fd()), &own))
	must(unix.Stat(filepath.Dir(volumeOf(ip)), &around))
	if own.Dev == around.Dev {
		panic(volumeOf(ip) + " is not mounted")
	}
	must(do(int(f.Fd())))
}

// hangDisk blocks every write of a host while meanwhile runs.
func hangDisk(ip string, meanwhile func()) {
	const freeze, thaw = 0xC0045877, 0xC0045878 // FIFREEZE and FITHAW
	onVolume(ip, func(fd int) error {
		if err := unix.IoctlSetInt(fd, freeze, 0); err != nil {
			return err
		}
		defer unix.IoctlSetInt(fd, thaw, 0)
		meanwhile()
		return nil
	})
}

func fillDisk(ip string) (free func()) {
	filler := filepath.Join(volumeOf(ip), "filler")
	onVolume(ip, func(int) error { // both end with an error, when there is no room
		exec.Command("fallocate", "-l", "16G", filler).Run()
		exec.Command("dd", "if=/dev/zero", "of="+filler+"2", "bs=4k", "count=10000").Run()
		return nil
	})
	return func() { os.Remove(filler); os.Remove(filler + "2") }
}
