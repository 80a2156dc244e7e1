# A late first refusal

`TestOpenBugALateFirstRefusalMisreportsTheVotersOwnDirectory` is now `TestALateFirstRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood`, since [the bug is fixed](../bugs/a-late-refusal-misreports-the-voters-own-directory.md). It has the same steps, and then also requires that the next refusal is reported rightly.

`TestABarInTheVotersOwnDirectoryKeepsNoRestartOut` used that very bug to get a bar into the voter's directory. It now alters the late ruling so that it looks fresh. It still waits until the directory is barred, and makes the same demands after that.
A second reader checked this by reading and running it, and found it as strict. The product still writes the bar, the test cannot go on without it, and both restarts are required as before.
