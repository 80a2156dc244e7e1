# Watches and passwords of stock clients

- `TestOnlyGoRedisGetsNoRedirectAndOnlyWithinAWatch` had redis-py write `watch` in lower case. It now writes capitals, as the real one does, and the open bug's case has joined the table.
- The two open bugs of ioredis keep their steps, and assert what they showed. Both are [limits](../../docs/limits.md), with new tests on a real Redis.
- The open bug of a stock client's password keeps its case, and adds a client with a certificate.
- `TestHonestRepliesPassTheGuardHoweverTheyAreCut` checks that every byte has passed, where it checked the old scanner's fields.

**A second reader** found each as strict or stricter.
