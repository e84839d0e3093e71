# Fuzzing, and the old release's tests

## Inputs

Arbitrary bytes never pass a checksum or a Merkle root, so they would test only the first check of the proof and journal
decoders. Those two targets take a list of edits to valid data instead, and the journal's records then get valid checksums.
That also needs no corpus in the repository.

## Findings

- A journal record with a valid checksum and a wrong hash inside one group kept its other groups, as intended. The wrong hash
  was still used as an anchor, so every response for that group failed its proof. Hashes within damaged groups are now ignored.
- Two failures were wrong properties: a count of 0 selects nothing, and an extent's runs may be adjacent.

The targets for the agent, chains, the log, the gateway, option values and Python's inputs came later:

- On the command line, `*.[ab]` selected the hidden file `.a`, and so would `*.*` select `.zattrs`. The glob library lets the star be empty.
  The comparison with Python's `glob` found it within 220 inputs.
- A saved reader whose digest was an array raised numpy's `ValueError`, and a description whose `variables` was an object opened as an inconsistent
  dataset. Both are now refused.
- A quarter of the descriptions with one changed value raised a bare `TypeError` or the like. `open_output` now raises an `InvalidRequestError`
  that names the file: of 1,000 such inputs, 241 raised another class before, and none after. The target requires only that no value is wrong.
- Three failures were wrong properties: a table with malformed pages need not merge to itself, a child can be empty, and only the layout of a
  child may have its files in another order than their segments.

## Compatibility

The tests of 76973b8 exercise its documented commands, so they were run against the new executable and Python package.

| Suite | Passed | Failed, and why |
|---|---|---|
| Cluster tests | 85 of 98 | 9 link the old wire protocol. 2 have an upgrade step (external links, `--dry-run`). `--output -` is now valid. One message differs, at the same exit status |
| Python | 249 of 254 | 1 has an upgrade step (`slice(280, 360)`). 4 depend on the return type of a private function |

The Rust example of that commit still compiles.
