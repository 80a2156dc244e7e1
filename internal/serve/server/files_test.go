package server

import "testing"

func TestNoLimitOnFilesIsAcceptedThatHandshakesCouldUseUp(t *testing.T) {
	for files, want := range map[uint64]int{1024: 0, 4095: 0, 4096: 2048} {
		if room, err := roomForClients(files); room != want || (err != nil) != (want == 0) {
			t.Errorf("%d files leave room for %d clients, with error %v", files, room, err)
		}
	}
}
