package server

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// diskID returns [adminapi.Usage.DiskID] for a device, or "" if it cannot be known.
func diskID(device uint64) string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // without that, it counts as local
	name := []byte(exportOf(string(mounts), device))
	if len(name) == 0 {
		if kernelID() == "" {
			return ""
		}
		name = fmt.Append(nil, kernelID(), device)
	}
	sum := sha256.Sum256(name)
	return hex.EncodeToString(sum[:8])
}

// kernelID is the same in all the containers of one machine, as the numbers of its devices are.
var kernelID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
})

var (
	remoteSource = regexp.MustCompile(`^(//|[^/]+:/)`)
	// A tunnel's end on loopback may lead each machine to another server.
	tunnelledSource = regexp.MustCompile(`^(//)?(localhost[:/]|127\.|\[::1\])`)
)

// exportOf returns the server and path from which a device is mounted, as in "nas:/muster", or "" if it is not a network file system.
func exportOf(mountinfo string, device uint64) string {
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	for line := range strings.Lines(mountinfo) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) > 2 && mount[2] == number && len(system) > 1 && remoteSource.MatchString(system[1]) && !tunnelledSource.MatchString(system[1]) {
			return system[1]
		}
	}
	return ""
}
