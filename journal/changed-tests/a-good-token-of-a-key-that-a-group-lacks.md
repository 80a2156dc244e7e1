# A good token of a key that a group lacks

The test of that open bug is now `TestAVoterThatHearsNoOtherKeySaysThatItCannotTellAGoodTokenFromAForgery`. It has the same steps, in which the voter hears nothing from the fleet. The reply there is still an `ERR`, as the same steps demand for a forgery, but must now say that the voter cannot tell.
`TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked` has the case of a real fleet, and allows no `ERR` in ten minutes.

A second reader checked this, and found it weaker: the test now accepted the very `ERR` that it had reported, and a real voter can still give it. Its steps and its symptom are back, as the first case of `TestOpenBugAGroupThatLacksAKeyCannotTellAGoodTokenFromAForgery`.
That reader also changed one line of `TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked`, which demanded `TRYAGAIN` for one token without capitals for ten minutes. That is what a made-up token looks like, and a forgery must get `ERR`.
The line now uses a new such token each second, and the repeated one is the second case of the open bug's test.

A third reader found the old line wrong, but the new one more lenient than it had to be, since it never repeated such a token. Each is now repeated for all of its ten seconds.
A further reader checked that: the test makes as many calls, demands the same reply of each, and now covers repeats too, so it is stricter.
