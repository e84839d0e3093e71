# Bugs 93 and 100: which files are cep's

## Problem

`cep get --output OUTPUT` deleted `OUTPUT.cep/payload` in a directory of the user. Reading every call that removes, renames or truncates found the same mistake elsewhere:

| Command | What it changed |
|---|---|
| `get` | Any of about 15 names in `OUTPUT.cep/`; every name that starts with `digest-` or `output-`; the target of a link named `journal` or `writer`; with `--overwrite`, any `OUTPUT.index.json` |
| `scheduler` | Truncated `lock`, deleted `log.tmp`, renamed `log`, `identity` and `snapshot` over `*.corrupt` |
| `node` | `incoming.lock`, `lock.owner-*`, `identity.tmp`, and `versions/2024/1.data`, whose name passed for its own |
| `cluster up` | Replaced `cluster.toml` and `node-0/pid`, truncated `run/node-0.lock` |
| `init`, `credential issue` | Replaced a dangling link; `init` also emptied `authority.times/ROLE` |

## Options

| Option | Result |
|---|---|
| Record the inode of each created file | A state can be copied or moved with its output, and must still resume |
| Refuse only the names that cep uses | Needs a list that every new state file must join, and cep would share the directory from then on |
| Take an empty `lock` as evidence | Every release has it, but so do directories of users |
| Claim the whole directory, by evidence (chosen) | A new or empty directory gets the empty file `cep-state`. Earlier states are recognized by a marker with a hash in its name, or by the 4 bytes that start a record |

The marker of the digest could have served as the claim, but it is absent between two requests and before the first one. Data directories keep accepting unrelated files, as
documented, so they use the list of names, with the same evidence.

The cost: a state that has lost its markers and all of its records, but not its payload, is now refused until it is deleted. A file that a user puts into a real state directory under one of cep's names is still replaced.

## The caches of former IDs

A node that lost its identity kept `cache/FORMER_ID` forever. In the data directory, every other ID is a former one. In a shared `--cache-directory` it may be a neighbor.

| Option | Result |
|---|---|
| Delete every directory that no process has locked | After a reboot, the first node deletes the caches of all others |
| List the former IDs in the data directory | Lost with that directory, which is the usual cause of a new ID |
| An empty file named after the host and the data directory's path (chosen) | Outlasts both losses. It misses a node whose host name changes at the same time, and IDs that were lost before this release |
