# Older words
An entry keeps the words of the day on which it was written. The code and the documents now use those on the right.
A few old words remain in stored or sent formats, such as the suffix `.annex` and the JSON fields `pledge` and `farewell`.

| then | now |
|---|---|
| annex | reply segment |
| caller (of a roll call) | coordinator |
| dice; mischief | the simulator's random number generator (`rng`); its adversary |
| errand | a blocking call made on the event loop |
| farewell | shutdown notice |
| `Fence`, `Found`, `Promise` (messages); pledge | `Rejected`, `BeginEra`, `Prepare`; ballot |
| gauge, stopwatch | the estimators of sync time and round-trip time |
| hearsay; inquiry, opinion | peer reports; roster request, roster reply |
| holding | storage summary |
| lull | idle gap |
| note; glance, look | manifest; reading the manifests, scanning the logs |
| ration | catch-up budget, or byte limit |
| stranger | unauthenticated peer |
| tidy, chore | maintenance, task |
| toll, purse, lobby | the handshake limiter and its token bucket |
| witness | in a drill, the recorder; in the protocol, a process that answers a survey or reports a fork |
