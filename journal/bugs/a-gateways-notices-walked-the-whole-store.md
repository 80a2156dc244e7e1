# A gateway with a prefix walked the whole store for each page of notices

**Found by** an independent tester (a model), on real processes.

**How it showed.** The gateway logged in as the manual says, with the prefix `udsf:`. With one subscription, 600 new records a second and no fault, notices fell ever further behind, and were dropped.

**Cause.** It sought a page's subscribers with an `OR` of up to 126 lookups, which is a search of every group. For a user with prefixes each page of that covers a fixed run of rows, and with so many terms only about thirty.

**Fix.** It makes one lookup for each record, which costs the same in any store. Separate lookups could miss a subscription that passes between naming records and naming none.
So in a storage where one has, those that name none are read before and after the others, and each such change writes the settings, which makes a page that has spanned it read again.

**What failed.** We first took that care for every page. With records of 34 KB a page has only seven, and its eight rounds in place of one made a gateway on one crowded core miss 2,566 of 6,000 notices, where release 7 missed 557.
With the present form it missed 931, where release 7 missed 89. These are single runs at the limit of that core, so some of that cost remains.

**Cost.** One read for each record in a page, and three rounds for the page where a small store took one. In a storage where a subscription has passed, it is up to eight.

**Tests.** `udsf.TestARecordsSubscribersAreLookedUpAndNotSearchedFor` and `udsf.TestASubscriptionThatChangesBetweenTheLookupsIsFound`.
