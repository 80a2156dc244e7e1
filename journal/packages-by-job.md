# Splitting the operator's code by job
<!-- topic: the code -->

`serve` and `operate` imported each other. `admin.Client` had 134 methods, and `fleet.Config` 187, so every new command grew one of two types.

## What was done
- What voters and commands share moved down to `internal/config`, and the backup's format and the memory formula to `internal/store`. The lint now forbids `serve` to import `operate`.
- `admin` keeps asking, looking and ordering, with 43 methods. The procedures became functions that take a `*admin.Client`, in six packages.
  Giving each package a type that embeds the client was the alternative. Every such type would again have had all 43 methods.

A program made the change from the type checker's output, so no logic changed. Two traps are worth knowing:
- Exporting a field adds it to `status --json`. Those fields have the tag `json:"-"`.
- An exported name can silently hide a method of an embedded type. `salvage` and `kept` would have, and got other names.

## What failed
The same mechanical split of `fleet`, into what reads a folder and what changes it, would have had to export about a hundred private names: paths, parsers and file modes.
Two packages with so wide a seam are harder to read than one, so it was taken back. A real split first needs a package that owns the folder's paths and reads and writes its files,
and another for the encodings of keys and certificates. It is cheaper once `moves.json` and the holders of marks have gone.

`cmd/muster` still has procedures of its own, in `resize.go`, `rebalance.go` and `aliases.go`. They belong in `upkeep` and `recovery`.
