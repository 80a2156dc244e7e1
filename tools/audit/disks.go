package main

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// These work on directories that live voters are changing, as a backup program would. So they
// pass over errors: a file that went away meanwhile is simply missing from the copy.

// eachFile makes from's subdirectories in to, and calls do for each file.
func eachFile(from, to string, do func(from, to string)) {
	_ = filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if target := to + strings.TrimPrefix(path, from); err == nil && entry.IsDir() {
			_ = os.MkdirAll(target, 0o700)
		} else if err == nil {
			do(path, target)
		}
		return nil
	})
}

func hardLink(from, to string) {
	eachFile(from, to, func(from, to string) { _ = os.Link(from, to) })
}

// copyOver copies a directory, and rests after each MiB. It writes over files that exist in
// place, without cutting them short.
func copyOver(from, to string, rest time.Duration) {
	eachFile(from, to, func(from, to string) {
		source, err := os.Open(from)
		if err != nil {
			return
		}
		defer source.Close()
		target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE, 0o600)
		for ; err == nil; time.Sleep(rest) {
			_, err = io.CopyN(target, source, 1<<20)
		}
		target.Close()
	})
}

// rot writes over a few bytes at this offset in each file whose name has this ending.
func rot(dir, ending string, offset int64) {
	names, _ := filepath.Glob(filepath.Join(dir, "*", "*"+ending))
	for _, name := range names {
		if f, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil {
			_, _ = f.WriteAt([]byte("rotten"), offset)
			f.Close()
		}
	}
}
