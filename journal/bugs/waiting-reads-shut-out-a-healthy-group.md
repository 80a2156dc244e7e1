# Reads that waited for one group shut a healthy one out of the proxy

**Found by** a second reader of [the change that made reads wait](rtpengine-deletes-calls-that-it-could-not-read.md), by accident.

**How it showed.** One of three groups was down, and 100 connections had 120 reads each waiting for it. In two runs of four, a `GET` for a healthy group, on a new connection, got no reply within its 5 s.
Neither run left a dump, so the cause was found by reading.

**Cause.** The Go client judged whether a group was late only while it had calls. If the last one took 30 ms, the group stayed late.
The proxy lets a command to a late group start only if the late groups' share has room, and the waiting reads held all of that. So no call ever showed that the group had caught up.

Reading turned up a second way. An `MGET` that began before its dead group was known to be late could be charged to a healthy group's share, and kept that for the whole outage.

**Fix.** A group with no call is not late. After one timeout, a waiting read gives back its group's share too.

**Tests.** `client.TestAGroupIsNotLateOnceItsSlowCallHasEnded` and `proxy.TestReadsThatWaitLeaveRoomForTheirOtherKeysGroups`.
