package resolver

import (
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
)

// fileName is that of a JSON object which gives each name's last known addresses. It is only a
// cache, for a process that starts while DNS is failing. So it is not synced, and may be deleted at any time.
const fileName = "known-addresses.json"

// Load takes up what was saved in a directory, if that can be read.
func (r *Resolver) Load(dir string) {
	var saved map[string][]netip.Addr
	text, err := os.ReadFile(filepath.Join(dir, fileName))
	if err != nil || json.Unmarshal(text, &saved) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for host, addrs := range saved {
		if n := r.entry(host); n.addrs == nil && len(addrs) > 0 {
			n.addrs = addrs
		}
	}
}

// Save writes the known addresses in a directory, if any has changed since the last call.
func (r *Resolver) Save(dir string) error {
	known := r.takeUnsaved()
	if known == nil {
		return nil
	}
	return WriteCache(dir, fileName, known)
}

// WriteCache replaces a file of JSON. It syncs nothing, so a power cut may leave it old or empty.
func WriteCache(dir, name string, known any) error {
	draft, err := os.CreateTemp(dir, "."+name+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(json.NewEncoder(draft).Encode(known), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), filepath.Join(dir, name))
}

func (r *Resolver) takeUnsaved() map[string][]netip.Addr {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.unsaved {
		return nil
	}
	r.unsaved = false
	known := map[string][]netip.Addr{}
	for host, n := range r.names {
		if n.addrs != nil {
			known[host] = n.addrs
		}
	}
	return known
}
