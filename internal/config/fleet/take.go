package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/store/textfile"
)

// This file is how a folder comes to have a bundle that was signed elsewhere. The files beside the bundle
// are only unpacked from it. Voters read those, so they start and serve whatever happens here.

const (
	bundleFile = "bundle"
	// A host's bundleFile has only that host's packet. It keeps the others', to pass them on, in packetsFile: the
	// last whole bundle that changed any. They are nearly all of a bundle's size, and most changes leave them alone.
	packetsFile = "bundle.packets"
	// headFile is a host's second copy of its bundle's head. If the bundle is lost, it tells which are older.
	headFile = credentialsDir + "/bundle.head"
	// reserveFile keeps room on a host's disk.
	reserveFile = "bundle.reserve"
	// oldSuffix marks an operator's edit that was kept when its file was replaced.
	oldSuffix = ".old"
)

// BundlePath names the folder's bundle.
func (c *Config) BundlePath() string { return c.path(bundleFile) }

// Bundle returns the folder's bundle without its packets, or nil if it has no sound one.
// That includes one which cannot be read, so it must decide nothing, except under [Config.Lock].
func (c *Config) Bundle() *bundle.Bundle {
	b, _ := c.readBundle(bundleFile, bundle.ParseHead)
	return b
}

// readHead reads bundleFile or headFile. It returns nil and no error for one that is missing or damaged.
func (c *Config) readHead(name string) (*bundle.Bundle, error) {
	b, err := c.readBundle(name, bundle.ParseHead)
	return b, unreadable(readFailure(err))
}

// latestHead is Bundle, or on a host that has lost that file, the copy of its head.
// It fails if it has neither, and one could not be read.
func (c *Config) latestHead() (_ *bundle.Bundle, lost bool, _ error) {
	own, err := c.readHead(bundleFile)
	if own != nil {
		return own, false, nil
	}
	head, headErr := c.readHead(headFile)
	if head != nil {
		return head, true, nil
	}
	return nil, false, cmp.Or(err, headErr)
}

// WholeBundle is like Bundle, with the packets.
func (c *Config) WholeBundle() *bundle.Bundle {
	b, _ := c.readWhole()
	return b
}

func (c *Config) readWhole() (*bundle.Bundle, error) {
	b, err := c.readBundle(bundleFile, bundle.Parse)
	if b != nil && b.Missing() > 0 {
		if rest, _ := c.readBundle(packetsFile, bundle.Parse); rest != nil {
			b.Borrow(rest)
		}
	}
	return b, err
}

// KeepsPacketsOf reports whether a host has a bundle's packets. It does not read them, so they may be damaged.
func (c *Config) KeepsPacketsOf(b *bundle.Bundle) bool {
	kept, _ := c.readBundle(packetsFile, bundle.ParseHead)
	return kept != nil && maps.Equal(kept.Trust.Packets, b.Trust.Packets)
}

// CopyBundle writes the folder's bundle, whose head it is given, with the packets that the folder has.
func (c *Config) CopyBundle(w io.Writer, head *bundle.Bundle) error {
	name := bundleFile
	if c.KeepsPacketsOf(head) {
		name = packetsFile
	}
	f, err := os.Open(c.path(name))
	if err != nil {
		return err
	}
	defer f.Close()
	return head.Splice(w, f)
}

// readBundle returns nil and no error if there is no such file.
func (c *Config) readBundle(name string, parse func(io.Reader) (*bundle.Bundle, error)) (*bundle.Bundle, error) {
	f, err := os.Open(c.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	b, err := parse(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.path(name), err)
	}
	return b, nil
}

// Published returns fleet.toml as the folder's bundle has it, or nil.
func (c *Config) Published() *Config {
	text, _ := c.published(configFile) // as for Bundle
	published, err := parseConfig(c.Dir, text)
	if err != nil {
		return nil
	}
	return published
}

// GroupsIn returns how many groups a bundle has in service, or zero if that cannot be read.
func (c *Config) GroupsIn(b *bundle.Bundle) int {
	signed, err := parseConfig(c.Dir, b.File(configFile))
	if err != nil {
		return 0
	}
	return signed.Groups
}

// published returns a file as the folder's bundle has it, or nil.
func (c *Config) published(name string) ([]byte, error) {
	b, err := c.readHead(bundleFile)
	if b == nil {
		return nil, err
	}
	return b.File(name), nil
}

// Folder returns a Config that knows only its folder, for one that may have no fleet.toml.
// It is good for the methods that deal with bundles and keys.
func Folder(dir string) *Config { return &Config{Dir: dir} }

