package storage

import (
	"errors"
	"path/filepath"
	"slices"
)

// A subdirectory that the file system calls corrupt is damage. It hides no more than an empty disk does, so the voter is rebuilt.
// But it cannot be removed. So where Prune would have done that, it leaves a tombstone: an empty file in
// its own subdirectory, named after the corrupt one. Scans pass over a subdirectory that has a tombstone and is still corrupt.

const tombstoneSuffix = ".corrupt"

// corruption returns the error of a subdirectory that the file system calls corrupt, or else nil.
func corruption(root Folder, name string) error {
	folder, err := root.Folder(name)
	if err == nil {
		_, err = folder.List()
		folder.Close()
	}
	if !isCorrupt(err) {
		return nil
	}
	return err
}

// reportCorrupt records a corrupt subdirectory as damage, unless one of those listed has its tombstone.
func (a *dirScan) reportCorrupt(d *Dir, listed []string, name string, fault error) {
	d.sawCorrupt.Store(true)
	hasTombstone := func(other string) bool {
		_, err := d.fs.Stat(filepath.Join(d.path, other, name+tombstoneSuffix))
		return err == nil && isSubdir(other)
	}
	if !slices.ContainsFunc(listed, hasTombstone) {
		a.Damage = append(a.Damage, (&damage{file: filepath.Join(d.path, name), problem: fault.Error()}).Error())
	}
}

// giveUpCorrupt makes the tombstones. It comes before any removal, since the older subdirectories have the older tombstones.
func (o *Writer) giveUpCorrupt() error {
	if !o.dir.sawCorrupt.Load() {
		return nil
	}
	var rest []string
	for _, name := range o.earlier {
		fault := corruption(o.root, name)
		if fault == nil {
			rest = append(rest, name)
		} else if isSubdir(name) {
			if err := o.makeTombstone(name); err != nil {
				return err
			}
			o.unmoved = true // fsck may bring it back
		}
		o.leave(name, fault)
	}
	o.earlier = rest
	return nil
}

func (o *Writer) makeTombstone(name string) error {
	if log := o.current(); !log.exists() {
		return errNoLog
	}
	if err := o.checkLog(o.verify); err != nil {
		return err
	}
	return o.makeEmptyFile(name + tombstoneSuffix)
}

func (o *Writer) makeEmptyFile(name string) error {
	file, err := o.folder.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(file.Sync(), o.folder.Sync())
}
