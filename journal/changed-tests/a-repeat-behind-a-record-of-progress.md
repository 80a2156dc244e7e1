# A repeated write behind a record of progress

`TestARecordOfProgressDoesNotSpoilAHandover` failed for seed 4 with a witness, once [aligned rounds](../round-interval.md) had moved every seed.

The script was wrong. It holds back all that the leader sends after a record of progress, and so needs that record to be the last entry. It let its clients rest for three seconds first.
But one answered write in twenty is repeated up to five seconds later, even by a resting client. In that seed a write from 2.036 s came again at 5.748 s, 4 ms behind the record.
The heir could not be sent that entry, so Raft rightly did not tell it to lead.

The clients now rest for eight seconds. Every demand, limit and seed is as before, and the same mutant must fail it.

**Second reader: as strict,** by reading. Only the rest before the script is longer, and the fault and its demands are the same.
