// Package mounts finds a disk that the machine should have mounted, and has not.
// A voter that started without it would fill the disk beneath, and lose sight of those files once it came.
package mounts

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
)

// Check returns an error if /etc/fstab or one of systemd's mount units puts a disk at one of these directories, and none is there.
// It reads those files and /proc under root.
func Check(root fs.FS, dirs ...string) error {
	for _, point := range slices.Concat(column(root, "etc/fstab", 1), pointsOfUnits(root)) {
		for _, dir := range dirs {
			dir, _ = filepath.Abs(dir)
			target, _ := filepath.EvalSymlinks(dir)
			if (point == dir || point == target) && !slices.Contains(column(root, "proc/self/mountinfo", 4), target) {
				return fmt.Errorf("no disk is mounted at %s: mount it, or remove its line of /etc/fstab or its mount unit", point)
			}
		}
	}
	return nil
}

// CheckData is Check for a voter's data directory on this machine.
func CheckData(dir string) error { return Check(os.DirFS("/"), filepath.Dir(dir), dir) }

// CheckSlot is CheckData for a slot's usual directory. It returns an error too if that disk hangs, and does not wait for it.
func CheckSlot(f *fleet.Config, v fleet.Voter) error {
	if err := f.CheckDataDisk(v); err != nil {
		return err
	}
	return CheckData(f.DataDir(v.Group, v.Slot))
}

// column returns the paths in one column of a table, or none if that cannot be read.
func column(root fs.FS, file string, n int) (paths []string) {
	text, _ := fs.ReadFile(root, file)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > n && !strings.HasPrefix(fields[0], "#") {
			paths = append(paths, filepath.Clean(strings.ReplaceAll(fields[n], `\040`, " ")))
		}
	}
	return paths
}

func pointsOfUnits(root fs.FS) (paths []string) {
	units, _ := fs.Glob(root, "etc/systemd/system/*.mount")
	for _, unit := range units {
		text, _ := fs.ReadFile(root, unit)
		for line := range strings.Lines(string(text)) {
			if path, found := strings.CutPrefix(strings.TrimSpace(line), "Where="); found {
				paths = append(paths, filepath.Clean(path))
			}
		}
	}
	return paths
}
