package mounts

import (
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestOnlyADiskThatShouldBeMountedIsMissed(t *testing.T) {
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	line, mounted := "/dev/sdb "+dir+"/ ext4 nofail 0 2\n", "36 25 8:16 / "+dir+" rw - ext4 /dev/sdb rw\n"
	for _, c := range []struct {
		fstab, unit, mounted string
		missed               bool
	}{
		{}, {fstab: "#" + line}, {fstab: "/dev/sdb /other ext4"}, {fstab: line, mounted: mounted},
		{fstab: line, missed: true}, {unit: "[Mount]\nWhere=" + dir + "\n", missed: true},
	} {
		root := fstest.MapFS{
			"etc/fstab": {Data: []byte(c.fstab)}, "etc/systemd/system/data.mount": {Data: []byte(c.unit)},
			"proc/self/mountinfo": {Data: []byte(c.mounted)},
		}
		if err := Check(root, dir); (err != nil) != c.missed {
			t.Errorf("%+v got %v", c, err)
		}
	}
}
