package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/textfile"
)

// Earlier releases took every word of the password file for a password, even those of a comment. A fleet may still
// have such a file, so only an edit is refused for that. Everything else reads just the lines that are plainly passwords.

// parsePasswords returns the words that stand alone on their lines, before any comment. It insists on the final
// newline, so that a voter which reads the file while it is being written cannot take the start of a password for one.
func parsePasswords(text []byte) (passwords []string, _ error) {
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if i := slices.IndexFunc(words, beginsComment); i >= 0 {
			words = words[:i]
		}
		if len(words) == 1 {
			passwords = append(passwords, words[0])
		}
	}
	if words := strings.Fields(string(text)); len(passwords) > 1 && string(text) == strings.Join(words, "\n")+"\n" {
		passwords = passwordsAmong(words)
		if len(passwords) == 0 {
			return nil, errors.New("its passwords cannot be told from the words of a comment: leave only one password, or two")
		}
	}
	if len(passwords) == 0 || !bytes.HasSuffix(text, []byte("\n")) {
		return nil, errors.New("it must hold passwords, each followed by a newline. None may have a blank, or begin with #")
	}
	return passwords, nil
}

// generated matches the passwords that any release has made.
var generated = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// passwordsAmong is for a file that an earlier release may have rewritten with one word a line, so that nothing shows where a comment ends.
// It returns none if it cannot tell, as when a comment may hold a former password.
func passwordsAmong(words []string) (passwords []string) {
	plain := slices.IndexFunc(words, beginsComment)
	if plain < 0 {
		plain = len(words)
	}
	if plain <= 2 {
		passwords, words = words[:plain], words[plain:]
	}
	i := slices.IndexFunc(words, generated.MatchString)
	endsHeading := i == len(words)-1 && i > 0 && !slices.ContainsFunc(words[1:], beginsComment)
	switch {
	case i < 0:
		return passwords
	case len(passwords) == 0 && (i == 0 || endsHeading) && !slices.ContainsFunc(words[i+1:], generated.MatchString):
		return words[i : i+1]
	}
	return nil
}

func beginsComment(word string) bool { return strings.HasPrefix(word, "#") }

// parseEditedPasswords also refuses comments, since scripts take the file's first line for the password.
func parseEditedPasswords(text []byte) ([]string, error) {
	for i, line := range strings.Split(string(text), "\n") {
		if words := strings.Fields(line); len(words) > 1 || slices.ContainsFunc(words, beginsComment) {
			return nil, fmt.Errorf("line %d has a blank or begins with #: the file takes one password a line, and no comments. "+
				"Mend it and run `muster apply`. If nobody has edited it", i+1)
		}
	}
	if len(bytes.Fields(text)) > 2 {
		return nil, errors.New("it must hold one password, or two during a rotation")
	}
	return parsePasswords(text)
}

// AcceptsComments reports whether users.json, which is all that hosts have, lets a word of a comment log in.
func (c *Config) AcceptsComments() bool {
	list, _ := readParsed(c.UsersPath(), users.Parse) // whatever needs these files reports their damage
	text, _ := textfile.Read(c.PasswordsPath())
	passwords, _ := parsePasswords(text)
	return slices.ContainsFunc(append(strings.Fields(string(text)), "#"), func(word string) bool {
		return !slices.Contains(passwords, word) && slices.Contains(list.Default, users.HashOf(word))
	})
}

// DropComments leaves the default user only the passwords of the file that was last published. It reports whether it had others.
func (c *Config) DropComments(ctx context.Context) (dropped bool, err error) {
	if _, err := textfile.Read(c.PasswordsPath()); errors.Is(err, fs.ErrNotExist) { // as in the operator's pod
		return false, nil
	} else if list, _ := readParsed(c.UsersPath(), users.Parse); len(list.Default) < 2 {
		return false, nil
	}
	err = c.amend(ctx, "drop the comments of the password file", func(d *draft) error {
		list, listErr := users.Parse(d.files[usersPath])
		passwords, err := parsePasswords(d.files[passwordsPath])
		if err := errors.Join(err, listErr); err != nil {
			return fmt.Errorf("%s: %w. Mend it, and run `muster apply`", c.PasswordsPath(), err)
		}
		dropped = len(passwords) < len(list.Default)
		if !dropped {
			return nil
		}
		return d.setPasswords(list, passwords)
	})
	return dropped, err
}
