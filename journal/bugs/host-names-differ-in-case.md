# Removing the host `DB1` revoked the certificates of `db1`

**Found by** the outside review of `6876a3c`.

**How it showed.** `host add DB1` made a second host. Removing it cut off every voter of `db1`.

**Cause.** Names were compared exactly, but a certificate is matched without case, and an IP address by its bytes.

**Fix.** No host is admitted under another spelling of a past or present host's name, or under the name that all the fleet's certificates share. In a fleet that has such a pair already, one is not revoked while the other has voters.

**Cost.** In such a fleet, the slip can be removed only once its twin's voters have moved.

**Test.** `TestTwoHostsCannotShareTheNameInTheirCertificates`.

**A second reader** took the fix out and saw the tests fail, and found nothing more by reading.
A third reader saw the unit test fail without the comparison of hosts, and again without that of the fleet's own name.
