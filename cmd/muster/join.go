package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/bundles"
)

const (
	// Commands push their changes, so a host asks another only in case it has missed one. It asks every
	// fetchEvery or so, and every eagerFetchEvery if that failed or if it has no voter that could be pushed to.
	fetchEvery      = 10 * time.Second
	eagerFetchEvery = time.Second
)

// join takes any join file, and finds out which host this is. The unit for systemd
// names no file, so one that has been put in the folder is used too.
func (c *upCmd) join(ctx context.Context) error {
	folder, named := fleet.Folder(c.Dir), c.Join != ""
	found, _ := filepath.Glob(filepath.Join(c.Dir, "*"+fleet.JoinSuffix))
	if len(found) > 1 && !named && folder.JoinedAs() == "" {
		return fmt.Errorf("%s has %d join files: leave only this host's", c.Dir, len(found))
	} else if len(found) == 1 && !named {
		c.Join = found[0]
	}
	var err error
	if c.Join != "" {
		_, err = folder.Join(ctx, c.Join, checkIsThisMachine)
	} else if folder.JoinedAs() != "" {
		_, err = folder.Unpack(ctx)
	}
	if folder.JoinedAs() == "" {
		return err
	}
	if errors.Is(err, fleet.ErrWrongJoin) && named {
		return err
	} else if err != nil {
		fmt.Printf("Starting on the files that are here, since %v\n", err)
	}
	// The unit for systemd always passes MUSTER_HOST, which is only the machine's own idea of its name.
	if c.Host != "" && c.Host != folder.JoinedAs() && c.Host != os.Getenv("MUSTER_HOST") {
		return fmt.Errorf("%s is the folder of %s, and not of %s: leave out --host", c.Dir, folder.JoinedAs(), c.Host)
	}
	c.Host = folder.JoinedAs()
	return nil
}

// checkIsThisMachine catches another host's join file, whose voters could not listen here.
func checkIsThisMachine(host string) error {
	err := tryListening(fleet.JoinAddr(host, 0))
	if errors.Is(err, syscall.EADDRNOTAVAIL) && os.Getenv("MUSTER_BIND") == "" {
		return fmt.Errorf("it is for %s, which is not an address of this machine: "+
			"use this host's own, or set MUSTER_BIND", host)
	}
	return nil
}

// fetch keeps a host's folder up to date. Its voters never wait for that.
func (h *host) fetch(ctx context.Context) {
	var seen fleet.Version
	var id string // of the folder's bundle, if that is whole and the last look found none newer
	for ctx.Err() == nil {
		f, eager := h.latest.Load(), false
		changed := seen.Changed(f.Dir)
		if changed || id == "" || !bundles.SomeoneHas(ctx, f, h.name, id) {
			id, eager = h.catchUp(ctx, f)
		}
		wait := fetchEvery
		if eager || len(f.VotersOn(h.name)) == 0 {
			wait = eagerFetchEvery
		}
		select {
		case <-time.After(wait/2 + rand.N(wait/2)):
		case <-ctx.Done():
		}
	}
}

// catchUp undoes any edit of a host's files, and takes a newer bundle if it finds
// one. It returns the ID of the folder's, if that is whole, and whether to look again soon.
func (h *host) catchUp(ctx context.Context, f *fleet.Config) (id string, soon bool) {
	joined := f.JoinedAs() != ""
	if joined && len(f.Unpublished()) > 0 {
		if _, err := f.Unpack(ctx); err == nil {
			say("the files here have been put back as the fleet has them: edit the operator's, and run `muster apply`")
		}
	}
	if own := f.Bundle(); own != nil && h.packetsChecked && f.KeepsPacketsOf(own) {
		id = own.ID()
	} else if own := f.WholeBundle(); own != nil && own.Missing() == 0 {
		id, h.packetsChecked = own.ID(), true
	}
	b, err := bundles.NewExchange(f, h.name).CatchUp(ctx, id == "")
	if b != nil {
		say("fetched version %d of the fleet's files: %q", b.Version(), b.Note())
	}
	if err != nil && joined && !bundles.IsUnreachable(err) && time.Since(h.complained) > repeatAfter {
		h.complained = time.Now()
		say("cannot fetch the fleet's files: %v", err)
	}
	if b != nil || err != nil {
		return "", b != nil || joined && bundles.IsUnreachable(err)
	}
	return id, false
}
