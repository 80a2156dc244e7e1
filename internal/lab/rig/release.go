package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// BuildRelease returns the muster program of an earlier commit. It is built
// from the repository's history once, and kept in the user's cache directory.
func BuildRelease(commit string) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	dir := filepath.Join(cache, "muster-releases", commit)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil { // several packages' tests may want it at once
		return "", err
	}
	program := filepath.Join(dir, "muster")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	tree, err := os.MkdirTemp(dir, "tree")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(tree)
	const script = `git -C "$(dirname "$(go env GOMOD)")" archive -o "$1/tree.tar" "$2" &&
		cd "$1" && tar xf tree.tar && go build -buildvcs=false ./cmd/muster`
	if out, err := exec.Command("sh", "-c", script, "sh", tree, commit).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s, which needs a clone with its whole history: %w\n%s", commit, err, out)
	}
	return program, os.Rename(filepath.Join(tree, "muster"), program)
}
