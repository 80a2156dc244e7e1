# A nameless client's `watch`

`TestANamelessIoredisIsKnownByItsGreeting` now writes `WATCH` in capitals. In lower case it is refused whatever the greeting, so the test would no longer show which greetings are recognized. Its greetings and expectations are the same.

A second reader checked this, and found it as strict. The lower case is covered by a test of its own.
