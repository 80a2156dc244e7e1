# A move froze hash slots while a witness was silent

**Found by** reading, and confirmed on a real fleet.

**How it showed.** With one witness of a pair dead, `muster move` froze 8,001 hash slots. Nobody served them, and the command blamed the holders of marks.

**Cause.** A parcel is sent only once every listed record has the freeze. The check before a freeze looked only at marks.

**Fix.** It also refuses a source whose leader reports trouble with a record. The group drops that record after 30 s, and can then give hash slots away.

**What remains.** A witness that falls silent just before or during a freeze still holds that one parcel up until it is dropped.

**Test.** `TestNoMoveBeginsWhileAWitnessIsSilent`.
