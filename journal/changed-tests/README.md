# Changed tests

Whoever changes a test's limit, timing, workload, seed or assertion adds a file here. It says what changed, why the test is as strict as before,
and what a second reader made of it.

The first review covered every change since `47451f2`, and was made by a reviewer who wrote none of that code. It sorted them into
[those that had been eased](eased-and-made-strict-again.md) and [those that had not](changed-and-as-strict.md).

The readers, reviewers and testers of this journal were separate runs of a language model, and not people.
