# The baseline: edbca18c beside Valkey, Dragonboat and etcd

**Only `idle` holds, for any store.** `ten` has its writes under 15 ms, but not its creates. `carrier` fills the disk. No answer was wrong in any run that finished.

## Method

Fresh virtual machines with 32 AMD EPYC cores and 128 GiB ran nothing else, but their hosts had other tenants. The stores ran in turn, three times, with the generator and Go client of b0e6d8d5:

    go run ./tools/versus --other edbca18c --no-this --peers 'valkey,valkey --plain-replication --no-rewrite,dragonboat,etcd' ROW...

[The method](../../docs/evidence/method.md) describes the rows, the columns and what each peer promises less. Valkey was 9.1.0, and *valkey-best* is its second form above. The row `etcd` is `idle` for etcd.
The third runs of `ten`, `four`, `crowd`, `peak` and `half`, and the shortened carriers, were on a second machine, since the first one's time had run out. The unfinished runs there were not reported.

## Every run

Times are in ms, and a failed call counts as at least 5 s. One figure stands for three that were the same. CPU is for each command that was answered in time, so it means little where most failed.

| row | store | k/s | p50 | p99 | worst | create | failed | servers + client, µs | stolen | holds |
|---|---|---|---|---|---|---|---|---|---|---|
| `idle` | edbca18c | 2.1, 2.1, 2.2 | 3.2, 2.6, 2.7 | 6.3, 4.7, 5.2 | 6.4, 4.9, 5.4 |  | 0 | 819+155, 729+134, 719+133 | 0.0 | yes |
|  | valkey | 2.1 | 4.4, 3.9, 4.3 | 13.2, 12.5, 13.1 | 13.3, 12.8, 13.3 |  | 0 | 365+271, 307+241, 365+275 | 0.0 | yes |
|  | dragonboat | 2.1 | 3.2, 2.9, 3.2 | 5.1, 4.6, 5.0 | 5.1, 4.6, 5.1 |  | 0 | 1861+225, 1810+210, 1837+219 | 0.0 | yes |
|  | etcd | 2.1 | 3.0, 2.8, 3.0 | 5.4, 5.2, 5.6 | 5.4, 5.4, 5.6 |  | 0 | 2385+525, 2241+487, 2383+513 | 0.0 | yes |
| `ten` | edbca18c | 21.2, 21.2, 21.3 | 6.3, 6.3, 7.0 | 10.8, 10.7, 13.6 | 11.3, 10.8, 13.8 | 21.1, 20.0, 24.4 | 0 | 263+77, 258+78, 277+73 | 0.0, 0.0, 0.1 | **no** |
|  | valkey | 21.3, 21.2, 21.2 | 12.4, 8.6, 9.9 | 27.1, 17.8, 20.5 | 27.6, 18.4, 20.5 |  | 0 | 246+140, 246+138, 248+139 | 0.0 | **no** |
|  | valkey-best | 21.2 | 9.4, 9.5, 8.6 | 18.8, 20.0, 18.4 | 19.5, 20.5, 18.4 |  | 0 | 230+144, 230+146, 222+140 | 0.0 | **no** |
|  | dragonboat | 21.2, 21.2, 21.3 | 12.4, 10.9, 11.5 | 20.0, 16.1, 20.1 | 20.5, 16.4, 20.5 |  | 0 | 795+122, 824+123, 894+114 | 1.7, 0.1, 0.2 | **no** |
|  | etcd | 21.3, 21.2, 21.3 | 11.1, 10.9, 10.9 | 27.3, 24.7, 22.5 | 27.6, 25.6, 22.5 |  | 0 | 1013+132, 1026+132, 1024+130 | 0.4, 0.1, 0.2 | **no** |
| `zones` | edbca18c | 21.3 | 13.4, 13.1, 13.2 | 21.1, 19.8, 19.7 | 21.5, 20.5, 20.5 | 40.2, 38.7, 37.9 | 0 | 319+143, 309+146, 297+140 | 0.1, 0.1, 0.0 | **no** |
|  | valkey | 21.3, 21.3, 21.2 | 16.1, 16.6, 17.0 | 32.3, 33.0, 34.6 | 32.8, 34.8, 34.8 |  | 0 | 260+194, 258+192, 255+191 | 0.0, 0.0, 0.1 | **no** |
|  | dragonboat | 16.1, 13.2, 13.6 | 17.4, 688, 25.0 | 8094, 8126, 8094 | 8126 |  | 51535, 80372, 76819 | 1242+247, 1427+317, 1228+268 | 0.3, 0.2, 4.9 | **no** |
|  | etcd | 21.3, 21.2, 21.2 | 20.6, 17.0, 18.3 | 86.0, 35.3, 49.9 | 86.0, 36.9, 51.2 |  | 0 | 933+200, 972+190, 953+203 | 1.0, 0.7, 0.5 | **no** |
| `bursty` | edbca18c | 25.5 | 10.2, 9.9, 14.9 | 56.3, 35.1, 79.9 | 57.3, 36.9, 81.9 | 113, 67.6, 154 | 0 | 320+87, 305+80, 320+99 | 0.0, 0.0, 1.4 | **no** |
|  | valkey | 23.3, 24.0, 20.3 | 1778, 1614, 2130 | 7373, 6980, 9306 | 7602, 7078, 9437 |  | 21827, 15528, 52352 | 221+57, 213+55, 238+63 | 0.0 | **no** |
|  | dragonboat | 25.6, 25.5, 25.5 | 20.9, 14.0, 15.2 | 283, 26.8, 27.6 | 295, 27.6, 27.6 |  | 0 | 714+101, 727+109, 748+111 | 4.3, 0.2, 0.2 | **no** |
|  | etcd | 25.5, 24.8, 25.2 | 582, 2130, 2703 | 1409, 5243, 5014 | 1442, 5243, 5243 |  | 0, 6404, 2813 | 601+105, 359+73, 324+66 | 1.2, 0.0, 0.9 | **no** |
| `forty` | edbca18c | 85.0, 85.0, 85.1 | 14.9, 76.8, 20.5 | 28.0, 260, 164 | 28.7, 262, 164 | 52.0, 457, 367 | 0 | 152+63, 225+55, 182+59 | 0.0, 2.0, 0.0 | **no** |
|  | valkey | 85.0 | 1090, 1024, 1499 | 1745, 1720, 2769 | 1769, 1769, 2884 |  | 0 | 151+15, 147+17, 149+15 | 0.0, 0.0, 0.1 | **no** |
|  | dragonboat | 85.0, 84.9, 85.0 | 68.1, 64.3, 63.5 | 205, 198, 206 | 205, 205, 213 |  | 0 | 289+27, 298+26, 294+27 | 1.5, 0.4, 0.2 | **no** |
| `forty --sessions 2000` | etcd | 32.3, 32.4, 47.3 | 5079, 5079, 4751 | 7012, 6750, 6193 | 7078, 6816, 6291 |  | 528k, 528k, 377k | 649+120, 641+117, 491+86 | 2.8, 3.0, 0.3 | **no** |
| `drain` | edbca18c | 85.0, 85.0, 85.1 | 19.8, 17.3, 44.3 | 274, 285, 383 | 360, 410, 475 | 573, 586, 774 | 0 | 174+64, 169+64, 199+59 | 0.7, 0.0, 0.8 | **no** |
| `four` | edbca18c | 85.0, 85.0, 84.9 | 8.8, 8.0, 7.8 | 15.9, 14.7, 13.6 | 15.9, 14.8, 13.8 | 33.0, 30.6, 28.5 | 0 | 87+58, 81+54, 80+55 | 0.0 | **no** |
|  | valkey | 84.9, 85.0, 85.0 | 146, 93.7, 84.5 | 1090, 946, 922 | 1114, 950, 950 |  | 0 | 55+37, 56+43, 55+44 | 0.0 | **no** |
|  | valkey-best | 85.0 | 13.2, 12.0, 10.2 | 30.7, 29.7, 24.1 | 30.7, 29.7, 24.6 |  | 0 | 54+73, 54+73, 52+69 | 0.1, 0.0, 0.0 | **no** |
|  | dragonboat | 84.9, 85.0, 84.9 | 9.3, 7.7, 8.3 | 134, 70.7, 52.2 | 139, 73.7, 53.2 |  | 0 | 219+54, 227+55, 230+54 | 1.6, 0.2, 0.5 | **no** |
|  | etcd | 85.0 | 1032, 1008, 1106 | 2277, 1966, 2277 | 2359, 1966, 2359 |  | 0 | 227+62, 229+62, 232+61 | 0.7, 0.5, 0.4 | **no** |
| `crowd` | edbca18c | 157, 159, 160 | 165, 30.8, 21.1 | 5014, 5014, 36.6 | 5243, 5243, 36.9 |  | 28285, 4929, 0 | 21+21, 21+20, 22+19 | 0.0 | **no** |
|  | valkey | 2.0, 1.7, 4.9 | 5014 | 15073, 15139, 15073 | 15204 |  | 1579k, 1581k, 1551k | 1058+265, 1170+292, 420+104 | 0.0 | **no** |
|  | valkey-best | 160 | 32.3, 31.0, 30.8 | 3015, 3113, 3228 | 3015, 3146, 3277 |  | 0 | 11+15 | 0.0 | **no** |
|  | dragonboat | 157, 160, 160 | 7.6, 7.7, 7.0 | 5014, 96.3, 110 | 5243, 98.3, 111 |  | 29224, 0, 2107 | 82+36, 81+35, 81+36 | 0.5, 0.5, 0.2 | **no** |
|  | etcd | 0.0 | 5014 | 5276, 5308, 5276 | 5505 |  | 1599k, 1597k, 1600k |  | 0.0 | **no** |
| `peak` | edbca18c | 291, 292, 293 | 383, 65.0, 68.6 | 5014 | 5243 |  | 87495, 73950, 71109 | 11+11, 11+10, 11+10 | 0.0 | **no** |
|  | valkey | 0.0 | 5014 | 10813, 11731, 11600 | 11010, 12059, 12059 |  | 2998k, 3002k, 3003k |  | 0.0 | **no** |
|  | valkey-best | 118, 108, 142 | 5014 | 6619, 6783, 6455 | 6816, 6816, 6554 |  | 1814k, 1915k, 1575k | 17+6, 18+7, 14+5 | 0.0 | **no** |
|  | dragonboat | 300 | 7.2, 8.4, 6.0 | 169, 155, 93.7 | 172, 156, 94.2 |  | 0 | 21+5, 21+5, 22+4 | 0.0, 0.2, 0.0 | **no** |
|  | etcd | 0.0 | 5014 | 5276, 5276, 5243 | 5505, 5505, 5243 |  | 3001k, 2999k, 3000k |  | 0.5, 1.3, 0.0 | **no** |
| `half` | edbca18c | 425 | 15.5, 21.0, 14.3 | 30.0, 43.8, 29.6 | 30.7, 45.1, 29.7 |  | 0 | 21+13, 19+13, 21+12 | 0.1, 1.2, 0.2 | **no** |
|  | valkey | 0.0 | 5014 | 10158, 11010, 10486 | 10486, 11010, 10486 |  | 4246k, 4247k, 4247k |  | 0.0 | **no** |
|  | valkey-best | 425 | 1130, 786, 918 | 3981, 3670, 3703 | 4063, 3670, 3801 |  | 0 | 13+5, 13+6, 13+5 | 0.0, 0.0, 0.1 | **no** |
|  | dragonboat | 425 | 11.9, 12.0, 189 | 406, 465, 901 | 410, 475, 918 |  | 0 | 33+6, 32+6, 45+5 | 0.2, 0.1, 0.7 | **no** |
|  | etcd | 0.0 | 5014 | 5177 | 5243 |  | 4246k, 4249k, 4248k |  | 0.1, 0.9, 0.3 | **no** |
| `carrier --sessions 50000 --duration 10s` | edbca18c | 212, 301, 251 | 5014 | 5276, 5308, 5308 | 5505 | 5505 | 6111k, 5273k, 5733k | 53+41, 36+28, 44+33 | 1.3, 0.0, 0.2 | **no** |
|  | valkey-best | 731, 752, 745 | 1753, 991, 2490 | 9568, 9437, 9306 | 9961, 9437, 9437 |  | 1194k, 980k, 1048k | 13+7, 12+7, 12+6 | 0.1, 0.0, 0.1 | **no** |
|  | dragonboat | 99.8, 441, 221 | 5014, 3588, 5014 | 5308, 5439, 5571 | 5505, 5505, 5767 |  | 7501k, 4091k, 6282k | 190+21, 37+6, 63+12 | 0.1, 0.0, 0.9 | **no** |
| `carrier200 --sessions 50000 --duration 10s` | edbca18c | 294, 306, 43.8 | 5014, 5014, 5046 | 5341, 5341, 5407 | 5505 | 5538, 5571, 5669 | 5353k, 5247k, 7827k | 48+40, 46+38, 261+188 | 0.1, 0.1, 9.1 | **no** |

