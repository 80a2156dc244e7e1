# The referee with witnesses

An era that witnesses have fenced may go on electing and committing, since it can answer nobody. So in a world with witnesses, and only there, the simulator's referee drops three demands.

| dropped | what replaces it |
|---|---|
| One leader for each term | One for each term of each era |
| A new era continues from the last committed entry | It has every entry that any answer has shown (`lost-answer`) |
| All eras apply one log | Each era applies one log, and none answers a request that arrived after a later founding (`two-eras`) |

Every answer must also have a receipt, and the promises no longer end at three unsound slots.

**A second reader** found that worlds without witnesses are judged as before, or more strictly. The clients' history is judged in the same way in both.