func (c *Config) operatorKeys() (keys []ed25519.PrivateKey) {
	if key, err := c.OperatorKey(); err == nil {
		keys = append(keys, key)
	}
	for _, a := range c.authorities() {
		keys = append(keys, bundleKey(a))
	}
	return keys
}

// SharesOneFolder reports whether the operator and every voter use the same folder, as `muster up` makes it.
func (c *Config) SharesOneFolder() bool {
	hosts := c.EveryHost()
	return len(hosts) == 1 && hosts[0].Name == DefaultHost
}

// JoinedAs returns the name of the host whose folder this is, or "".
func (c *Config) JoinedAs() string {
	k, _ := readParsed(c.path(hostKeyFile), parseHostKey)
	return k.Host
}

// keys returns those with which the folder reads bundles, and its host's name unless they are
// an operator's. The name that it is given is for a host that has never had a bundle.
func (c *Config) keys(name string) (keys []ed25519.PrivateKey, host string) {
	keys = c.operatorKeys()
	if len(keys) > 0 {
		return keys, ""
	}
	if k, err := readParsed(c.path(hostKeyFile), parseHostKey); err == nil {
		return []ed25519.PrivateKey{k.Key}, k.Host
	}
	if latest, err := Load(c.Dir); err == nil && len(latest.VotersOn(name)) > 0 {
		if key, err := readParsed(c.path(certificatePath(latest.VotersOn(name)[0])), firstHostKey); err == nil {
			keys = append(keys, key)
		}
	}
	return keys, name
}

// BundleLogin returns the folder's [bundle.Login], or "" if it has no key. A host gives its name.
func (c *Config) BundleLogin(host string, binding []byte) string {
	keys, _ := c.keys(host)
	return bundle.Login(binding, keys...)
}

// Compare says how a bundle stands to the folder's. A folder that knows of none believes its
// fleet.toml and ca.pem, or if it has lost those too, its operator's keys.
func (c *Config) Compare(b *bundle.Bundle) bundle.Relation {
	own, lost, unread := c.latestHead()
	if lost && own.ID() == b.ID() {
		return bundle.Newer // than none
	} else if own != nil {
		return b.Compare(own)
	}
	trust, err := readIfAny(c.TrustPath())
	if unread != nil || err != nil {
		return bundle.Foreign
	}
	authorities := c.authorities()
	believed := isEndorsed(b, trust) || slices.ContainsFunc(b.Trust.Authorities, func(a bundle.Authority) bool {
		isSame := func(ours *tls.Certificate) bool { return a.Key.Equal(bundleKey(ours).Public()) }
		return slices.ContainsFunc(authorities, isSame)
	})
	if key, err := c.OperatorKey(); err == nil && trust == nil && authorities == nil {
		believed = b.Operator().Equal(key.Public())
	}
	if believed && (c.Name == "" || c.Name == b.Trust.Fleet) {
		return bundle.Newer
	}
	return bundle.Foreign
}

// Taken is what came of offering a folder a bundle.
type Taken struct {
	// Relation is how it stood to the folder's. It was taken if it was newer.
	Relation bundle.Relation
	// Missing counts the packets that the folder's bundle now lacks.
	Missing int
	// Kept are where an operator's edits are now, that it replaced.
	Kept []string
}

// Take offers the folder a bundle. A host gives its name.
func (c *Config) Take(ctx context.Context, b *bundle.Bundle, host string) (t Taken, err error) {
	// Most offers need no lock, which a folder that is read-only could not give.
	if own := c.Bundle(); own != nil && own.ID() == b.ID() && isWhole(c.WholeBundle()) {
		return Taken{Relation: bundle.Same}, nil
	}
	unlock, err := c.lockBundle(ctx, "taking a bundle")
	if err != nil {
		return t, err
	}
	defer unlock()
	if _, _, err := c.latestHead(); err != nil {
		return t, err
	}
	t.Relation = c.Compare(b)
	if !t.Relation.IsCurrent() {
		return t, nil
	}
	keys, host := c.keys(host)
	accept := func(files bundle.Files, next *Config) error { return c.checkNotLeftBehind(files, next, host) }
	if t.Relation == bundle.Newer && host != "" && c.KeepsPacketsOf(b) {
		if own, _ := c.readBundle(bundleFile, bundle.Parse); own != nil {
			b.Borrow(own)
		}
		if _, err := c.unpackAndInstall(b, keys, nil, host, accept); !errors.Is(err, bundle.ErrNoPacket) {
			return t, err
		}
	}
	var had bundle.Files
	if own := c.WholeBundle(); own != nil {
		b.Borrow(own)
		// If a command died between the two parts of an offer, its own folder would have the only whole copy.
		if b.Missing() > 0 && own.Missing() == 0 {
			return t, bundle.ErrNoPacket
		}
		if host == "" {
			had, _ = unpack(own, keys)
		}
	}
	t.Missing = b.Missing()
	t.Kept, err = c.unpackAndInstall(b, keys, had, host, accept)
	return t, err
}

