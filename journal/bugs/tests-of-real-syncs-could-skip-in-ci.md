# The tests of real syncs and of memory limits could skip in CI

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** It was found by reading. CI sets `MUSTER_NO_SKIP=1` so that no test is skipped for want of a program. The tests that need a seccomp filter or a cgroup ignored it.
On a kernel without those, the only tests that tie promise 1 to real syncs would have vanished from a green run.

**Cause.** They called `t.Skip`, since the function that obeys the setting was in a package that the storage tests do not import.

**Fix.** That function is now `require.Skip`, and those tests use it.

**Cost.** CI now needs a kernel with seccomp filters, and a memory cgroup below which it may make others.

**Test.** `require.TestAMissingKernelFeatureFailsATestWhereNoneMaySkip`.

**A second reader** saw the test fail without the fix, and found no other test that skips for want of a kernel feature without obeying the setting.
A third reader saw it fail again, and checked each remaining call of `Skip`. None is for want of a kernel feature.
