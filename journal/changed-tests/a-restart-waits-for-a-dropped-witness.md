# A restart waits for a dropped witness

A scenario required that a group restart while a witness whose record it had dropped was down. That rule [let two eras confirm writes](../bugs/a-site-that-was-powered-off-restarted-beside-its-successor.md).

`TestARollCallWaitsForADroppedWitnessThatIsStillTheGroups` has the same faults. It requires that no roll call begin for 20 s, and that all five be seated once the witness is back. Its mutant is reversed too.

A second reader (a model) found it as strict, by reading.
