# Feature level 4

A resize needs every voter at the highest level that any offers, and says which that is. The test in `test/collections_test.go` therefore expects
"needs feature level 4" where it expected 3. `TestARollingUpgradeAndARollbackUnderLoad` names level 3 for `HSET`, where it named the newest level.
A second reader checked this: the resize must still be refused, and the upgrade test runs the same levels and commands as before.
