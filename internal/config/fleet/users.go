package fleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/roster"
)

// UsersPath names the file of users and the hashes of their passwords.
func (c *Config) UsersPath() string { return c.path(usersPath) }

// Users reads the fleet's users from two files, of which a folder needs only one. A voter's folder may
// lack the passwords file, and a folder from before there were users has no users.json. If both
// are there, the passwords file decides for the default user, so that editing it still works.
func (c *Config) Users() (users.List, error) {
	list, listErr := readParsed(c.UsersPath(), users.Parse)
	if listErr != nil && !errors.Is(listErr, fs.ErrNotExist) {
		return list, listErr
	}
	passwords, err := readParsed(c.PasswordsPath(), parsePasswords)
	if errors.Is(err, fs.ErrNotExist) {
		return list, listErr
	}
	list.SetDefault(hashesOf(passwords...))
	return list, err
}

func hashesOf(passwords ...string) (hashes []users.Hash) {
	for _, password := range passwords {
		hashes = append(hashes, users.HashOf(password))
	}
	return hashes
}

// ChangeUsers changes the users, unless the change fails or leaves a list that is not valid.
func (c *Config) ChangeUsers(ctx context.Context, note string, change func(*users.List) error) error {
	return c.amend(ctx, note, func(d *draft) error {
		if d.files[passwordsPath] == nil {
			return fmt.Errorf("users are changed in the operator's folder, and %s is missing", c.PasswordsPath())
		}
		list, err := users.Parse(d.files[usersPath])
		if err == nil {
			err = change(&list)
		}
		if err != nil {
			return err
		}
		d.files[usersPath] = list.Text()
		return list.Check()
	})
}

// setPasswords gives the default user some passwords, and the draft that list of users.
func (d *draft) setPasswords(list users.List, passwords []string) error {
	list.Default = hashesOf(passwords...)
	d.files[usersPath], d.files[passwordsPath] = list.Text(), []byte(strings.Join(passwords, "\n")+"\n")
	return list.Check()
}

// followedUsers is how a running voter learns of a change of users.
type followedUsers struct {
	mu        sync.Mutex
	layout    *Layout             // from whose keys the built-in users were made
	operators []ed25519.PublicKey // likewise
	list      *watched[users.List]
	passwords *watched[[]string]
	table     *users.Table
	// own is the folder's list. The table has what is left of it within the users of later, which is a bundle that the folder lacked, or nil.
	own, laterUsers users.List
	later           *bundle.Bundle
	laterConfig     atomic.Pointer[Config] // see [Credentials.Later]
	// witnessCheck is made from table's list, before that admits anyone. See [Credentials.CheckWitness].
	witnessCheck atomic.Pointer[func([]roster.Process) error]
}

func (cr *Credentials) followUsers() error {
	list, err := cr.fleet.Users()
	f := &cr.users
	f.layout, f.operators = cr.Layout(), cr.Operators()
	f.list = &watched[users.List]{path: cr.fleet.UsersPath(), parse: users.Parse, value: list}
	f.passwords = &watched[[]string]{path: cr.fleet.PasswordsPath(), parse: parsePasswords}
	cr.admit(list)
	return err
}

func (cr *Credentials) admit(list users.List) {
	cr.users.witnessCheck.Store(new(witnessCheck(&list)))
	cr.users.own = list
	if cr.users.later != nil {
		list = list.Within(&cr.users.laterUsers)
	}
	cr.users.table = users.NewTable(list, cr.builtInUsers()...)
}

// HeedUsersOf takes away, in memory, whatever a bundle takes from the users, if it is newer than the folder's.
// That lasts until the folder has caught up. It reports whether the bundle was news.
func (cr *Credentials) HeedUsersOf(b *bundle.Bundle) bool {
	f := &cr.users
	if cr.fleet.Compare(b) != bundle.Newer {
		return false
	}
	keys, _ := cr.fleet.keys("")
	shared, _ := b.OpenShared(keys...)
	list, err := users.Parse(shared[usersPath])
	if err != nil { // as on a host that has been revoked
		list = users.List{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.later != nil && b.Compare(f.later) != bundle.Newer {
		return false
	}
	f.later, f.laterUsers = b, list
	cr.admit(f.own)
	cr.heedConfigOf(b)
	return true
}

// Users is like [Config.Users], with the built-in users added. The pointer changes only
// if a file has. A file that is damaged, or a users.json that is missing, changes nothing.
func (cr *Credentials) Users() *users.Table {
	f := &cr.users
	f.mu.Lock()
	defer f.mu.Unlock()
	before, overtaken := f.list.version, cr.reviewLater()
	list, inUse := f.list.get(), f.own
	switch err := f.passwords.refresh(); {
	case err == nil:
		list.SetDefault(hashesOf(f.passwords.value...))
	case !errors.Is(err, fs.ErrNotExist) || f.list.version == 0:
		list.SetDefault(inUse.Default)
	}
	operators := cr.OperatorsNow()
	rekeyed := !f.layout.GroupKey.Equal(cr.GroupKey()) || !slices.Equal(f.layout.HintKey, cr.HintKey()) ||
		!slices.EqualFunc(f.operators, operators, slices.Equal)
	if f.list.version != before || !slices.Equal(list.Default, inUse.Default) || rekeyed || overtaken {
		f.layout, f.operators = cr.Layout(), operators
		cr.admit(list)
	}
	return f.table
}
