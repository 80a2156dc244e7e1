# A patch with a malformed path changed another place

**Found by** an independent tester of standards (a model).

**How it showed.** `remove vendor/tags` removed every tag, and got 204. The indexes `01` and `+1` were accepted too.

**Cause.** The library of patches did not check pointers, and dropped all before the first slash.

**Fix.** The gateway has a small evaluator of its own, `record/pointer.go`, which also mends [`test`](a-patchs-test-gives-the-wrong-verdict.md). The library is gone.

**Cost.** A path may have at most 64 steps.

**Test.** `record.TestAMalformedPatchIsRefused`.
