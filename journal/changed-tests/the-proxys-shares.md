# The proxy's shares

`proxy.TestAllConnectionsWaitWhileTooMuchIsInProgress` spreads its 40 writes over four groups, since [one group may now take only half of the bound](../bugs/proxy-timeout-starts-late.md). It requires the same number in progress.
A second reader checked this, and it is as strict.
