package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/textfile"
)

// A draft is the fleet's files while a command changes them. It starts from the folder's bundle and
// not from the files beside it, so that an old file which someone has put back is never published.
// In a folder with no bundle it starts from the files, and only they are written.
type draft struct {
	folder *Config
	// before and files are named as in contents.go. The first is as the folder's bundle has them.
	before, files bundle.Files
	parents       []*bundle.Bundle
	bundled       bool
	// published are the operator's edits that files include, and that so need not be kept beside them.
	published bundle.Files
	// generated are the default user's passwords that this change has drawn at random.
	generated []users.Hash
	// asked are the former slots that the fleet has been asked about.
	asked []FormerSlot
	// inPlaceOfAll has every file written, and not just those that have changed.
	inPlaceOfAll bool
	// merged has the files of each parent but the first, and own the items that were changed before those were merged.
	merged []bundle.Files
	own    []string
	// authority issues certificates, and signer signs the trust. They differ only during a
	// rotation, which begins with a successor. Each is nil if the folder lacks the key.
	authority, signer, successor *tls.Certificate
}

func (c *Config) newDraft(parent *bundle.Bundle, files bundle.Files) *draft {
	d := &draft{folder: c, before: maps.Clone(files), files: files, bundled: parent != nil}
	authorities := c.authorities()
	if len(authorities) > 0 {
		d.authority, d.signer = authorities[0], authorities[0]
	}
	if parent != nil {
		d.parents, d.signer = []*bundle.Bundle{parent}, nil
		for _, a := range authorities {
			if parent.Authority().Equal(bundleKey(a).Public()) {
				d.signer = a
			}
		}
	}
	return d
}

// authorities returns those whose keys the folder has: the current one, and during a rotation the next.
func (c *Config) authorities() (found []*tls.Certificate) {
	for _, name := range []string{authorityFile, nextAuthorityFile} {
		if a, err := c.authority(name); err == nil {
			found = append(found, a)
		}
	}
	return found
}

// openDraft is for a caller that holds the bundle's lock, or will write nothing.
func (c *Config) openDraft() (*draft, error) {
	own, err := c.readWhole()
	if err != nil {
		return nil, fmt.Errorf("%w: `muster pull` replaces it", err)
	} else if own == nil {
		files, err := c.gather()
		return c.newDraft(nil, files), err
	}
	files, err := unpack(own, c.operatorKeys())
	if errors.Is(err, bundle.ErrNoPart) {
		err = fmt.Errorf("this needs the operator's credential, and %s has none that the fleet lists",
			c.path(operatorDir))
	}
	return c.newDraft(own, files), err
}

