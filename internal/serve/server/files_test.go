package server

import "testing"

func TestNoLimitOnFilesIsAcceptedThatHandshakesCouldUseUp(t *testing.T) {
	for files, enough := range map[uint64]bool{1024: false, 4095: false, 4096: true} {
		if err := checkLimitOnFiles(files); (err == nil) != enough {
			t.Errorf("a limit of %d gets the error %v", files, err)
		}
	}
}
