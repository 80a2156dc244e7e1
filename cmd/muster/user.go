package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/priority"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/upkeep"
)

type userCmd struct {
	fleetFlag
	Add    userAddCmd    `cmd:"" help:"Add a user, and write its certificate or print its password as the last line."`
	Set    userSetCmd    `cmd:"" help:"Change a user's role, prefixes or priority, on its open connections too."`
	Rotate userRotateCmd `cmd:"" help:"Give a user a second password or certificate, and later drop the first."`
	Retire userRetireCmd `cmd:"" help:"Have status fail until every user has a new credential, which no earlier snapshot of the hosts can learn."`
	Remove userRemoveCmd `cmd:"" help:"Remove a user, and close its connections."`
	List   userListCmd   `cmd:"" help:"List the users, and check that every voter has them."`
}

// userArg is embedded by every subcommand that changes one user.
type userArg struct {
	Name string `arg:"" help:"The user's name."`
}

// change makes a change and publishes it. It prints any new password last, even
// if publishing has met a split, since the change is then kept all the same.
func (c *userCmd) change(ctx context.Context, note, done string, made credential, change func(*users.List) error) error {
	defer made.discard()
	f, err := c.load()
	if err == nil {
		f, err = reconcile(ctx, f)
	}
	if err != nil {
		return err
	}
	var digest string
	if err := f.ChangeUsers(ctx, "user "+note, func(list *users.List) error {
		err := change(list)
		digest = list.Digest()
		return err
	}); err != nil {
		return err
	}
	made.keep()
	fmt.Println(done)
	err = spread(ctx, f)
	tellRollout(ctx, f, digest)
	made.tell()
	return err
}

// ofUser turns a change of one user into one of the list.
func ofUser(name string, change func(*users.User) error) func(*users.List) error {
	return func(list *users.List) error {
		u, err := list.Find(name)
		if err != nil {
			return err
		}
		return change(u)
	}
}

type userAddCmd struct {
	userArg
	certificateFlag
	Role   users.Role `required:"" enum:"read,write,monitor" placeholder:"read|write|monitor" help:"Read keys; read and write them; or read only status and metrics."`
	Prefix []string   `sep:"none" placeholder:"P" help:"Allow only the keys, aliases and consumers' names that begin with P. It may be repeated."`
	priorityFlag
}

type priorityFlag struct {
	MaxPriority priority.Class `placeholder:"emergency|existing|new" help:"The highest priority that its commands may have in an overload. A new user's is existing."`
}

// applyTo leaves the default out of the file.
func (f priorityFlag) applyTo(u *users.User) {
	u.MaxPriority = cmp.Or(f.MaxPriority, u.MaxPriority)
	if u.MaxPriority == priority.Existing {
		u.MaxPriority = priority.Auto
	}
}

func (c *userAddCmd) Run(ctx context.Context, parent *userCmd) error {
	if c.Certificate != "" && !c.Role.HasKeys() {
		return errMonitorByCertificate
	}
	made, err := c.newCredential()
	if err != nil {
		return err
	}
	return parent.change(ctx, "add "+c.Name, "Added the user "+c.Name+".", made, func(list *users.List) error {
		u := users.User{Name: c.Name, Role: c.Role, Prefixes: c.Prefix, Hashes: []users.Hash{made.hash}}
		c.applyTo(&u)
		list.Add(u)
		return nil
	})
}

type userSetCmd struct {
	userArg
	Role   users.Role `placeholder:"read|write|monitor" help:"The new role."`
	Prefix []string   `sep:"none" xor:"keys" placeholder:"P" help:"The new prefixes, in place of all the old ones. It may be repeated."`
	// AllKeys opens every key to the user. It is off so that no other change widens a user's rights. Turn it on for a user
	// that must no longer be confined. See journal/users.md.
	AllKeys bool `xor:"keys" help:"Drop all the prefixes."`
	priorityFlag
}

func (c *userSetCmd) Run(ctx context.Context, parent *userCmd) error {
	if c.Role == "" && len(c.Prefix) == 0 && !c.AllKeys && c.MaxPriority == priority.Auto {
		return errors.New("say what to change, with --role, --prefix, --all-keys or --max-priority")
	}
	return parent.change(ctx, "set "+c.Name, "Changed the user "+c.Name+".", credential{}, ofUser(c.Name, func(u *users.User) error {
		saysWhichKeys, hadKeys := len(c.Prefix) > 0 || c.AllKeys, u.Role.HasKeys()
		u.Role = cmp.Or(c.Role, u.Role)
		c.applyTo(u)
		switch {
		case saysWhichKeys || !u.Role.HasKeys():
			u.Prefixes = c.Prefix
		case !hadKeys:
			return fmt.Errorf("%s reaches no key now, so say which keys it may reach, with --prefix or --all-keys", c.Name)
		}
		return nil
	}))
}

type userRotateCmd struct {
	userArg
	certificateFlag
	Step string `arg:"" enum:"begin,finish,cancel" help:"begin prints a second password. finish drops the first, and cancel the second. Either closes the connections that used it."`

	// Unchecked ends the old password without waiting for silent voters. It is off because clients could be shut out of a
	// voter that lacks the new one. Turn it on if the old password has leaked. See journal/users.md.
	Unchecked bool `help:"Finish even if the second password has not reached every voter."`
}

