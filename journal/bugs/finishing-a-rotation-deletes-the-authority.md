# `rotate authority finish` deleted the only copy of the authority

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A folder that had not run `switch` ran `finish`, and was left with only the old authority's key.

**Cause.** Only `switch` copied the new key into place, and `finish` deleted its other file.

**Fix.** `finish` puts the key in place first.

**Cost.** None.

**Test.** `TestAFolderThatMissedTheSwitchKeepsTheNewAuthoritysKey`.
