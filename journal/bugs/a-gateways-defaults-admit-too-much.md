# A gateway's defaults admitted too much

**Found by** a reader of the documents, and shown by an independent tester of suspected bugs (both models).

**How it showed.** An SMF's token, with no audience, wrote to the AMF's storage.

**Cause.** A token with no audience was accepted for the sake of NRFs that name none. And nothing in a token names a storage, which only a sentence of the manual said.

**Fix.** A token needs an audience, unless `--no-audience` is given. A gateway that asks for credentials refuses to start with several storages, unless `--share-storages` is given, and `muster manifests` refuses likewise.

The issuer is still checked only on request. Whoever has a trusted key can write any issuer, so the key is the real check.

**Cost.** Such gateways need a flag at the upgrade. Functions are kept apart only by separate gateways with separate authorities or keys.

**Tests.** `sbi.TestTokens` and `udsf.TestCallersShareStoragesOnlyIfThatIsAskedFor`.
