# A stolen voter's folder can pose in a move, a backup or a restore, and have a parcel dropped

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** A process with one voter's folder said that its group was at its own address. The source of a move sent it the parcel, and it answered with a receipt signed by the group's key,
for which the source drops the sessions. With any voter's certificate it was also asked for a backup.

**Cause.** Callers accepted any certificate of the fleet at an address that was only a hint, and everything that a receipt proved is on five disks.

**Fix.** A caller names its callee, and checks each new connection before it sends anything. The certificate must be of the right group. For a parcel, a move's order, a backup, a restore's pieces and a group's account of its hash slots,
the process must also sign the connection with its boot key, and a process with another slot's certificate must have that key seated in its roster. A status must come with the certificate of the slot that it claims.

**Cost.** Such a connection takes one more handshake and two statuses to open, and the caller must reach a second voter of the group.
A seat whose voter offers a feature level below 4 needs no proof, so it can still be posed as. Without TLS nothing is checked.

**Tests.** `TestATargetsStolenKeysCannotHaveAParcelDropped`, `TestAStolenCertificateIsNotAskedForABackup` and `TestARequestGoesOnlyToItsCallee`.

**A second reader** read the fix, ran its tests again, and made a backup and a restore under TLS ([the run](../runs/security-table.md)). Another tried an impostor in a restore. It was sent no sessions (`TestAStolenCertificateIsSentNoSessionsInARestore`),
but it could [choose the term of the order](an-impostor-chooses-the-term-of-an-operators-order.md).
