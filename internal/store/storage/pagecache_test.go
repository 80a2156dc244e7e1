package storage_test

import (
	"bytes"
	"strings"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

const block = 4 << 10

// pageCache follows which blocks a kernel would keep of the files that are written through it.
type pageCache struct {
	storage.FS
	blocks map[uint64]map[int64]bool // by inode
	reads  int                       // of blocks that were written in part, and were not cached
	zeroed int64                     // bytes
	// allocated is the bytes that were asked for ahead of their writes.
	allocated int64
	// ends has where the blocks of each inode end, once it has been allocated. overshoots counts the writes that passed that.
	ends       map[uint64]int64
	overshoots int
	// readsAhead counts the reads of a log through handles that may read ahead.
	readsAhead int
}

type inner = storage.Folder

type cachedFolder struct {
	inner
	cache *pageCache
}

type cachedFile struct {
	storage.File
	cache  *pageCache
	offset int64
	ahead  bool
}

func (c *pageCache) Make(path string) (storage.Folder, error) {
	folder, err := c.FS.Make(path)
	return cachedFolder{folder, c}, err
}

func (f cachedFolder) Folder(name string) (storage.Folder, error) {
	folder, err := f.inner.Folder(name)
	return cachedFolder{folder, f.cache}, err
}

func (f cachedFolder) Create(name string) (storage.File, error) {
	file, err := f.inner.Create(name)
	return &cachedFile{File: file, cache: f.cache}, err
}

func (f cachedFolder) Reuse(name string) (storage.File, error) {
	file, err := f.inner.Reuse(name)
	return &cachedFile{File: file, cache: f.cache}, err
}

func (f cachedFolder) Open(name string) (storage.File, error) {
	file, err := f.inner.Open(name)
	return &cachedFile{File: file, cache: f.cache, ahead: name != "note"}, err
}

func (f *cachedFile) EndReadAhead() { f.ahead = false }

func (f *cachedFile) ReadAt(data []byte, at int64) (int, error) {
	if f.ahead {
		f.cache.readsAhead++
	}
	return f.File.ReadAt(data, at)
}

func (f *cachedFile) touch(from, to int64) {
	info := must(f.Stat())
	if end, ok := f.cache.ends[info.Inode]; ok && to > max(end, info.Size) {
		f.cache.overshoots++
	}
	if f.cache.blocks[info.Inode] == nil {
		f.cache.blocks[info.Inode] = map[int64]bool{}
	}
	for at := from / block * block; at < to; at += block {
		if isPartial := from > at || to < min(at+block, info.Size); isPartial && at < info.Size && !f.cache.blocks[info.Inode][at] {
			f.cache.reads++
		}
		f.cache.blocks[info.Inode][at] = true
	}
}

func (f *cachedFile) Write(data []byte) (int, error) {
	f.touch(f.offset, f.offset+int64(len(data)))
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *cachedFile) WriteAt(data []byte, at int64) (int, error) {
	f.touch(at, at+int64(len(data)))
	return f.File.WriteAt(data, at)
}

func (f *cachedFile) Zero(from, to int64) error {
	f.touch(from, to)
	f.cache.zeroed += to - from
	return f.File.Zero(from, to)
}

func (f *cachedFile) Allocate(bytes int64) {
	f.cache.allocated += bytes
	if inode := must(f.Stat()).Inode; f.cache.ends != nil {
		f.cache.ends[inode] = max(f.cache.ends[inode], bytes)
	}
}

func (f *cachedFile) Uncache() error {
	delete(f.cache.blocks, must(f.Stat()).Inode)
	return f.File.Uncache()
}

// appendBytes appends one entry of some size.
func (w *writer) appendBytes(t *testing.T, size int) {
	last := w.saved.last()
	r := storage.Record{Term: last.Term, Entries: entries(last.Term, last.Index+1, last.Index+1)}
	r.Entries[0].Data = bytes.Repeat([]byte{1}, size)
	check(t, w.own.Append(r))
	w.saved = w.saved.with(r)
}

func TestALargeLogLeavesThePageCacheAndItsSparesAreNotReadBack(t *testing.T) {
	const segment, perCycle = 16 * block, 400
	for _, large := range []bool{false, true} {
		cache := &pageCache{FS: memfs.New(), blocks: map[uint64]map[int64]bool{}}
		w := populate(t, open(cache, "data", 1))
		w.dir.SegmentBytes, w.dir.AheadBytes = segment, 0
		if large {
			w.dir.CachedBytes = 2 * segment
		}
		for range 3 {
			for i := range perCycle {
				w.appendBytes(t, 3000+7*i)
			}
			expect(t, w.dir, w.saved)
			at := w.saved.last()
			check(t, w.own.Checkpoint(snapshot(at)))
			w.saved.base, w.saved.commit, w.saved.entries = at, at.Index, nil
		}
		cached := 0
		for _, blocks := range cache.blocks {
			cached += len(blocks) * block
		}
		if isFew := cached < 8*segment; isFew != large || cache.reads > 0 {
			t.Errorf("with large %v, %d KiB are cached, and writes had to read %d blocks", large, cached>>10, cache.reads)
		}
	}
}

// readFolder has its files' reads fill the cache too.
type readFolder struct{ cachedFolder }

type readFile struct{ *cachedFile }

type readCache struct{ *pageCache }

func (c readCache) Make(path string) (storage.Folder, error) {
	folder, err := c.FS.Make(path)
	return readFolder{cachedFolder{folder, c.pageCache}}, err
}

func (f readFolder) Folder(name string) (storage.Folder, error) {
	folder, err := f.inner.Folder(name)
	return readFolder{cachedFolder{folder, f.cache}}, err
}

func (f readFolder) Open(name string) (storage.File, error) {
	file, err := f.inner.Open(name)
	return readFile{&cachedFile{File: file, cache: f.cache}}, err
}

func (f readFile) ReadAt(data []byte, at int64) (int, error) {
	f.touch(at, at+int64(len(data)))
	return f.File.ReadAt(data, at)
}

// The next restart would have to read them twice.
func TestTheFilesOfALargeLogLeaveThePageCacheOnceTheyHaveBeenKeptOrScrubbed(t *testing.T) {
	disk := memfs.New()
	disk.AllCached = true
	cache := &pageCache{FS: disk, blocks: map[uint64]map[int64]bool{}}
	w := populate(t, open(readCache{cache}, "data", 1))
	w.dir.CachedBytes = 1
	expectCold := func(when string) {
		for _, path := range needed(disk.Files("data")) {
			isFinished := strings.HasSuffix(path, ".snapshot") || strings.HasSuffix(path, ".annex")
			if isFinished && len(cache.blocks[must(disk.Stat(path)).Inode]) > 0 {
				t.Errorf("%s is cached after %s", path, when)
			}
		}
	}
	check(t, w.run(w.begin, w.keep, w.prune))
	expectCold("it was kept")
	check(t, w.own.Scrub())
	expectCold("a scrub")
}

func TestOnlyALargeLogOfLargeRecordsGoesWithoutZerosAhead(t *testing.T) {
	for _, c := range []struct {
		large, zeros bool
		record       int
	}{{false, true, 4 * block}, {true, true, block / 4}, {true, false, 4 * block}} {
		cache := &pageCache{FS: memfs.New(), blocks: map[uint64]map[int64]bool{}}
		w := populate(t, open(cache, "data", 1))
		w.dir.SegmentBytes, w.dir.AheadBytes = 32*block, 1<<20
		if c.large {
			w.dir.CachedBytes = 0
		}
		const records = 1000
		for i := range records {
			if i == records/2 {
				cache.zeroed = 0 // by now it has used up its spares
			}
			w.appendBytes(t, 1+i%2*c.record)
		}
		expect(t, w.dir, w.saved)
		if cache.zeroed > 0 != c.zeros {
			t.Errorf("%+v: it wrote %d zeros", c, cache.zeroed)
		}
	}
}

func TestOnlyALargeLogWithRoomAllocatesItsSegmentsAhead(t *testing.T) {
	for _, c := range []struct{ large, crowded, allocates bool }{{false, false, false}, {true, true, false}, {true, false, true}} {
		cache := &pageCache{FS: memfs.New(), blocks: map[uint64]map[int64]bool{}}
		w := populate(t, open(cache, "data", 1))
		w.dir.IsCrowded = func() bool { return c.crowded }
		if c.large {
			w.dir.CachedBytes = 0
		}
		for range 100 {
			last := w.saved.last()
			r := storage.Record{Term: last.Term, Entries: entries(last.Term, last.Index+1, last.Index+3)}
			check(t, w.own.Append(r))
			w.saved = w.saved.with(r)
		}
		expect(t, w.dir, w.saved)
		if cache.allocated > 0 != c.allocates {
			t.Errorf("%+v: it allocated %d bytes ahead", c, cache.allocated)
		}
	}
}

// XFS would keep room for twice the file's size beyond it. Later cycles reuse spares, and outgrow them, on a disk that has become crowded.
func TestNoWritePassesTheEndOfAFileThatWasEverAllocated(t *testing.T) {
	for _, record := range []int{block / 8, 2 * block} { // with zeros ahead, and without
		cache := &pageCache{FS: memfs.New(), blocks: map[uint64]map[int64]bool{}, ends: map[uint64]int64{}}
		w := populate(t, open(cache, "data", 1))
		w.dir.SegmentBytes, w.dir.AheadBytes, w.dir.CachedBytes = 16*block, 4*block, 0
		for cycle := range 4 {
			for i := range 300 {
				w.appendBytes(t, record<<cycle+i)
			}
			expect(t, w.dir, w.saved)
			at := w.saved.last()
			check(t, w.own.Checkpoint(snapshot(at)))
			w.saved.base, w.saved.commit, w.saved.entries = at, at.Index, nil
			w.dir.IsCrowded = func() bool { return cycle > 0 }
		}
		if len(cache.ends) == 0 || cache.overshoots > 0 {
			t.Errorf("with records of %d bytes, %d writes passed the ends of %d allocated files", record, cache.overshoots, len(cache.ends))
		}
	}
}
