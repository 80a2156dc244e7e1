package voter

import (
	"crypto/rand"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

func TestClaimantLeavesNothingBehindWhileItsDiskFails(t *testing.T) {
	disk := memfs.New()
	unreadable := disk.Mount(func(op memfs.Op, path string) error {
		if op == memfs.Open && strings.HasSuffix(path, "/note") {
			return syscall.EACCES
		}
		return nil
	})
	dir := storage.Open(unreadable, "data", storage.Identity{}, rand.Reader)
	v := New(Config{Disk: dir, Random: rand.Reader, Clock: func() time.Duration { return 0 }}, 0)
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		v.Work(now)
	}
	if files := disk.Files("data"); len(files) > 0 {
		t.Fatalf("%d files have piled up", len(files))
	}
}
