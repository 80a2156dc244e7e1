# A running witness spent the room that it kept for a restart

**Found by** an independent tester of fixes (a model).

**How it showed.** A witness's disk was filled, the fleet served on, and then the power failed. No group of that witness restarted.

**Cause.** The voter deleted its reserve as soon as a write failed, and rejoined. Its log, or the other program, then took that room.

**Fix.** The reserve is freed only when three slots have surveyed or promised within a minute, which shows that the witness has no leader. If less than the whole reserve fits afterwards, the voter keeps what does.

**Cost.** A witness's voter on a full disk stays out while the others serve, as a data voter does. A program that writes without pause can still take the room between its release and the roll call.

**Test.** `TestAWitnessKeepsItsRoomForARestartWhileItsDiskStaysFull`. The tester's script passes in both its forms.
