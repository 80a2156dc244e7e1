# An owner's fences are listed by prefix

A transcript expected one owner's two fences in the order of their making. They [are now sorted](../bugs/one-users-fences-harm-the-others.md), so it expects the same two in the order of their prefixes.

A second reader (a model) found it as strict: the reply is still compared whole.
