# The proxy keeps a pipeline's order

Eighteen tests of package `proxy` required that commands on different hash slots run side by side, or that a write be sent after an earlier one had failed. That was [the bug](../bugs/the-proxy-reorders-a-pipeline.md), and is now what `--unordered` does.
They set `Config.Unordered`, and are otherwise unchanged. The package's other tests run with the new default, and `sequence_test.go` has its own rules.

A second reader (a model) ran all eighteen with the default. Each then fails only because it expects a call that now waits its turn, or is held back behind a failure. So they are as strict for `--unordered`.
But the default had no test of a program that hangs up in mid-pipeline. It now has `TestAPipelineThatIsLeftIsAppliedInOrderAndIsNotOvertaken` and `TestAReadThatIsLeftDoesNotKeepTheWriteBehindItWaiting`.
