# Reports of lost bytes

## The size of `unavailable.json`

**Problem.** 25 million runs of 4 bytes from a dead holder gave a file of 1.9 GB.

Above 64 MiB the file now has the request's patterns. The same case takes one 4 KiB block, and its
last line comes 0.7 s after the first report (debug build, `strided_unavailable_list.py`).

- Compressing the flat list into patterns, as the output index does, was not taken: its time follows
  the number of runs. The patterns come from the extent's tree.
- One entry per file and pattern was not taken: a selection of 1,000 runs in a million files would
  have 10^9 entries. Files with equal extents share a group.
- A second fault had a small file and unbounded time: two lost segments that interleave were merged
  into one range run by run. They are now united symbolically first.

## `get --dry-run`

**Problem.** It checked only leases, so a deleted file on a live node was `complete`.

It now asks the leader for the cells that `cep status` counts. Asking the holders would be exact to
16 KiB and could tell `missing` from `corrupt`, but needs a connection to each and a new message. It
was not built. So a request for intact bytes in a damaged cell of a large version gets status 3.

## The status page

A slice of the map had the smallest replica count of its cells, but the name of its first file. Cutting
slices at file boundaries has no bound, so a slice now names the first file with that count.

A new leader has no sessions, and showed every node as dead. It now says `unknown` for 6 s. Waiting
for the nodes before answering was not taken, because `cep status` must answer within 2 s.
