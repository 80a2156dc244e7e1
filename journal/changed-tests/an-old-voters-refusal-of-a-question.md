# An old voter's refusal of a question

The test of that open bug became one with the same faults and calls, which any error failed. It [has since gone](the-client-needs-its-guards.md).

A second reader checked this, and found it stricter: only the excuse for the error is gone.
