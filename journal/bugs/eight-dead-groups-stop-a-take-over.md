# Eight dead groups stopped a `TakeOver` in the others

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With groups 0 to 7 of ten down, nothing was handed over in 8 and 9.

**Cause.** Their visits took all eight places.

**Fix.** A visit to a group whose calls are late takes no place.

**Cost.** More calls wait at once.

**Test.** `TestGroupsThatAreDownTakeNoRoomInATour`.
