package server

import (
	"testing"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/openbug"
)

func TestANetworkFileSystemIsKnownByItsExportOnEveryMachine(t *testing.T) {
	const mounts = `22 1 0:1 / / rw shared:1 - ext4 /dev/disk/by-path/pci-0000:00:1f rw
30 22 0:52 / /data rw,relatime shared:9 - nfs4 nas:/muster rw,vers=4.2,addr=10.0.0.9
31 22 0:53 /g0 /var/lib/muster rw - nfs4 nas:/muster rw
32 22 0:54 / /smb rw - cifs //nas/share rw
33 22 0:55 / /tunnel rw - nfs4 127.0.0.1:/ rw,port=20049
34 22 0:56 / /tmp rw - tmpfs tmpfs rw
`
	for minor, want := range map[uint32]string{1: "", 52: "nas:/muster", 53: "nas:/muster", 54: "//nas/share", 55: "", 56: "", 57: ""} {
		if got := exportOf(mounts, unix.Mkdev(0, minor)); got != want {
			t.Errorf("device 0:%d is %q, want %q", minor, got, want)
		}
	}
}

func TestOpenBugOneVolumeUnderTwoNamesCountsTwice(t *testing.T) {
	export := func(source string) string {
		return exportOf("30 22 0:52 / /data rw - nfs4 "+source+" rw,addr=10.0.0.9\n", unix.Mkdev(0, 52))
	}
	byName, byAddress := export("nas:/muster"), export("10.0.0.9:/muster")
	openbug.Shows(t, byName != byAddress, "one volume is %q on one machine, and %q on another", byName, byAddress)
}
