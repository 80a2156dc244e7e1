# Ordinary edits change what `fleet.toml` means

**Found by** trying troubles from public reports on `939c3e24`.

**How it showed.** `apply` published a file whose comments a tool had dropped, though one named a grow. A byte order mark was refused, and in a password file it gave `WRONGPASS`.
`max_store_mib = 0` meant 2048, and `Roll_Call` was accepted beside `roll_call`.

**Fix.** Grows are the setting `grows`, and an edit that changes them is refused. Voters of feature level 4 refuse unknown settings, so a grow still writes a comment while any may run.
So does `--files-only` in a fleet without witnesses, since it cannot ask. The next grow after that turns the comments into the setting. Edited files are read through `textfile.Read`, and are published without the mark.
A setting that is given twice is refused, and so is a zero, in the file or a flag, that would mean the default.

**Options.** A file of its own for the grows would have to reach a voter at the same moment as `fleet.toml`, and an older operator's command would drop it from the bundle.
Refusing zeros in every reading would keep an upgraded voter from starting, since a merge by an earlier release wrote them. So what the bundle already has only earns a warning.

**Still open to mistakes.** A folder with no bundle has nothing to compare an edit with. If a comment is dropped there, a group that has served under that grow waits for an operator at its next whole restart.

**Tests.** `fleet.TestAGrowsNameOutlastsAToolThatDropsComments`, `fleet.TestFilesMayBeginWithAByteOrderMark`, `fleet.TestAnAmbiguousSettingIsRefusedUnlessTheFleetRunsOnIt` and `TestAZeroThatWouldMeanTheDefaultIsRefused`.
