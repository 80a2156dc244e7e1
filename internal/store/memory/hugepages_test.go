package memory

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyWellFilledPagesAreMerged(t *testing.T) {
	const h = hugePage
	got := worthMerging([]pageRun{
		{1 * h, 1*h + h/4, pageIsFile}, {1*h + h/2, 2*h + h/16, pageIsFile},
		{4*h - 4096, 6*h + h/2, 0}, {6*h + h/2 + 4096, 7 * h, 0}, {8 * h, 8*h + h/8*7, 0},
	})
	if want := []uintptr{1 * h, 4 * h, 5 * h, 6 * h}; !slices.Equal(got, want) {
		t.Errorf("it would merge %x, not %x", got, want)
	}
}

// Whether the kernel has a huge page to give is not up to the test.
func TestMergingChangesNoByteAndFillsNoGap(t *testing.T) {
	room, err := unix.Mmap(-1, 0, 3*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(room)
	pages := room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:2*hugePage]
	from, want := uintptr(unsafe.Pointer(&pages[0])), bytes.Repeat([]byte("abc"), hugePage/2)
	copy(pages, want)
	before := smallPages(from, from+2*hugePage)
	merged := new(merger).merge(from, from+2*hugePage)
	after := smallPages(from, from+2*hugePage)
	if !bytes.HasPrefix(pages, want) {
		t.Error("the bytes have changed")
	}
	if merged == 1 {
		before[0].start += hugePage
	}
	if merged > 1 || !slices.Equal(before, after) {
		t.Errorf("after %d merges the small pages are %x, not %x", merged, after, before)
	}
}
