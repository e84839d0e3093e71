# Checking upgrades and installations

**Problem.** The state of four releases must open whole. Each had an archive, whose scheduler files have that release's format number. But:

- The tests of pinned copies, drains, revocations, partial outputs and caches opened only that of e2b03d5.
- No fixture had a dataset description of format 2, which 7ae4301 and d4e35c2 write. The package of d4e35c2 has now written one.
- No test used a new feature on old state, or interrupted a conversion.

## New features on old state

For each release, the tests now seal a child of an archived version, remove the parent, resolve `NAME@latest` before and after, update an
unfinished and a complete archived output, and let repair copy archived versions. All passed without a change to the product.

One expectation was wrong: an update fetches a changed file of less than 64 KiB whole. The manual did not say so, and now does.

## Interrupted upgrades

The options were a counter of syncs that all processes share, as for [power loss](power-loss.md), or one for each process. With a shared one, only one
scheduler crashes, and the other two would hide any damage to it. So each process dies before its own n-th sync or rename, and all three schedulers
are interrupted at the same step. Each case runs with and without a power loss, and interrupts the rerun of two archived downloads in the same way.

| Release | Values of n, on 48169c7 | Violations |
|---|---|---|
| 76973b8 | All 79 | 0 |
| e2b03d5 | The first 25 | 0 |
| 7ae4301 | The first 78 | 0 |
| d4e35c2 | All 119 | 0 |

The late calls are a node's rewrites of `health`, since the extracted files have new fingerprints. The script's default is therefore the first 10, which
take 5 minutes for all releases on a loaded machine, and passed again at bb2e849. With the syncs of `log` and `snapshot` omitted, it lost versions at n = 4 and 5.

## Installations

At commit 0cd4408 (the demo at bb2e849), in a fresh clone, without optimization to save CPU time:

| Check | Result |
|---|---|
| The README's demo, first transfer and Python examples | They work. The example with `chunks={}` needs dask, which the README now says |
| `.ci/check-packages`: Cargo from a git URL and from packages; pip from a git URL and from a wheel of the source distribution | Each runs the demo |
| 81 variants of two selection files, as spreadsheets and editors save them | None is misread. 50 give the same bytes, and the others are refused with the line or the name. A name in another Unicode normalization is another name |
| 26 variants of a configuration file | 12 work, and 14 are refused. A syntax error had no position, and now names its line |