// amend changes the fleet's files, all or none, and signs the result. Spreading it is up to the caller.
func (c *Config) amend(ctx context.Context, note string, change func(*draft) error) error {
	unlock, err := c.lockBundle(ctx, note)
	if err != nil {
		return err
	}
	defer unlock()
	d, err := c.openDraft()
	if err == nil {
		err = change(d)
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(d.withdrawFormerSlots(ctx), d.nameHeirs(), d.guardHeirs(ctx)); err != nil {
		return err
	} else if err := d.withdrawFormerSlots(ctx); err != nil { // of the heirs that have been dropped
		return err
	}
	return d.commit(ctx, note)
}

func (d *draft) config() (*Config, error) { return parseConfig(d.folder.Dir, d.files[configFile]) }

func (d *draft) needAuthority() error {
	if d.signer == nil || !d.trusts(d.authority) {
		return fmt.Errorf("this changes keys or certificates, and so needs the fleet's current authority in %s",
			d.folder.path(operatorDir, authorityFile))
	}
	return nil
}

func (d *draft) commit(ctx context.Context, note string) error {
	b, err := d.sign(note)
	if err == nil {
		err = d.guardParting(ctx)
	}
	if err != nil {
		return err
	}
	had := maps.Clone(d.before)
	maps.Copy(had, d.published)
	if d.inPlaceOfAll {
		had = nil
	}
	_, err = d.folder.install(b, d.files, had, "")
	return err
}

// sign completes the draft, and returns its bundle. That is nil if there is to be none, or no new one.
func (d *draft) sign(note string) (*bundle.Bundle, error) {
	if err := cmp.Or(d.guardUsers(), d.nameHeirs(), d.noteFormerSlots(), d.issueMissing()); err != nil || !d.bundled {
		return nil, err
	}
	formed, err := d.folder.formedWith(d.files[formedFile])
	if err != nil {
		return nil, err
	} else if len(formed) > 0 {
		d.files[formedFile] = formedText(formed)
	}
	d.setGone(d.folder.gone(), "")
	items := changedItems(d.before, d.files)
	if len(items) == 0 && len(d.parents) == 1 {
		return nil, nil
	}
	if len(d.parents) == 0 {
		items = nil // there is nothing yet to conflict with
	}
	contents, err := pack(d.folder.Dir, d.files)
	if err != nil {
		return nil, err
	}
	signer, err := d.keys(slices.ContainsFunc(items, isAuthoritys))
	if err != nil {
		return nil, err
	} else if !bundle.HasKey(contents.Operators, bundle.Public(signer.Operator)) {
		return nil, fmt.Errorf("the fleet does not list the key in %s: `muster apply` publishes an edit of "+
			"operators.pem, and `muster rotate operator` makes a new key", d.folder.path(operatorDir, operatorKeyFile))
	}
	// What a merge only took in is listed by an ancestor. Listed again, it would conflict with that side's next change.
	for _, theirs := range d.merged {
		kept := slices.Concat(d.own, changedItems(theirs, d.files))
		items = slices.DeleteFunc(items, func(item string) bool { return !slices.Contains(kept, item) })
	}
	return signer.Sign(contents, bundle.Change{Note: note, Items: items}, d.parents...)
}

func (d *draft) keys(changesTrust bool) (s bundle.Signer, err error) {
	s.Operator, err = d.folder.OperatorKey()
	if err != nil {
		return s, err
	}
	if err := d.needAuthority(); err != nil && changesTrust {
		return s, err
	} else if err != nil {
		return s, nil
	}
	last := d.signer
	s.Authority = bundleKey(d.signer)
	if d.successor != nil {
		s.Successor, last = bundleKey(d.successor), d.successor
	}
	s.Endorsement, err = endorse(last)
	return s, err
}

// issueMissing gives each host a key, and a certificate for each of its voters and heirs, and no other.
func (d *draft) issueMissing() error {
	c, err := d.config()
	if err != nil {
		return err
	}
	byHost := c.certifiedByHost()
	if lacking := d.needAuthority(); lacking != nil {
		return d.checkPlacement(byHost, lacking)
	}
	members, err := d.members()
	if err != nil {
		return err
	}
	wanted := map[string]bool{}
	others := withoutDomains(slices.Concat(slices.Sorted(maps.Keys(byHost)), slices.Sorted(maps.Keys(members))))
	for host, voters := range byHost {
		m, known := members[host]
		if known && m.Key == nil {
			continue
		}
		for _, v := range voters {
			name := onHost(host, certificatePath(v))
			wanted[name] = true
			if d.files[name] != nil {
				continue
			}
			d.files[name], err = certify(c.voterTemplate(v, host, m.Generation), voterLifetime, d.authority)
			if names := c.roamingNames(v.Group, others); err == nil && !slices.Equal(names, []string{host}) {
				d.files[name], err = addRoamingCertificate(d.files[name], append(names, c.ServerName()), d.authority)
			}
			if err != nil {
				return fmt.Errorf("issuing a certificate for %v: %w", v, err)
			}
		}
		if !known && d.bundled {
			if err := members.checkSpelling(c, host); err != nil {
				return err
			}
			key, err := firstHostKey(d.files[onHost(host, certificatePath(voters[0]))])
			if err != nil {
				return fmt.Errorf("the certificate of %v: %w", voters[0], err)
			}
			d.admit(members, host, key)
		}
	}
	maps.DeleteFunc(d.files, func(name string, _ []byte) bool { return isCertificate(name) && !wanted[name] })
	return nil
}

// checkPlacement is for a folder that cannot issue certificates. It returns lacking if the draft needs any.
func (d *draft) checkPlacement(byHost map[string][]Voter, lacking error) error {
	was, err := parseConfig(d.folder.Dir, d.before[configFile])
	if err != nil {
		return lacking
	}
	had := was.certifiedByHost()
	for host, voters := range byHost {
		if slices.ContainsFunc(voters, func(v Voter) bool { return !slices.Contains(had[host], v) }) {
			return lacking
		}
	}
	return nil
}

// gather reads the files of a folder that has no bundle. Any may be missing.
func (c *Config) gather() (_ bundle.Files, unread error) {
	files := bundle.Files{}
	read := func(name, as string) {
		text, err := readIfAny(c.path(name))
		if text != nil {
			files[as] = text
		}
		unread = cmp.Or(unread, err)
	}
	read(changingKeysPath, changingKeysPath)
	for _, name := range []string{configFile, routeKeysFile, trustPath, operatorsPath, hintKeyPath, passwordsPath} {
		read(name, name)
	}
	if list, err := c.Users(); err == nil {
		files[usersPath] = list.Text()
	} else {
		unread = cmp.Or(unread, readFailure(err))
	}
	if latest, err := parseConfig(c.Dir, files[configFile]); err == nil {
		for group := range latest.Voters {
			read(routeKeyPath(group), routeKeyPath(group))
		}
		for v := range latest.Everyone() {
			read(certificatePath(v), onHost(HostOf(latest.Addr(v.Group, v.Slot)), certificatePath(v)))
		}
	}
	return files, unreadable(unread)
}

// edited returns the files that an operator may edit, and that differ from the draft's.
func (d *draft) edited() (_ bundle.Files, unread error) {
	files := bundle.Files{}
	for _, name := range editable {
		text, err := textfile.Read(d.folder.path(name))
		if err == nil && !bytes.Equal(text, d.before[name]) {
			files[name] = text
		}
		unread = cmp.Or(unread, unlessAbsent(err))
	}
	return files, unreadable(unread)
}