## The whole carrier

| row | edbca18c |
|---|---|
| `carrier` | **no result:** the disk, which had 78 GB free, was full after 3 min 47 s. That was with the generator of an earlier trial, which did not record how far it had come. A second run was cut off after under three minutes, for lack of time |
| `carrier200` | **no result:** the disk was full after 4 min 18 s, before the sessions had been loaded |

So a build must store the carrier in far fewer bytes before that machine can time it at all. Five copies of the values alone are 46 GB.

## What was not run

- The whole `carrier` and `carrier200` did not run three times, and no peer finished either. One trial each of Valkey and Dragonboat was stopped after 50 s.
- The shortened carriers did not run on etcd, or on Valkey with TLS between members, both of which fail nearly every call at a fifth of that rate. With 200 clients they ran on no peer.
- A peer has no `drain`. etcd had fewer sessions in `forty`, since a trial with all had not finished in a minute.
- No other row ran with JSON, and none with `--search`.

## What it shows

- **With one group at its peak, Dragonboat is far ahead.** It answers all of `peak`, at a median of 6 to 8 ms, where Muster fails 2 to 3% of calls. In `crowd` its median is a third of Muster's or less. It spends two to four times the servers' CPU on that. Muster's leader is one loop.
- **With several groups, Muster has the lowest p99** in `ten`, `zones`, `four` and `half`. In `bursty` Dragonboat had it in two runs of three.
- **Valkey without TLS between members is the cheapest** at high rates, and answered 86 to 88% of the shortened carrier, where Muster answered a third or less. It has plain commands, and Muster the standard load.
- Muster's `forty` varied from 28 to 260 ms, and one bad run had no cores stolen.

Two sets of figures may be the harness's, and were not looked into. Dragonboat failed calls in every run of `zones`, perhaps because its many small packets are too much for the delay line.
And valkey-best has a p99 of 3 s in `crowd`, where an earlier trial with a few connections had 67 to 159 ms. Here the busiest key keeps to one of 200 connections, which may be starved. Do not claim a gain over either until it is explained.
