# A zone that was given up stays given up
<!-- topic: hosts and their files -->

## The problem
Call the first of two zones the east, and the second the west. The west has a quorum of each witness. `site lose west` accepts a west that is only cut off, and cannot fence its witnesses: it starts new ones.
That was thought safe, since the west has only two voters of each group. But a roll call takes any third current disk, and the old witnesses vouch for it. [A tester showed that](bugs/a-zone-that-was-given-up-came-back-to-life.md) with one restored disk, and with one clone.

Nothing in the west knows of the command. So the west must not begin an era without asking disks that would know, and those must not obey it.

## The options
The east has five disks for each record: three of the group's, and two of the witness's. The model is `spec/twosites.pml`.

| a roll call needs | broken by | waits after a power cut if |
|---|---|---|
| nothing more (release 7) | one disk of the group | never |
| two of the group's eastern disks, as the tester suggested. Not built | two of the group's, though any number of those may be copies | two eastern data hosts are dark |
| any three of the five (`ANY_THREE_DISKS`) | the group's three | three are dark |
| one eastern voter of the witness (`ONE_WITNESS_VOTER`) | one of each, which is a single host if witnesses share hosts | both are dark |
| **three of the five, one of them the witness's** | three disks, one of them the witness's | three are dark, or both of the witness's |
| both eastern voters of the witness. Not built | both, and one of the group's | either is dark, which undoes what a sixth slot is for |
| an operator's word that the west is switched off | a false word, which whoever is cut off from the west cannot check | never |

No rule can do without a limit. To the west, an east that is wholly restored looks exactly like one that has had a power cut, after which the fleet must go on by itself.

## The parts
- **The witness's leader counts.** Its reply to a Read says how many eastern voters answer it and have stored each Take that the reply shows. It alone decides whether the rule applies, since a restored data host has an old `fleet.toml`.
  Marking the west lost does not lift the rule, as it does for far voters: that file can reach the west. Marking the east lost does.
- **The founder checks twice,** before and after its Take. A check in the survey alone leaves a gap: the era is founded while the witnesses' link is up, that link then fails, and the east gives up a west that serves.
  Now the Take is in an eastern log, and `site lose` refuses when it finds one that the eastern data disks lack.
- **A claimant obeys no era that its log has given up.** Otherwise the old leader refuses the new witness's disks, or with `superseded_storage = "rebuild"` takes them back, and they count as its eastern voters.
  It shows its stored roster to that era's members, which then do as they would for a running era.
- **A serving group makes no record at a witness that hears nothing of the east.** Seed 425 of the new random runs found that one did, when the link was mended before the old witness had given way. That record looked like a take-over in the west, so both witnesses latched.
- **An empty disk does not count until a group has served beside it,** nor any on a host that is marked lost. [A second tester](bugs/heirs-brought-a-zone-that-was-given-up-back.md) showed that the west can seat one alone.

The count travels in a field that the reply to a Read did not use, so no feature level is needed. The rule holds once the witness's leader and the founder have been upgraded.

A simpler design had the witness hold back its reply to a Take. The data group would then promise and fail in a loop, with no reason in its status, and could not count its own disks. It was not built.

## The cost
- A group of a crossed fleet that has lost its majority waits, with no latch, while three of those five disks or both of the witness's are silent. `site lose` of the zone or of those hosts ends that. A serving group only waits to replace a lost record.
- A founding waits for its Take to cross between the zones, and for up to 100 ms more.
- If the west is lost between a Take and its founding, `site lose west` refuses, and it takes `recover --all` with `--dead`. So it does if the eastern data disks are all from an earlier era, or if every eastern host of a witness is lost too.

## The random runs
`TestRandomBesideAZoneThatWasGivenUp` and `TestRandomWithSlotsInTwoPlaces` have heirs, stand-ins, `site lose` and `site return` beside clones and restored disks, and each has a mutant. The simulator does not run the commands' choice of hosts, so it cannot show a stand-in that uncrosses the zones.
The outside check's `two-sites` boots restored data disks beside a zone that was given up. In one run with this rule taken out, it reported that zone as ready, and promises 2 and 3 as broken. It has no clones, and heirs only in three zones.
