# Idle groups whose sessions can expire
<!-- topic: speed -->

The aim is that 2,000 idle voters take under four cores. *Log time* is the clock that a group keeps in its log, and by which sessions expire.

2,000 idle voters took 4.9 cores, against 2.9 when empty. The earlier guess had been marks. It was log time: such a group committed it every 2 s, and each entry is five syncs and their wake-ups.
Committing it every 10 s would have made sessions expire up to 10 s later for each change of leader. So every voter now times how long it went on hearing the leader after the last entry that it applied, and a new leader adds that (297e7a2).
That cannot make a session expire early. A roll call still loses the time, which in an idle group is now up to 10 s.

On an otherwise idle 32-vCPU EPYC, in turn, with `go run ./tools/measure --fleet 400 marks --rate 0 --duration 10s`, the fleet took 4.42, 4.65 and 4.36 cores before, and 3.95, 3.75 and 4.02 after.
Empty, it took 2.9 to 3.6 with either build. **So the limit of 4 is met with no margin.** Most of the cost is there with no session at all, and that part was not looked into.
