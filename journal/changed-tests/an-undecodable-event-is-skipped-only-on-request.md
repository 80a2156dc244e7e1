# An undecodable event is skipped only on request

`TestAValueThatDoesNotDecodeBlocksNoOtherEvent` required a consumer with no `Undecodable` to skip such an event, which [was the bug](../bugs/consumers-drop-events-that-they-cannot-decode.md).
It now requires `ErrUndecodable` there. It then sets an `Undecodable` that skips, and makes all its former checks.

A second reader (a model) found it stricter.
