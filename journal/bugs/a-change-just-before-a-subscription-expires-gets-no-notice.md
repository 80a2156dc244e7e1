# A change just before a subscription expires gets no notice

**Open.**

**Found by** an independent tester (a model).

**How it showed.** A Nudsf record changed all the time, and a subscription to it expired. Changes that were confirmed in its last 226 ms got no notice, and none was counted as lost.

**Cause,** from reading. `noticesOfChanges` reads only the subscriptions that still exist, and events are gathered for 250 ms.

**Fix to try.** Keep an expired subscription until the feed has passed its expiry.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/expiry/a-change-just-before-a-subscription-expires-gets-no-notice.py).
