# A voter started under a memory limit that it could not keep to

**Found by** the project's own measurements. Release 7's manual admitted it.

**How it showed.** Under a limit of less than 256 MiB, clients that left many large replies unread could get the leader killed. It logged an error at its start, and served.

**Cause.** The store shrinks to fit a limit, but the runtime and the least budget for clients' buffers do not.

**Fix.** A data voter refuses to start under such a limit, before it writes anything. A witness's voter has no clients, and starts.

**Cost.** A fleet that ran in less must raise its limits before it upgrades. The changelog says so.

**Test.** `test.TestAVoterRefusesToStartUnderLessThanTheLeastMemoryLimit`.
