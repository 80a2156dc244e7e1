# Witnesses share the groups' hosts only if an operator says so
<!-- topic: hosts and their files -->

## The problem
By default five hosts carried both levels, so three of them were a quorum of each. [Restoring or cloning three](bugs/the-default-layout-defeats-the-witnesses.md) lost 100 of 100 saved writes, or forked the fleet.

## What evidence can do
Cut two hosts off. In one run the other three save a write, and are put back to the moment of the cut, or are cloned at their own addresses. In the other they lose power at that moment, and reboot.
Every process that can then talk has the same bytes, and has had the same messages. So a rule that latches in the first run latches in the second, where promise 4 asks for a restart.

| rule for a witness that shares hosts | three hosts restored or cloned | cost |
|---|---|---|
| the survivors remember how far the others had come, as they already do | noticed only if they were not cut off | none |
| never restart unaided | latches | every power cut needs an operator |
| latch if the majority was lost while some voter ran on | latches, unless the other two hosts stop too | three hosts that reboot together need an operator |
| the same, and store it; a leader also stores that it has only two followers | latches, unless two hosts stopped before the snapshots had anything to show | so do hosts that stop one by one |
| store only that three voters were silent, and not seen to stop | latches, unless two hosts were stopped, or the swap takes under two seconds | three hosts that lose power beside a fourth need an operator |

## The choice
New fleets must choose, and every example has separate hosts. A fleet that shares without having chosen fails `status`, and gets the fourth rule, since promise 5 says to latch rather than guess. It first had the third, [which a restart undid](bugs/a-restart-cleared-the-latch-of-shared-hosts.md).
A fleet that has accepted sharing gets the fifth, so that a planned shutdown, or a crash beside a dead host, needs no operator. It first had none. A pod does not know the others' nodes, so on Kubernetes only `manifests` and `status` refuse.

The latch only forbids a step, so [the other models](../spec/README.md#what-is-left-out) leave it out. Their mutant with three unsound slots is the loss that it prevents.

## One rule for all who share
The fifth rule lost writes in two ways that the fourth catches, so it is gone. What it had bought was that a planned shutdown needs no operator. That has a sound rule of its own.

**There is no latch if three current disks each hold their own voter's final shutdown notice.** Such a disk has all that its voter ever acknowledged. Suppose that some entry beyond the best log has committed, and take the first. Its quorum was three of the voters that the best log names, so one of those three disks has it, which contradicts "best". This holds whenever the snapshots were taken, unless an operator has since founded an era on the three alone. [sharing.pml](../spec/sharing.pml) checks it.

A notice counts only if a member stored it beside an undisturbed log. A claimant stores its last key's notice too, and may do so on a disk that was swapped under it. So the stored notice has a flag, `Final`, which earlier builds neither write nor read.

| option | outcome |
|---|---|
| keep the weaker rule for those who accept | rejected. It loses writes on evidence that the disks hold |
| the strict rule, with no exemption | rejected. Stopping hosts one by one would always need an operator |
| two notices suffice | loses a write, in the model and in `TestTwoShutdownNoticesDoNotVouchForSharedHosts` |
| ask Kubernetes for the pods' nodes | not built. Voters would need its API. An acceptance is taken at its word |

**Cost.** Three shared hosts that crash while another runs on need `recover`, and so does a power cut while two are down. Promise 5 goes before promise 4 there. Accepting the sharing used to end such a latch, so `recover --not-restored` now takes the operator's word for that one outage, and keeps the records. Without it they are in doubt, and every group needs a recovery too.
A voter of `edbca18c` that coordinates during an upgrade still applies its own weaker rule. So upgraded voters [store every split in the form that it heeds](bugs/a-restart-cleared-the-latch-of-shared-hosts.md#five-ways-to-forget-a-split).

**Acceptance is `witness_hosts = []`.** A setting of its own would read better. But the last release refuses a file with an unknown setting, so it could not be published before or during an upgrade, and would close the way back.
