# Comments are refused only in an edit

`TestAWordOfACommentIsNoPassword` required every reader of the password file to refuse a comment, which [stopped fleets that had one](../bugs/an-old-password-file-stops-a-fleet.md).
It now gives the same cases to the reader of edits. `TestAnEarlierReleasesCommentsNeitherStopAVoterNorLogIn` checks that no word of a comment logs in through the others.

A second reader (a model) found the pair as strict about comments. It is **narrower** in one case: only an edit must now refuse a third password.
