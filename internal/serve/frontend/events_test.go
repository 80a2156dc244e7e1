package frontend

import "testing"

func TestSelectionsAndFencesStayWithinTheUsersPrefixes(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	f.expect(smf, "EVENTS.SUBSCRIBE g a:c PREFIX z:", "^-NOPERM")
	f.expect(smf, "EVENTS.SUBSCRIBE g a:c", "OK")
	f.expect(root, "EVENTS.SUBSCRIBE g a:all", "OK")
	f.expect(root, "SESSION.CREATE z:1 o v", `^\[`)
	f.expect(root, "EVENTS.READ g a:c", ` 0 \[\]\]$`)
	f.expect(smf, "EVENTS.READ g a:all", ` 0 \[\]\]$`)

	f.expect(root, "SESSION.CREATE b:1 o v", `^\[`)
	f.expect(smf, "OWNER.FENCE g o PREFIX z:", "^-NOPERM")
	f.expect(smf, "OWNER.FENCE g o HEIR h", `^\["0" 1\]`)
	f.expect(smf, "MULTI", "OK")
	f.expect(smf, "OWNER.FENCE g o HEIR h", "QUEUED")
	f.expect(smf, "EXEC", `^\[\["0" 0\]\]`)
	f.expect(root, "SESSION.CREATE z:2 o v", `^\[`)
	f.expect(root, "SESSION.CREATE a:2 o v", "^-FENCED")

	f.expect(root, "OWNER.FENCE g secret PREFIX z:", `^\[`)
	f.expect(root, "OWNER.FENCE g everywhere", `^\[`)
	f.expect(smf, "OWNER.UNFENCE g everywhere", "^0")
	f.expect(smf, "OWNER.UNFENCE g o", "^2")
	f.expect(smf, "OWNER.FENCES g", `^\[\["everywhere" "" -1\]\]$`)
}
