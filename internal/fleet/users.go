package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"example.com/muster/internal/users"
)

const (
	usersFile = "users.json"
	// usersLockFile is not the folder's lock, so that a long resize cannot hold up a removal.
	usersLockFile = "users.lock"
)

// UsersPath names the file of users and the hashes of their passwords.
func (c *Config) UsersPath() string { return c.path(credentialsDir, usersFile) }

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
	list.Default = hashesOf(passwords...)
	return list, err
}

func hashesOf(passwords ...string) (hashes []users.Hash) {
	for _, password := range passwords {
		hashes = append(hashes, users.HashOf(password))
	}
	return hashes
}

// ChangeUsers rewrites users.json, unless the change fails or leaves a list that is not valid.
func (c *Config) ChangeUsers(ctx context.Context, change func(*users.List) error) error {
	if _, err := os.Stat(c.PasswordsPath()); err != nil {
		return fmt.Errorf("users are changed in the folder that `muster init` wrote, and copied from there: %w", err)
	}
	unlock, err := c.lock(ctx, usersLockFile, "user")
	if err != nil {
		return err
	}
	defer unlock()
	list, err := c.Users()
	if err != nil {
		return err
	}
	if err := change(&list); err != nil {
		return err
	}
	if err := list.Check(); err != nil {
		return err
	}
	return writeFiles(c.path(credentialsDir), file{usersFile, list.Text(), secret})
}

// followedUsers is how a running voter learns of a change of users.
type followedUsers struct {
	builtIn []*users.User

	mu        sync.Mutex
	list      *watched[users.List]
	passwords *watched[[]string]
	table     *users.Table
}

func (cr *Credentials) followUsers() error {
	list, err := cr.fleet.Users()
	f := &cr.users
	f.builtIn = cr.builtInUsers()
	f.list = &watched[users.List]{path: cr.fleet.UsersPath(), parse: users.Parse, value: list}
	f.passwords = &watched[[]string]{path: cr.fleet.PasswordsPath(), parse: parsePasswords}
	f.table = users.NewTable(list, f.builtIn...)
	return err
}

// Users is like [Config.Users], with the built-in users added. The pointer changes only
// if a file has. A file that is half copied, or a users.json that is missing, changes nothing.
func (cr *Credentials) Users() *users.Table {
	f := &cr.users
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.list.version
	list, inUse := f.list.get(), f.table.List()
	switch err := f.passwords.refresh(); {
	case err == nil:
		list.Default = hashesOf(f.passwords.value...)
	case !errors.Is(err, fs.ErrNotExist) || f.list.version == 0:
		list.Default = inUse.Default
	}
	if f.list.version != before || !slices.Equal(list.Default, inUse.Default) {
		f.table = users.NewTable(list, f.builtIn...)
	}
	return f.table
}
