# A pause of seconds gave a fenced group to copies

## How it showed
Under `roll_call = "fenced"`, three copies beside three paused originals founded an era once the witnesses had given no receipt for 1.5 s. No write was lost, but the copies reported ready, against promise 3, and the originals were then refused.
A pause of 40 s is an ordinary fault. A reading of the timers found it.

## The cause
The wait for receipts to stop was meant for an era that is known to have ended. With `fenced` it was also the only wait for one that might be alive.

## The options
| option | why not |
|---|---|
| `fenced` as the default | Three copies beside three paused originals look the same as three pods that were made anew, so any wait lets some copy in |
| a minute for every fenced roll call | A power cut, after which each voter is shown dead, would take a minute too |
| a minute by the coordinator's own clock | A pod that is made anew long after the outage began would wait again, and the originals might have served until a moment ago |
| **a minute with no receipt, only while a quorum is unaccounted for** | chosen |
| `fenced` for witnesses too | Nothing fences a witness, so a cloned namespace would become a second fleet |

The wait decides only when. `spec/witness.pml` lets a roll call begin at any moment, and the simulator's random runs set the wait to zero.
A fenced survey now probes the voters that it misses, so that those which are shown dead cost no wait. It also waits for them as any other survey does.
At first it did so only while they were a quorum. When the pause ended, the first original's answer then ended the survey, and copies got the other two slots a millisecond before their originals spoke.

The first version went only by the witnesses' word, and **its second run on real processes was still waiting after 75 s.** A witness had elected a leader, and then handed back to its preferred one. A new leader cannot know of earlier receipts, so each election began the minute again.
Now a coordinator also adds up the time between its own surveys, until two running find a new receipt. An election shows in one survey, and an era that serves in all.

`manifests --network pod` refuses a `fleet.toml` with no `roll_call`, and `init --kubernetes` writes none unless it is given one. Every earlier file has the line, so no fleet that exists is refused.

## What it costs
Nothing for a write. Three pods at new addresses are down for a minute, where it was a few seconds.

The outside check has both cases on real processes under load. In `fenced-addresses-ext4`, three voters that lost power were ready at new addresses after 67.3 s, and the aim was 75. The first version took 61.6 s once. Another run took 5.8 s, since one voter saw its disk fail before it was frozen, and gave up its seat, so the scenario now waits for the freeze. `fenced-pause` bans the copies throughout a pause of 40 s.

If the originals wake at different moments, a copy can still get the slot of one that is late, as [with any silent voter](../../docs/limits.md#a-copy-of-a-silent-voter). It gets no half second if a survey ends just then, since the first to wake counts its pause as time without a leader, and the three live voters then pass for deadlocked.

With the minute, the copies of `witnessed-copies` and `features-copies` no longer fence their originals, which are cut off for 20 s at most. `fenced-pause` ends with a pause in which they do.

Whether that scenario meets a survey as the originals wake depends on its seed, so `TestAFencedSurveyWaitsForTheOthersOnceOneOfThreeHasWoken` checks that rule alone.

Tests: `TestAFencedGroupOutwaitsAPauseOfFortySeconds`, `TestVotersThatHaveLongBeenCutOffOutwaitAPauseToo`, `TestAFencedGroupsMinuteOutlastsItsWitnessesElections`, `TestAFencedGroupWaitsItsMinuteOnlyForVotersThatMayBeAlive` and `TestThePodNetworkNeedsAChoiceOfRollCall`.
