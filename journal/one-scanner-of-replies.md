# One scanner of replies

The Go client, the proxy and the sweeper each had their own code to find where a reply ends, and [relaying](relayed-reads.md) needed a fourth. The client's was the fastest and the strictest, so it became package `replies`.
It gained version 3's types, and can resume within a reply, so that a peer which sends one byte at a time cannot make the sweeper read it all again each time.

| ns, old and new alternately on a shared core | before | after |
|---|--:|--:|
| `client.BenchmarkReadingReplies`, median of 50, three times | 169, 170, 310 | 169, 171, 321 |
| the proxy splits an array of four, four times | 472 to 558 | 367 to 377 |

The sweeper now holds a reply until it is whole, within the same 4 MiB, where it used to check it as it passed.
