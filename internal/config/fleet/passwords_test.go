package fleet

import (
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/config/users"
)

func TestAnEarlierReleasesCommentsNeitherStopAVoterNorLogIn(t *testing.T) {
	const text = "# the fleet's\nfirst\nsecond # since May\n#old\nask the desk\n"
	c := must(Init(t.TempDir(), Options{Groups: 1}))
	ok(t, c.amend(t.Context(), "apply", func(d *draft) error {
		d.files[passwordsPath], d.files[usersPath] = []byte(text), (&users.List{Default: hashesOf(strings.Fields(text)...)}).Text()
		return nil
	}))
	wantOnlyPasswords := func() {
		t.Helper()
		cr, err := c.Credentials(0, 0)
		ok(t, err)
		for word := range strings.FieldsSeq(text) {
			if in := cr.Authenticate(Login{Password: word}, false) != nil; in != (word == "first" || word == "second") {
				t.Errorf("%q logs in: %v", word, in)
			}
		}
	}
	wantOnlyPasswords()

	if !c.AcceptsComments() || !must(c.DropComments(t.Context())) || c.AcceptsComments() || must(c.DropComments(t.Context())) {
		t.Error("the comments were not found and dropped once")
	}
	ok(t, os.Remove(c.PasswordsPath())) // as on a host
	wantOnlyPasswords()
}

func TestACommentThatWasRewrittenWordByWordGivesNoPassword(t *testing.T) {
	made, former := strings.Repeat("A7", 13), strings.Repeat("B7", 13)
	for words, want := range map[string]string{
		made + " # rotated in March": made, "# the fleet's " + made: made, made + " ask the desk": made,
		made + " # was " + former: "", "# was " + former + " " + made: "", "# was " + former + " chosen": "", "chosen # " + former: "",
		"# production chosen # was " + former: "", "ask the desk chosen # was " + former: "",
		"chosen # in March": "chosen", "#note chosen": "chosen", "chosen next": "chosen next", "# the fleet's chosen": "",
	} {
		got, err := parsePasswords([]byte(strings.ReplaceAll(words+" ", " ", "\n")))
		if strings.Join(got, " ") != want || (err != nil) != (want == "") {
			t.Errorf("%q gives %q, %v", words, got, err)
		}
	}
}
