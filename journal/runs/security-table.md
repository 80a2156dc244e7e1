# The table in SECURITY.md, cell by cell

Someone who wrote none of the fixes checked [the table](../../SECURITY.md#who-can-do-what) against a fleet of two groups: ten processes on loopback, with TLS and passwords required.
A script tried seven pages, nineteen calls and seven commands with each login, and then used stolen folders. The review's own reproductions and the named tests, most of which start real voters, were run too.
The script is not kept. The last column says what that reader left untried. [Another has since tried it](#the-cells-that-were-left).

| whoever has | what was seen | left untried then |
|---|---|---|
| no credential | `/livez` and `/readyz` answer, and give the boot key. All else gets 401, 403 or `NOAUTH`. The peer port demands a certificate. The review's floods of `OPTIONS *`, unfinished TLS records and tiny windows no longer do harm | altering a hint |
| a named user's password | Another prefix gets `NOPERM`, and listings omit it. A reader cannot write. Status, metrics and every call get 403. Removal closes an open connection. The review's three ways to pin memory no longer work | another user's expiry events; filling the store; the shares |
| a `monitor` password | Status and metrics answer, and 1,500 requests took 2.07 s, as a burst of 500 and then 500 a second should. Every command gets `NOPERM`, and every call 403 | |
| the default password | It reads and writes. Eighteen calls get 403, and an empty order to move gets 400. A key of 5,000 bytes and a value of 3 MiB are refused | filling the store |
| another group's credentials | Status, metrics and `SESSION.CARRIES` answer. Reads, writes and listings get `NOPERM`, and its sweeper's login is refused. The peer port sends it no hello. The review's attacks on sweepers, routes, aliases and our own clients fail. A stock client does give its password away (`TestAStockClientGivesAnImpostorItsPasswordButNothingOfItsCertificate`), and a move does stall (`TestATargetsStolenKeysCannotHaveAParcelDropped`) | false answers as a holder |
| one slot's certificate and its group's key | It lists reservations. It is refused beside a live incumbent, and seated after that is killed. Our binary will not use it for another slot. It can latch the group, by a fork or a mark. The review's long messages, last term and bad ballot do no harm. `TestAThiefsOwnEraFencesNoVoter` and `TestAStolenCertificateIsNotAskedForABackup` pass | posing in a restore; claiming another slot with changed code |
| a superseded disk | Its files show a session's value, and neither password that was looked for. Even with its slot vacant it is refused, is not ready, and answers `CLUSTERDOWN`. `TestAThiefWithAVotersFolderCanOrderNothing` passes | |
| `operator.key` | It takes a backup. Without the authority it cannot add a host or replace the operator, and `pull` gives it no voter's credentials. After `rotate operator` its backup is refused | |
| a backup | It holds no password, `hints.key` or private key. Another fleet restored it and read a session, and the original went on serving | looking for fences and tokens in it |
| a host's folder | `TestAStolenHostCanNeitherOfferABundleNorReplayALogin`, `TestARevokedHostIsCutOffAndANewMachineTakesItsName` and `TestAJoinFileForAnotherMachineOrFolderIsRefused` pass | decrypting another host's secrets |
| `authority.pem` | With it, `rotate operator` succeeds. `TestRotationUnderLoad` passes | using the old authority after `begin` |

**Corrected.** The row for another group's voter said that it could not be heard by this group's voters. By reading, it can forge receipts for marks, and answer for its own group's holders.
It also left out that old sweepers are believed while a group has a voter below feature level 4. The row now says all three.

## The cells that were left

Another reader, who had written none of the code, tried these on fleets of one or two groups on loopback. "Changed code" is a build with a few lines altered, run as a real voter. Only the named tests are kept.

| whoever has | what was tried | what was seen |
|---|---|---|
| no credential | a datagram with a route that would misdirect, sent to a voter 1,448 times, each with another bit flipped | No redirect changed. The unaltered datagram then did change it |
| a named user's password | another user's expiry events | Its own consumer got only its own event. All six commands on the other's consumer got `NOPERM` |
| | filling the store, of 32 MiB, and the places for consumers | After 455 values of 64 KiB it got `OOM`, and so did another user, until those were deleted. It took every free place of the 64. The voters stayed ready |
| | the shares | `TestNoCrowdHarmsAnotherUser` and `TestCrowdsThatOnceHarmedAnotherUser` pass, and were not skipped |
| the default password | filling the store | The same |
| another group's credentials | one voter's credentials and changed code, at all five holders' addresses, answering "no mark" | A group that had been rolled back served again, as the table allows |
| one slot's certificate and its group's key | claiming a dead voter's slot with changed code, while its own slot's voter lived | It was refused as a copy of its own slot's voter. After 12 s it was not ready, and the other four had kept their seats |
| | a false fork from the unmodified binary, with four invented voters, whose order to form was dated 10 ms before the group's | In both of two runs all five voters latched. In one, `recover` was run beside the thief, and chose the true log |
| | posing in a restore, as the emptied group's leader | It was sent no sessions, and the restore stalled (`TestAStolenCertificateIsSentNoSessionsInARestore`) |
| | posing in a restore, with a false term | **The cell was false:** four voters promised a term near 2^63. [That is fixed](../bugs/an-impostor-chooses-the-term-of-an-operators-order.md) |
| | 21 garbled statuses, each given to seven commands | None crashed. But a fake fleet then showed two crashes, [which are fixed](../bugs/an-impostors-answer-crashes-the-commands.md) |
| | with a seat, and changed code, leading and sending an entry that is cut short | All four followers logged it and lived. When the thief was killed they elected a leader, and had the earlier write and not that one |
| a backup | looking for two fences and a token, as text and in three binary forms | The sessions' file had none. **The manifest's counter was the newest session's fence** |
| a host's folder | its key, on each other host's packet and on the operators' part, with the list of readers altered to name it | None could be decrypted. No file in the folder held either of two passwords |
| `authority.pem` | after `begin`: `pull`, `rotate operator`, `user add`, `host add`, its own `begin`, and three bundles offered directly | Each failed, and no host's bundle changed |

**Corrected.** The row for a backup said that no fence could be learned from it. [That is fixed](../bugs/a-backups-manifest-shows-a-fence.md).
The row for one slot's certificate now says that it can stall the operator's commands.

**Forged receipts** were tried by a third reader, after receipts had come to be signed. In a fleet of four groups, both neighbours of group 0 were killed, and a program with `hints.key` answered 1,672 offers at their addresses.
It sent plain receipts, receipts signed with the keys of groups 0 and 3, and the holders' own signatures on an earlier mark and on a survey's reply. No write was acknowledged in 15 s. Once it signed with the holders' keys, one was.

## Passwords across an upgrade

One group was made by 6876a3c, upgraded one voter at a time, and rolled back.

| `muster user add` was run | the password's kind | 6876a3c |
|---|---|---|
| with one old voter running | old | accepts it |
| with that old voter killed | old | accepts it |
| with five new voters, under `MUSTER_FEATURE_LEVEL=3` | old | accepts it |
| with five new voters | new | answers `WRONGPASS`, though `muster status` had said "rollback open" |

The old build's `muster user rotate` let that last user in again. [The steps of a rollback](../../docs/operate/maintenance.md) now say to rotate such passwords first.
