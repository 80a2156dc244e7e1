# A gateway with a prefix walked the whole store for each page of notices

**Found by** an independent tester (a model), on real processes.

**How it showed.** The gateway logged in as the manual says, with the prefix `udsf:`. With one subscription, 600 new records a second and no fault, notices fell ever further behind, and were dropped.

**Cause.** It sought a page's subscribers with an `OR` of up to 126 lookups, which is a search of every group. For a user with prefixes each page of that covers a fixed run of rows, and with so many terms only about thirty.

**Fix.** It makes one lookup for each record, which costs the same in any store. Separate lookups could miss a subscription that passes between naming records and naming none.
So those that name none are read before and after the others, and each such change writes the settings, which makes a page that has spanned it read again.

**Cost.** One read for each record in a page, and four more for the page.

**Tests.** `udsf.TestARecordsSubscribersAreLookedUpAndNotSearchedFor` and `udsf.TestASubscriptionThatChangesBetweenTheLookupsIsFound`.
