# A group that is down without records is named as dead

`TestHashSlotsHaveAnOwnerThoughTheirTargetIsRecoveredFirstWithoutThem` and `TestClientsFindHashSlotsThatAGroupHasYielded` recover one group while another is down, after the loss of every record.
That [now needs `--dead`](../bugs/a-recover-gives-away-an-unheard-groups-hash-slots.md), so their helper names each group whose voters the test has killed. It also tries again if a running group has yet to show its log. Their checks are unchanged.

A second reader (a model) found them as strict. This entry had left out the retry until then.
