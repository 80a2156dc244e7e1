# Edited files, and repeated code

A fleet's files were each changed in one way, as editors and people do: line ends, a byte order mark, case, quotes, missing keys. Each was then read, changed by two `host add`s, and read again.

| file | variants | the same result | refused | misread |
|---|--:|--:|--:|--:|
| `fleet.toml` | 29 | 12 | 17 | 0 |
| `hosts.json` | 16 | 16 | 0 | 0 |
| `users.json` | 40 | 15 | 25 | 0 |

One refusal misled. An empty `fleet.toml` got "format is 0", and the advice to use another version. [That is fixed](../bugs/an-empty-fleet-file-blamed-the-version.md).

A search for six identical lines in two places, in the product's code, found only lists of imports.
