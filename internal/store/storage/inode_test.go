package storage_test

import (
	"errors"
	"fmt"
	"path"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

// failing returns a specimen's directory, in which some operations on one path fail.
func (s specimen) failing(file string, err error, ops ...memfs.Op) *storage.Dir {
	return open(s.Mount(func(op memfs.Op, at string) error {
		if at == file && slices.Contains(ops, op) {
			return err
		}
		return nil
	}), "sound", 2)
}

func TestAFileThatTheFileSystemCallsCorruptIsDamage(t *testing.T) {
	s := newSpecimen(t)
	for _, file := range needed(s.Files("sound")) {
		want := must(s.failing(file, syscall.EIO, memfs.Read).ScanLogs())
		for _, errno := range []error{syscall.EUCLEAN, syscall.EBADMSG} {
			for _, op := range []memfs.Op{memfs.Open, memfs.Stat, memfs.Read} {
				what := fmt.Sprintf("after %q from %s of %s", errno, op, file)
				d := s.failing(file, errno, op)
				c, err := d.ScanLogs()
				if err != nil || len(c.Damage) != 1 || !strings.Contains(c.Damage[0], file) {
					t.Fatalf("%s, the scan gives %q and %v", what, c.Damage, err)
				}
				if c.Term != want.Term || !reflect.DeepEqual(c.Manifests, want.Manifests) {
					t.Errorf("%s, it finds other evidence than after a bad block", what)
				}
				got := must(load(d, c))
				if got.hasLog && !slices.ContainsFunc(s.history, func(m model) bool { return m.log() == got.log() }) {
					t.Errorf("%s, it gives a log that never existed: %v", what, got)
				}
			}
		}
	}
}

func TestAFileThatCannotBeOpenedForAnyOtherReasonIsNotDamage(t *testing.T) {
	s := newSpecimen(t)
	for _, file := range needed(s.Files("sound")) {
		for _, errno := range []error{syscall.EIO, syscall.EMFILE, syscall.ENOMEM, syscall.EACCES, syscall.ESTALE} {
			if c, err := s.failing(file, errno, memfs.Open, memfs.Stat).ScanLogs(); !errors.Is(err, errno) {
				t.Errorf("after %q from %s, the scan gives %q and %v", errno, file, c.Damage, err)
			}
		}
	}
}

func TestASubdirectoryThatTheFileSystemCallsCorruptIsDamage(t *testing.T) {
	s := newSpecimen(t)
	for _, op := range []memfs.Op{memfs.Open, memfs.List} {
		c, err := s.failing(path.Dir(s.open), syscall.EUCLEAN, op).ScanLogs()
		if err != nil || len(c.Damage) != 1 || !strings.Contains(c.Damage[0], path.Dir(s.open)) {
			t.Errorf("if its %s fails, the scan gives %q and %v", op, c.Damage, err)
		}
		if _, err := s.failing("sound", syscall.EUCLEAN, op).ScanLogs(); err == nil {
			t.Errorf("the root's %s fails, and the scan does not", op)
		}
	}
}
