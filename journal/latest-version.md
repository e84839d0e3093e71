# `NAME@latest`

The risk of an alias is a result from two versions, such as a Zarr store whose metadata is newer than its chunks. That is a wrong answer without any error.

**Where it is resolved.** The first plan was to let `Resolve` accept the alias, which saves a round trip. Every caller that makes two calls would then have mixed
versions until somebody had noticed it. So one call, `ResolveLatest`, has the linearizable read, and all others take names literally. A caller that forgets it fails.

**Order.** The log index of the seal, since names need not sort and leaders' clocks differ. Earlier formats have no index. Using the index of a replayed old entry
would make the order depend on where each replica's snapshot ends, so all old seals count in the order of their opening, before every new one.

**Interfaces that look up each path.** For the mount, the gateway and fsspec's `cat`:

| Option | Problem |
|---|---|
| A symbolic link, or a redirect | Each path of a store follows it again |
| Pin it for the life of the process or the instance | Mounts and cached instances live for days, so `latest` would silently be old |
| Pin it for some seconds | Mixes versions more rarely |
| Refuse, and name the version | Chosen. The error is `EINVAL` or 400, since Zarr takes an absence for fill values |

**Reruns.** The stored key of a request is a hash of the query as it was spelled and of the resolved name. A rerun of the same command thus finds its unfinished
version without a leader, while an unfinished `NAME@v1` does not capture a later `NAME@latest`. A removed version is dropped, or a mirror could never
advance again. At first a rerun asked about the removal for up to 3 s. If an election or a paused agent took longer, it kept the version, and exited with 2.
It now resolves the alias again when the request itself is refused for a removal, which needs no timer. `--skip-bytes` refuses the alias, since a stream has no state that could name its version.
