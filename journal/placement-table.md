# One table of where the voters are
<!-- topic: hosts and their files -->

## The problem
Independent testers (models) showed thirteen bugs with one cause, and four of them lost saved writes. Code took a slot's home in `fleet.toml` for the place of its voter, though an heir or a stand-in may hold the slot.
`status`, `site status`, `restart`, `apply` and the planner also each had a rule of their own for what a fleet survives. Only `restart` knew that a crossed group stops without its far voters, and only `apply` checked the crossing.

## The options
| option | verdict |
|---|---|
| Mend each rule | Not tried. They had drifted apart once, and plans would still have had no check |
| Write each heir's take-over into `fleet.toml` | An heir's host has no key to sign with, and must act without an operator |
| Have each voter tell far from near by its roster alone | The wait could then turn itself off, whenever no far voter is seated. That must take an operator's word |
| Demand that every plan leaves a fleet with no risk | Fleets in one zone, in two, or with `--allow-crowding` always have some, and could not be changed |
| **One table, one function of it, and no plan may add a risk** | Chosen |

`fleet.Placement` has a row for each group. The file fills it with homes, for plans and edits. `status` and `site` fill it from the rosters. `Placement.Without` says what one site's loss would do to one group.

## The choices within it
| question | choice | why not otherwise |
|---|---|---|
| When can a site take writes along? | It has a quorum of the group, unless the group's notes wait for a voter outside it and no witness has a quorum in it | By the quorum alone, every crossed fleet would fail |
| How do two layouts compare? | By each group's risks, the gravest first: writes with a host, writes with a zone, a stop with a host, a stop with a zone | As sets, a rebalance could not cross a fleet whose second zone has one host, since that trades a loss for a stop |
| What is a removal compared with? | The homes before it | With a zone lost, the stand-ins have every risk already, so any plan would pass |
| Is `site lose` refused if it adds a risk? | No, it says what the risk is | Its hosts are down already, and the only other choice is an outage. The fleet stays unhealthy until they return |
| Is `site return`? | Yes, if a zone returns and the other could still take writes along | That command is the word that writes are in both zones again |
| Which zone is the first, for a plan? | One that has its majorities already keeps its part. Otherwise the hosts decide, and then the number of voters | We first meant to count the leaving zone's voters towards the emptier zone. Halfway through the moves the emptier one is the other, so an interrupted removal would have turned round |

At first only a plan's result was judged, and [that lost writes](bugs/a-rebalance-to-a-third-zone-uncrossed-groups.md). `Config.Rounds` now judges each step too.

## The cost
No request pays anything. Some removals and edits that used to pass now need another host, or a flag.
