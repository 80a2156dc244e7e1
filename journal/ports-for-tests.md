# Ports for tests
<!-- topic: finding what is wrong -->

`TestARestoredFleetDoesNotGrowWhileAGroupIsDown` failed in CI with "127.0.0.1:27890 is in use, and g2-s0 would need it". The rig reserved only the ports that a fleet began with.
`resize` takes the next ones, and tries them even if it then refuses for another reason. They were another test's. Most tests avoided that by `Enlarge`, but nothing made them.

| option | verdict |
|---|---|
| A network namespace for each package | It leaves the tests of one package beside each other, and `cmd/muster` runs sixteen at once |
| One for each test | `OnNetwork` does that, at the price of a process. The README's test command must work where namespaces are forbidden |
| A loopback address for each fleet | Dozens of tests name their hosts, and libraries and examples name 127.0.0.1 |
| **Room at both ends of each run of ports, and a check** | Chosen |

Commands put new groups, moved voters and heirs above a host's highest port, and new witnesses below its lowest. The rig now reserves room for three groups and two witnesses there.
Room alone would only make a collision rarer. So the rig also refuses to run a `resize` that would pass it, and a test fails if its `fleet.toml` ends with a port that was not reserved.
Such a test now fails whenever it is run alone, as its author runs it. A first version allowed only the fleet's own ports, and failed five tests that put one fleet at another's addresses.
A fleet takes about three times as many ports, so the range begins at 10,500, and not at 20,000.

The check does not cover a fleet that the rig only opens. Those take their ports from `rigtest.BasePort`, which has the same room.
