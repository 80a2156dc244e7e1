# A newcomer runs a fleet from the documents
<!-- topic: hosts and their files -->

**Problem.** The commands for hosts and the bundle had been tested by their authors, one at a time. This review ran them one after another on one fleet,
from the README, the guides and `--help` alone, with a tired operator's mistakes.

**Method.** Seven hosts in three zones, later nine, each with its own folder and address in one network namespace, with TLS and passwords. The first steps ran under
`muster bench --rate 300 --spread`. The fleet got users, a setting, two hosts and a fourth group. It lost one host by `host remove` and one by destruction. Every credential was rotated while a host was away.
Then came a lost folder, a host from a backup, a backup and a restore, a power cut and an upgrade. Commands were killed after 0.05 to 2 s, and run again from the same folder or a second one.
A wrong clock was not tried.

## What tripped

The worst findings each needed two events, such as a rotation and a dead host. The tests are named in [bugs.md](bugs/README.md).

| what happened | what changed |
|---|---|
| In a folder with only `operator/`, `status` advised `muster init`, **which overwrote the authority's key** | `init` refuses, and the advice is `pull` |
| After `rotate operator`, `host remove --gone` and `replace` waited in silence, since running voters knew only the old key. `muster restart` refused, since a group was not whole | Voters follow the operators' keys as they follow the others, so there is no restart to wait for |
| After `rotate operator`, moves that another folder had ordered could not be renewed. Backups failed, and restarted voters misdirected clients | The command first learns the moves, while the old key is still believed |
| Across a split, `rotate operator` undid the other side's resize | It refuses until the split has been merged |
| A command died after it had sent a bundle's head, and before the credentials. A second folder could then change nothing | A folder with a whole bundle takes only a whole one |
| A command died after reaching two hosts of eight. A second folder asked only a majority, and made a split | Commands wait up to half a second more for the rest |
| From a folder with old keys, `status` said that no group was serving, `user add` that it had added the user, and `pull` that all was well | Each says that the keys are out of date, and what to copy |
| For a dead host, `status` advised `muster serve` in the operator's folder | It advises `muster up` there, or `host remove --gone` |
| `resize` during an interrupted `rebalance` complained of overlapping ports | It says to finish the rebalance |
| `apply` accepted `max_store_mib = 2`. A mistyped zone became a fourth zone. `up --host` was ignored in another host's folder | The first is refused if a group is too full, the second is pointed out, and the third is an error |

## What held

The load never got a wrong answer. In two runs, while other work had the 32-core machine at a load average of 270 to 370, 233 and 4,955 of about 15,000 calls failed or took over 5 s. The same steps on a quieter machine failed none.
Typos in `fleet.toml`, another fleet's join file, `--gone` for a live host and the removal of too many hosts were refused, with a reason that could be acted on.
A full disk, the operator's or a host's, changed nothing, and the host caught up once it had room. A host that had been away through every rotation, one restored from an early backup,
and one with only its first join file all fetched the latest files by themselves. The fleet restarted by itself after the power cut.

## A second replay

Later, someone else who was new to Muster followed the runbook and the pages under `docs/start` and `docs/operate` word for word. The fleet had seven hosts in three zones, each with a name, an address and a folder
in one network namespace, with TLS and passwords, and three to five groups. In all, twelve host names came and went. Two hundred keys were rewritten between faults, and read back after them.

| where features met | what happened |
|---|---|
| a host died during a resize, under `muster bench --rate 200 --spread` | The resize was stopped, the host removed and the resize finished. None of 27,274 answers was wrong, and no call failed |
| a host died during a backup, and was removed from a second folder | The backup read a group again, and had all 24,199 sessions |
| a host died during a restore | The same `--confirm` line finished it |
| a power cut, after which one host never returned; three hosts lost at once | `host remove --gone` was enough for the first. The second needed `recover` too |
| a shrink, the removal of a host that the retired groups had used, and a regrowth | The groups came back on other hosts |
| two operators changed one setting while each reached only some hosts | `apply --keep theirs` merged them |
| a move with UDP blocked; a shrink with an absent consumer | Each named its obstacle, and finished once that was removed |
| a folder from before a resize | `backup` and `restore` refused, and asked for a `pull` |
| five empty disks, and `form` from a rebuilt folder | It refused, and the real disks then brought every key back |
| an upgrade from 2d2e0b2 stopped at three hosts of seven, with `apply`, a dead host and a rollback | It served throughout. `host remove` refused until the others were upgraded, which no page had said |

No key was lost but those that a confirmed plan of `recover` had said would be, after a move's target was rolled back. The faults were in the advice, and [bugs.md](bugs/README.md) names their tests:

- **`status` said "Waiting will not help" a moment before a group restarted by itself.** The last slot had just started, and the voters' evidence still said that it was missing. It now says to wait.
- **An old folder prescribed `move --finish` and `apply` for a healthy fleet,** with `pull` last of three. It now says only `pull`.
- A full group was called healthy, with no remark. `verify` could not open the file that the page on backups had just written. Voters of the old build were said to need a password.
- The runbook had the operator hand a slot to a process started by hand, and stop the original, which `muster up` at once restarts. It also led to `host remove --gone` without saying that the host's disk might be the one that a latched group needs.

Not replayed: systemd, containers, Kubernetes, the pages for Kamailio, rtpengine, FreeRADIUS and Redis's libraries, a move that stays frozen, and a rollback of both groups of a move. Tests run those, except Kubernetes itself.

## Left as it is

- Two operators who run `rebalance` at once must choose a side, though both had the same plan.
- A folder that is given new keys after its own were all replaced keeps three unedited files as `*.old`.
- `muster restart` does not say that `fleet.toml` has an edit that was never applied, though `status` does.
