# Scenarios that let mutants survive

The first whole run of the mutants since witnesses replaced marks had survivors. In each case a later safeguard hid the broken rule. No demand, limit or seed is removed.

| mutant | what hid it | the test now |
|---|---|---|
| any group may touch a record; closing one needs no signature | the requests lacked the group's pass | sends the pass |
| an enrolment replaces records that have given receipts | the witness refused the attempt | also forbids the attempt |
| a founder, or a fenced era's seat, deletes older seals | the voter was rebuilt, and so seated anyway | also requires that it is admitted on its own seal |
| log time runs in a closed group | a repeated restore loads the sessions again | is a new one, which holds up a single restore |
| a restore forgets the counter | the records' ceilings | is a new one, of the store alone |
| slow voters are stopped for ever | a slow disk earns more time by itself | is a new one, in which only the elections are slow |
| any process of a slot calls the roll (in a later run) | new timing, in which its three seeds have no collision | plays fifteen seeds |
| a forgotten leader gives a refusal without a quorum (in that run) | likewise, with one seed | plays three |

The open bug of a grow on old disks is [mostly fixed](../bugs/a-grow-waits-for-a-record-that-was-never-made.md). Its script now has to succeed. Its old test, and that of its remedy, first delete the second witness's closed record.

**Second reader: stricter,** by reading. The changed scenarios only gain demands. The open bug has a narrower trigger, and its old script must now succeed and keep its data.

**Second reader of the last two rows: stricter.** They keep their seeds and add more, and the first must now settle too.
