# The mutant in which a deposed leader is believed

Since a manifest records where its writer was seated, a voter has two ways to see that a leader is deposed, and the mutant that removed only the log's survived. It now removes both, and its test is unchanged.
The manifest's rule has a mutant of its own. The log's rule alone matters only on a disk that an older build wrote, and no test had that case. A second reader found this change weaker.

The manifest's rule has since given way to [a quorum round](../bugs/a-sleeping-leader-condemns-a-damaged-disk.md). So that mutant removes only the log's rule again, and the same test catches it.
The three mutants of the manifest's rule went with it, their scenarios are unchanged, and the new rule has mutants of its own.
A second reader checked this. The three removed mutants changed code that no longer exists, and no scenario of theirs was changed.
