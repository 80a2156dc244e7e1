# A host without `muster up` kept a removed user

**Found by** an independent tester of the documents (a model).

**How it showed.** A host was down during `user remove`, and its voter was then started by `muster serve`. It kept the user until some command offered it the files.

**Cause.** Only `muster up` fetched changes.

**Fix.** In a folder that has joined, a voter that no `muster up` has started fetches them itself.

**Cost.** Each such voter asks another host every 5 to 10 s, and undoes local edits of the fleet's files, as `muster up` does.

**Test.** `TestAVoterWithNoUpFetchesTheRemovalOfAUserThatItMissed`.
