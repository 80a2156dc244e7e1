# A busy Go client shut itself out of a group after a roll call

**Found by** an independent tester, on real processes.

**How it showed.** A group's five voters restarted, and its new leader was killed soon after. One client was served again after 0.1 s. Another, with 3,000 callers, waited for 29 to 35 s, and sent 576,720 `SESSION.POSITION`s where 4,740 were needed.

**Cause.** After a roll call the client asks whether its earlier writes have survived, and calls wait for their turn to do that. An answer counts only on the connection on which the call was held back.
Once that had been replaced, each waiting call in turn still sent 256 questions on the new one, and threw the answers away.

**Fix.** A call whose connection has been replaced gives up its turn at once, and begins again on the new one.

**Cost.** None.

**Test.** `test.TestALostConnectionDoesNotMultiplyTheQuestionsAfterARollCall`. Without the fix it counted 101,393 questions about 2,000 writes.

**A tester** reran the first case twice. The client with 3,000 callers was served after 1.3 s and 0.8 s, and asked at most 4,996 questions.
