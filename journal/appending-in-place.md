# Appending in place

Models append to the files that they have published. That rewrites Zarr's metadata and partial chunks, and the record count of NetCDF-3, so the sealed version became
`corrupt` after 12 to 13 s. Those bytes have to be copied before the model continues.

| Where the copy lives | Problem |
|---|---|
| A binding of pinned copies, beside the published file | The catalog would have to record it, so each `cep rm` needs a confirmation, and repair may drop it as a surplus. Copies are made after the seal, by which time a node may be down |
| The edge groups of a fragment | Nothing is served while the published file is missing, and Zarr replaces its files |
| A file of the node, as the source of an ordinary part | Chosen. A NetCDF-3 file becomes two parts, so its digest differs from that of a plain publication |

The node makes the copy at the adoption, which the publisher awaits, and the seal hashes it again. No code that serves, checks, scrubs or replicates has changed, and no
stored format. A replica of a sealed version has no adoption, so the option refuses it.

The append dimension is not in Zarr's metadata. Assuming the first would silently damage other layouts, and copying the partial chunks of all dimensions takes 7 of 16 chunks of
a grid of 1000 by 1000 in chunks of 256. So all is the default, and `--append-dim` narrows it. A name that no array has is refused. An array without that dimension is
copied whole; the [review](review-update.md) has the reason.

The header of NetCDF-3 is not parsed. An append changes only its first 12 bytes, and 64 KiB cover the attributes of usual files too.

The error says "modified after its publication, or its disk is faulty" for every `corrupt` range. The node knows which, from the file's fingerprint, but a new reason would have
to pass through the absence list, the monitor and the simulator.

What stands in the way of cheap steps in one growing file: each publication hashes all of it, and after each append the node hashes it again for every version that has it, since its
fingerprint has changed. Both grow with the square of the step count. Neither was measured.