func (c *userRotateCmd) Run(ctx context.Context, parent *userCmd) error {
	if c.Step != "begin" && c.Certificate != "" {
		return errors.New("only begin makes a certificate: leave --certificate out")
	}
	if c.Step == "finish" {
		if err := c.checkBegun(ctx, parent); err != nil {
			return err
		}
		done := "Only the newest password of " + c.Name + " is left."
		return parent.change(ctx, "rotate "+c.Name+" finish", done, credential{}, ofUser(c.Name, func(u *users.User) error {
			u.Hashes = u.Hashes[len(u.Hashes)-1:]
			return nil
		}))
	}
	if c.Step == "cancel" {
		done := "Only the oldest password of " + c.Name + " is left."
		return parent.change(ctx, "rotate "+c.Name+" cancel", done, credential{}, ofUser(c.Name, func(u *users.User) error {
			u.Hashes = u.Hashes[:1]
			return nil
		}))
	}
	made, err := c.newCredential()
	if err != nil {
		return err
	}
	done := fmt.Sprintf("%s has a second %s. Move its clients to that, and then run `muster user rotate %[1]s finish`.", c.Name, made.kind())
	return parent.change(ctx, "rotate "+c.Name+" begin", done, made, ofUser(c.Name, func(u *users.User) error {
		if c.Certificate != "" && !u.Role.HasKeys() {
			return errMonitorByCertificate
		}
		if len(u.Hashes) > 1 {
			return fmt.Errorf("%s has two passwords already. Move its clients to the second, and only then run "+
				"`muster user rotate %[1]s finish`. If that password is lost, `muster user rotate %[1]s cancel` takes it back", c.Name)
		}
		u.Hashes = append(u.Hashes, made.hash)
		return nil
	}))
}

// checkBegun returns an error unless every voter has the second password. Until then clients cannot have moved to it.
func (c *userRotateCmd) checkBegun(ctx context.Context, parent *userCmd) error {
	f, err := parent.load()
	if err != nil || c.Unchecked {
		return err
	}
	f, err = reconcile(ctx, f)
	if err != nil {
		return err
	}
	list, err := f.Users()
	if err == nil {
		_, err = list.Find(c.Name)
	}
	if err == nil && !tellRollout(ctx, f, list.Digest()) {
		err = errors.New("not every voter has the second password, so finishing could shut its clients out. " +
			"Nothing has been changed: bring those voters up to date, or pass --unchecked")
	}
	return err
}

type userRemoveCmd struct{ userArg }

func (c *userRemoveCmd) Run(ctx context.Context, parent *userCmd) error {
	return parent.change(ctx, "remove "+c.Name, "Removed the user "+c.Name+".", credential{},
		func(list *users.List) error { return list.Remove(c.Name) })
}

type userListCmd struct{}

func (c *userListCmd) Run(ctx context.Context, f *fleet.Config) error {
	list, err := f.Users()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "NAME\tROLE\tPASSWORDS\tPREFIXES\n%s\teverything\t%d\tall keys\n", users.Default, len(list.Default))
	for _, u := range list.Users {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", u.Name, u.Role, len(u.Hashes), describePrefixes(u))
	}
	table.Flush()
	for _, u := range list.Users {
		if u.MaxPriority != priority.Auto {
			fmt.Printf("The highest priority of %s is %v.\n", u.Name, u.MaxPriority)
		}
	}
	fmt.Println()
	if !tellRollout(ctx, f, list.Digest()) {
		return errors.New("these users are not known to be in force at every voter: `muster status` says why")
	}
	return nil
}

func describePrefixes(u users.User) string {
	if !u.Role.HasKeys() {
		return "no keys"
	} else if !u.Limited() {
		return "all keys"
	}
	var quoted []string
	for _, prefix := range u.Prefixes {
		quoted = append(quoted, strconv.Quote(prefix))
	}
	return strings.Join(quoted, " ")
}

// tellRollout says which voters have the folder's users in force.
func tellRollout(ctx context.Context, f *fleet.Config, digest string) (everywhere bool) {
	rollout := upkeep.CheckUsers(ctx, admin.NewClient(f), digest)
	tell := func(what string, voters []string) {
		if len(voters) > 0 {
			fmt.Printf("%s: %s\n", what, admin.FirstFew(voters))
		}
	}
	behind := len(rollout.Stale) + len(rollout.Silent)
	fmt.Printf("In force at %d of %d voters.\n", rollout.Current, rollout.Current+behind)
	tell("Still with other users", rollout.Stale)
	tell("Not answering", rollout.Silent)
	if !f.NeedsPassword(fleet.HostOf(f.Addr(0, 0))) {
		who := "a client of the fleet's own user, or of root,"
		if f.AdmitsAnyone() {
			who = "a client"
		}
		fmt.Printf("This fleet needs no password, so %s that sends none may do everything: see client_password in fleet.toml.\n", who)
	}
	return behind == 0
}
