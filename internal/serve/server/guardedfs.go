package server

import "example.com/muster/internal/store/storage"

// A guardedFS asks before the voter makes its data directory, or begins to write in it again.
// Its disk may have been unmounted meanwhile, and the files would then fill the one beneath.
type guardedFS struct {
	storage.FS
	check func(dir string) error
}

func (g guardedFS) Make(path string) (storage.Folder, error) {
	if err := g.check(path); err != nil {
		return nil, err
	}
	return g.FS.Make(path)
}
