# A hung-up take-over steps aside

[One rule](../bugs/a-hang-up-in-a-take-over-stopped-the-proxy.md#one-rule-which-was-undone) replaced the tests in `proxy/bequests_test.go` with laxer ones. The second reader did not accept that, and the rule [broke a promise](../bugs/a-hung-up-take-over-undid-a-later-write.md).

The rule is undone, and those tests are back word for word. The laxer ones are in the rule's patch, but for `TestNoWriteThatGoesEverywherePassesAHungUpTakeOver`, which holds either way and has stayed.
