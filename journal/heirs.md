# Heirs replace a dead host, with no controller
<!-- topic: hosts and their files -->

## The problem
A host that died for good was never replaced. Its groups ran on four voters until somebody ran `site lose` or `host remove --gone`, and a second death in that time left them with no slack.

## The options
| option | why not |
|---|---|
| a spare host that may take any slot | It needs five certificates of each group, so its thief could take whichever slot next fell silent |
| a standing empty process for each slot | It doubles the processes, and takes the slot after 3 s of silence unless something times it |
| a timer that runs `site lose` | It keeps the authority's key online, and is a controller that must itself survive |
| heirs worked out from the layout, and not written down | Any change of hosts would shift them, even one that is voting. And a host needs its certificates beforehand |
| **one named heir for each slot, started by its own host's `muster up`** | chosen. It needs twice as many hosts in a zone as a group has voters there |

## How it is built
- **The protocol gains one rule.** An heir claims as any empty disk does, so a timer that fires early costs a refusal, or at worst a rebuild. But it answers no survey until it is admitted.
  In a witness's roll call it would be a third unsound slot beside two restored disks. `HEIR_PROMISES` in `spec/rollcall.pml` loses a write so, with five slots and with six.
  The test is whether its storage has had a log, and not whether its directory is empty, since claiming writes a seal.
- **To commands, such a process stands by.** So `site lose` and `host remove` name it, as they would a stand-in, and needed no case for it.
- **Heirs are brought up to date where a change is signed,** beside the certificates. Six commands move voters or hosts, and none of them plans heirs. One that still suits is never moved, since it may be voting.
  A grow passes over their ports for the same reason. A file of an earlier release gets none until it has `heal_after_seconds`, since that release could not read them.
- **Silence is added up between looks,** and begins again with each era or generation. So a voter that restarts between two looks is not taken for silent, an election does not restart ten minutes, and a group's own outage does not count.
- **An heir's files are moved aside only on a quorum's word:** its own process is refused as superseded, or another host's reports ready. A leader's status is not enough, since it may be of a fenced era.
  Left in place, they would keep the heir out the next time. Any other heir that has files runs at once, since after a power cut its group may need them.
- **A mark in the data directory says that the files are an heir's.** The first version had none. But the host that a slot has just left is its likeliest heir, so that moved aside the files which `muster up` had promised to leave, and a test of `host remove` failed.
  Starting on them at each boot would have given a witness an unsound slot.
- **Nothing is handed back unasked.** A host that comes and goes would otherwise cost a rebuild each time.

## What it costs
A write costs nothing more: no message, entry or sync is added. At peace a host asks one voter for its status every 30 s for each slot to which it is heir, which is 7 requests a second in a fleet of 40 groups. That was counted, and not measured.
A host has the certificates of twice as many slots, though still of only one in each group. So a bundle about doubles, to 19 MB for 400 groups on 72 hosts that go by IP addresses.

## What was run
`dead-host-ext4` of the outside check has four groups on twelve hosts, under load, with the default ten minutes. It destroys one host and reboots another for nine minutes, both with the loss of what ext4 had not synced.
In two runs, on three busy cores, no heir of the rebooted host started, and the dead host's three were ready after 647 and 662 s. The aim was 720. All then lost power, and came back with the heirs. Every promise held, once [the check knew that `site return` takes a host](changed-tests/site-return-of-a-host-is-an-order.md).
That check gives some calls hopeless deadlines on purpose. So it is `TestHeirsReplaceADeadHostAndGiveItsSlotsBack`, with 20 s of silence, that insists that no call of the Go client fails. No run has had 40 groups.

## What remains
- A slot that its heir holds has no further heir, until an operator has run `site return` or `host remove --gone`.
- A host that restarts counts its ten minutes afresh.
- The simulator's random runs start empty processes, but none of them as an heir. Three scenarios do.
- A data directory that is a mount point of its own cannot be moved aside. The host says so.
