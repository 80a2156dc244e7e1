# `form` started a formed fleet afresh from an old folder

**How it showed.** The hosts booted without their data disks. From a folder that was copied before the first `form`, the command succeeded, and clients were told that saved keys did not exist.

**Cause.** It caught up with the fleet's bundle, which lists the formed groups, only after it had formed them.

**Fix.** It catches up first. Since the hosts may start only later, no group is formed while one of its processes has a bundle that the folder lacks. `form` also publishes the groups that it has formed if it gives up on others.

**Cost.** None that we know of.

**What is left.** Only the hosts' bundle can tell another folder of a forming. If `form` is killed before it has published that, run it again.

**Test.** `TestFormFromAnOldFolderDoesNotStartAFormedFleetAfresh`.