func isWhole(b *bundle.Bundle) bool { return b != nil && b.Missing() == 0 }

// Unpack puts back every file as the folder's bundle has it. It returns where it has kept an operator's edits.
func (c *Config) Unpack(ctx context.Context) (kept []string, err error) {
	unlock, err := c.lockBundle(ctx, "unpacking the bundle")
	if err != nil {
		return nil, err
	}
	defer unlock()
	own, err := c.readWhole()
	if own == nil {
		return nil, cmp.Or(err, ErrNoBundle)
	}
	keys, host := c.keys("")
	return c.unpackAndInstall(own, keys, nil, host, nil)
}

// ErrWrongJoin is wrapped by Join's error if the fault is in the file.
var ErrWrongJoin = errors.New("not a join file for this folder")

// Join makes the folder a host's, from a join file, and returns the host's name. It never takes a folder
// backward. The first time, it has the name checked.
func (c *Config) Join(ctx context.Context, path string, check func(host string) error) (string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	first, rest, _ := bytes.Cut(text, []byte("\n"))
	key, keyErr := parseHostKey(first)
	b, err := bundle.Parse(bytes.NewReader(rest))
	if err := cmp.Or(keyErr, err); err != nil {
		return "", fmt.Errorf("%s is %w: %w. `muster host add NAME` writes it again", path, ErrWrongJoin, err)
	}
	if err := c.checkJoin(b, key.Host, check); err != nil {
		return "", fmt.Errorf("%s is %w: %w", path, ErrWrongJoin, err)
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return "", err
	}
	unlock, err := c.lockBundle(ctx, "up --join")
	if err != nil {
		return "", err
	}
	defer unlock()
	own, err := c.readWhole()
	if own != nil {
		b.Borrow(own)
		if b.Compare(own) != bundle.Newer {
			b = own
		}
	} else if head, _, _ := c.latestHead(); c.JoinedAs() != "" && (head == nil || !c.Compare(b).IsCurrent()) {
		// The join file is often still there from the host's first day, with users and keys that are long gone.
		return "", fmt.Errorf("%w. Another host will supply one. To go back to %s, delete all here but that, data/, witness/ and served/",
			cmp.Or(err, fmt.Errorf("%s is missing", c.BundlePath())), path)
	}
	keys, _ := c.keys("")
	_, err = c.unpackAndInstall(b, append(keys, key.Key), nil, key.Host, nil)
	return key.Host, err
}

func (c *Config) checkJoin(b *bundle.Bundle, host string, check func(string) error) error {
	present, err := Load(c.Dir)
	switch own, was := c.Bundle(), c.JoinedAs(); {
	case len(c.operatorKeys()) > 0:
		return fmt.Errorf("%s is an operator's folder: give the host one of its own, with --dir", c.Dir)
	case own != nil && b.Compare(own) == bundle.Foreign, err == nil && present.Name != b.Trust.Fleet:
		return fmt.Errorf("it is not from the fleet in %s: use that fleet's join file, or an empty folder", c.Dir)
	case was != "" && was != host:
		return fmt.Errorf("it is for %s, and %s is the folder of %s. "+
			"If that was a mistake, start again in an empty folder", host, c.Dir, was)
	case was == "":
		return check(host)
	}
	return nil
}

// unpackAndInstall lets accept refuse the files, unless that is nil.
func (c *Config) unpackAndInstall(
	b *bundle.Bundle, keys []ed25519.PrivateKey, had bundle.Files, host string, accept func(bundle.Files, *Config) error,
) (kept []string, err error) {
	files, err := unpack(b, keys)
	if err != nil {
		return nil, err
	}
	next, err := checkFiles(c.Dir, files)
	if err != nil {
		return nil, fmt.Errorf("this build cannot use the bundle's files: %w", err)
	} else if next.Name != b.Trust.Fleet {
		return nil, fmt.Errorf("the bundle is of %s, and its fleet.toml of %s", b.Trust.Fleet, next.Name)
	}
	if accept != nil {
		if err := accept(files, next); err != nil {
			return nil, err
		}
	}
	return c.install(b, files, had, host)
}

