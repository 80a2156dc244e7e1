# A refusal at a last known address counted as a stopped voter

**Found by** a second reader of [the resolver](../dns.md), who had 15 voters swap IP addresses while DNS was silent.

**How it showed.** Every group served throughout. But `status` said of each voter that nothing was running at its name, and advised starting another. By reading, `rotate` would also have skipped such a voter's check.

**Cause.** A dial that fell back on a remembered address returned that address's refusal, as if the name had led there.

**Fix.** Such an error now also matches `resolver.Error`, and the operator's commands do not take it for a stopped process. Other callers still see the refusal.

**Cost.** While DNS fails, a voter that really is stopped "could not be asked" too. The first line of `status` still says "Not serving" when it can ask nobody.

**Test.** `resolver.TestARefusalAtAnAddressThatDNSCannotConfirmIsBlamedOnDNS`.
