# The fleet's files travel as one signed bundle
<!-- topic: hosts and their files -->

**Problem.** Muster exists because files get copied, restored and lost, yet its own description was a folder that people copied by hand. In a trial on seven hosts,
adding a user took 7 copies, growing the fleet 21, and replacing a host 15. A host that missed one went on admitting a removed user. The aim is that the operator guards only keys,
a host gets one file once, and no stale, lost or copied file does harm.

## The options

| option | why not |
|---|---|
| Keep the configuration in group 0 | Group 0 could not be mended when three of its hosts were gone, a restore would erase its own record, and a forced change after a loss could bring a removed user back |
| `rsync` from the commands | It needs a login on every host, does nothing for one that is away, and cannot tell an old file from a new one |
| The highest version number wins | Two operators both make version 8, and one's removal of a user vanishes. A thief signs version 2^63 |
| **A signed file that names its ancestors** | Chosen. It adds no replicated state, and voters go on reading the same files, which are unpacked from it |

The first three were rejected by argument, and not built.

## The rules

`operate/bundle` has the format and the order, `operate/fleet` what a folder does, and `bundles/bundle.go` the network. The tests are in `fleet/bundle_test.go` and `cmd/muster/bundle_test.go`.

| rule | test |
|---|---|
| It never grants a vote, and serving never waits for it | `TestTheFleetRestartsAfterAPowerCutWithNoOperatorAndEvenWithNoBundle` |
| A bundle replaces only an ancestor. No clock is used | `TestAnOldBundleOrJoinFileChangesNothing`, `TestAForgedOrDamagedBundleChangesNothing` |
| A command starts from the fleet's latest bundle, and not from the files beside it | `TestAnOldFolderCatchesUpBeforeItChangesAnything`, `TestAnOldFileInTheOperatorsFolderIsNeverPublished` |
| Two changes at once are a split, which a bundle with both as parents ends. Each change lists what it touched, so merging needs no old versions | `TestASplitIsEndedByNamingBothParentsAndLosesNothing`, `TestOfWhatBothSidesOfASplitChangedOneIsKeptButARemovalWins`, `TestASplitInFleetTomlIsMergedBySettingAndOnlyAddressesNeedAChoice` |
| Only the authority signs the keys of operators and hosts, and the voters' credentials | `TestAnOperatorCannotStandInForTheAuthority` |
| Taking a key from an operator outranks every other bundle, but brings no removed user back | `TestAThiefOfTheOperatorsKeyCannotKeepTheFleet` |
| Each authority signs the next, and fetching needs no certificate | `TestAHostThatWasAwayThroughAWholeRotationCatchesUpByItself` |
| A voter's credentials are encrypted to its host and to the authority | `TestAHostGetsOnlyItsOwnSecrets` |
| A certificate carries the generation of its host's key, so one line revokes all that a host ever had | `TestNothingNewIsEncryptedToARevokedHostAndAllItsCertificatesAreRefused` |
| It has the formed groups, and the map of the last resize | `TestAFolderIsRebuiltFromItsKeysWithTheMapAndTheFormedGroups` |
| Every file is written before any is replaced, and a host keeps room for that | `TestAFullDiskLeavesAFolderAsItWas`, `TestAHostWithAFullDiskStillTakesChanges` |
| A host that has lost its bundle still knows which it had | `TestAHostThatHasLostItsBundleTakesNoOlderOne` |

## What changed from the first design

- **Not every change by the authority outranks the rest.** As first drawn, any higher serial of the authority's section won. But adding a host, or moving a voter, changes that section,
  and would then have silently undone a colleague's removal of a user. Now only the removal of an operator's key and a new authority outrank, and the rest splits like any other change.
  A folder whose change was outranked is told so by its next command.
- **Voters' credentials are not encrypted to the operator's key.** That would let `pull` do without the authority's key, but would let a thief of the lesser key speak as every voter.
- **A list of revoked certificates would have been incomplete.** Certificates from before a renewal stay valid, and nobody remembers them.
- **Adoption copies nothing.** A join file for each host would have been 200 copies more. A host's first key is derived from its first voter's private key, which it has already,
  and the authority's certificate key endorses the key that signs bundles. The cost is stated in [the guide](../CHANGELOG.md#release-3).
- **A wrong clock cannot misorder bundles, but can still misdate certificates.** So a command refuses to sign if its clock is a day away from those of most hosts that answer.

## What it costs

For 2,000 voters on 200 hosts a whole bundle is 4.4 MB, nearly all of it credentials. A change of users leaves those alone and sends 160 KB to each host, to all hosts at once
(`go test ./internal/config/fleet -run - -bench AChangeOfUsers`). One voter of each host takes it, and the others read the files within a second. With 2,000 voters on one machine that took
[7.5 to 13.8 s at first, and later 3.2 to 3.8, against an aim of 10](runs/against-2d2e0b2.md#idle-fleets-and-a-change-of-users). A fleet of 120 voters on 24 loopback addresses was made by the build before bundles, upgraded a host at a time, and adopted with `muster apply`.

An idle host asks one voter of another whether it has the same bundle, every 5 to 10 s. The first version did that over TLS with a signed login, and `muster up` then took
about 1.8 times its earlier idle CPU. Now it is one plain request with the bundle's ID, and `up` looks at its folder half as often,
which left it below where it began. A voter does one more `stat` a second. On the busy machine at hand, that could not be told from noise or from other changes.

## Limits

- A host that has no `muster up`, only `muster serve`, takes what commands push and fetches nothing.
- A revoked host still knows its groups' keys and the key for hints, until those are rotated, as `host remove` does. Clients trust its certificates until the authority is ([more](stolen-keys.md)).
- Two operators who begin to rotate the authority [take turns](bugs/two-operators-in-one-instant.md). A turn [needs a majority of group 0](bugs/two-operators-make-two-authorities.md). If they do without one by `--offline`, they make two successions, which no `apply` can join. The hosts that took the wrong one must lose all but `data/`, and join again.
- The history grows by a line with each change, and is never cut.
- A command that reaches no host signs on what its folder knows. That is a split if the folder was old. A change that outranks [needs a majority](bugs/rotate-operator-takes-the-fleet-back.md).
