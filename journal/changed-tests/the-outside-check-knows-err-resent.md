# The outside check knows `ERR RESENT`

The scenario `proxy` failed once the proxy [refused resends](../bugs/a-librarys-resend-counted-twice.md). A program gave up on an `LPOP` after 0.65 s, and the next one on that list got `ERR RESENT`, as the guide says. The check took that for the command's own result, which no order of the calls could explain.

It now counts the error as a refusal, so the write must leave no trace. It also requires the same command in an earlier pipeline that was cut short.

A second reader (a model) confirmed that the check had been wrong. It found the first version of the new rule too loose, since any unanswered write to the key excused the error, and asked for the same command.