// install writes a bundle, if any, and then its files for a host or, with no name, for an operator. It leaves
// those that are as in had. It keeps an operator's edits beside the files that replace them, and returns where.
func (c *Config) install(b *bundle.Bundle, files, had bundle.Files, host string) (kept []string, err error) {
	if host != "" { // or else it may be an operator's folder, or another host's
		if err := c.checkReadable(filepath.Join(operatorDir, operatorKeyFile), hostKeyFile); err != nil {
			return nil, err
		}
	}
	want, had := c.inFolder(files, host), c.inFolder(had, host)
	names := slices.Sorted(maps.Keys(want))
	switch {
	case b == nil:
	case host == "":
		want[bundleFile], names = b.Encode(), slices.Insert(names, 0, bundleFile)
	case b.Missing() > 0:
		want[bundleFile], want[headFile] = b.EncodeFor(host), b.EncodeFor()
		names = slices.Insert(names, 0, bundleFile, headFile)
	default:
		want[bundleFile], want[headFile], want[packetsFile] = b.EncodeFor(host), b.EncodeFor(), b.Encode()
		names = slices.Insert(names, 0, bundleFile, headFile, packetsFile)
	}
	// A running `up` starts voters when it sees fleet.toml change.
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == configFile }), configFile)
	var writes []file
	for _, name := range names {
		if bytes.Equal(want[name], had[name]) {
			continue
		}
		present, err := textfile.Read(c.path(name))
		if bytes.Equal(present, want[name]) {
			continue
		}
		mayBeEdited := host == "" && slices.Contains(editable, name)
		if mayBeEdited && unlessAbsent(err) != nil {
			return nil, unreadable(err)
		}
		if err == nil && mayBeEdited && !bytes.Equal(present, had[name]) {
			writes = append(writes, file{name + oldSuffix, present, modeOf(name)})
			kept = append(kept, c.path(name+oldSuffix))
		}
		writes = append(writes, file{name, want[name], modeOf(name)})
	}
	switch {
	case host != "":
		err = writeWithReserve(c.Dir, writes...)
	case b != nil:
		err = c.writeResumably(b.ID(), writes...)
	default:
		err = writeFiles(c.Dir, writes...)
	}
	if err != nil {
		return nil, fmt.Errorf("writing to %s: %w", c.Dir, err)
	}
	if host != "" {
		c.removeOthersSecrets(want, host)
	}
	return kept, nil
}

// writeWithReserve is writeFiles for a host, which must be able to remove a user or a key though its disk is full.
// It keeps a file of zeros with room for any change, and gives that up for as long as it needs to.
func writeWithReserve(dir string, files ...file) error {
	path, size := filepath.Join(dir, reserveFile), int64(1<<20)
	err := writeFiles(dir, files...)
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && os.Remove(path) == nil {
		err = writeFiles(dir, files...)
	}
	if packets, err := os.Stat(filepath.Join(dir, packetsFile)); err == nil {
		size += 2 * packets.Size()
	}
	if f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, secret); err == nil {
		have, _ := f.Seek(0, io.SeekEnd)
		_, _ = f.Write(make([]byte, max(size-have, 0))) // as much as fits
		f.Close()
	}
	return err
}

// removeOthersSecrets deletes what a host was once given by hand, and has no use for. Passwords would overrule
// users.json. The certificate of another host's voter would outlive this host's revocation,
// and may yield the other host's key.
func (c *Config) removeOthersSecrets(own bundle.Files, host string) {
	_ = os.Remove(c.PasswordsPath())
	m, _ := parseMembers(own[membersPath]) // which has been checked
	found, _ := fs.Glob(os.DirFS(c.Dir), certificatesPattern)
	for _, name := range found {
		v, _ := voterOfCertificate(name)
		if own[name] == nil && m[host].Former[v.String()] {
			_ = os.Remove(c.path(name))
		} else if own[name] != nil || c.CheckDataDisk(v) != nil {
			continue
		} else if _, err := os.Stat(c.DataDir(v.Group, v.Slot)); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(c.path(name))
		}
	}
}

// inFolder returns a bundle's files as a folder has them. An operator's has each voter's certificate for its home.
func (c *Config) inFolder(files bundle.Files, host string) bundle.Files {
	placed := bundle.Files{}
	for name, text := range files {
		if owner, rest, _ := splitHost(name); owner == "" || owner == host {
			placed[rest] = text
		}
	}
	if config, err := parseConfig(c.Dir, files[configFile]); err == nil && host == "" {
		for v := range config.Everyone() {
			if text := files[onHost(HostOf(config.Addr(v.Group, v.Slot)), certificatePath(v))]; text != nil {
				placed[certificatePath(v)] = text
			}
		}
	}
	// These are the folder's own records, which are read together with the bundle's.
	delete(placed, formedFile)
	delete(placed, goneFile)
	delete(placed, movesFile)
	return placed
}
