# Rules in place of guesses in the dataset reader (bugs 94 to 98, 102 and W1)

**Problem.** Six bugs returned wrong values without an error. Each came from a guess: that reversed bounds mean the same range,
that `degrees_east` means an angle, that digits are an integer, that files which fit one index belong there. The label check alone
had been revised in five journal entries (25b, Z2, AE1, AM1, AS2), and each revision traded a wrong value for a refusal or back.

## Slices (`_slices.py`, `_longitudes.py`, `_fill_values.py`)

Fill values are removed first, and xarray then selects from what remains. An extension applies only where xarray finds nothing or
cannot answer. Since descending bounds now always raise on an ascending coordinate, the whole class "possibly a longitude" is gone.

| Question | Options | Choice |
|---|---|---|
| One bound on an unsorted coordinate without an index | xarray cuts at the position of the bound if that is a unique value, and raises otherwise. The documented mask compares values | The mask, but an error if xarray has another answer. Following xarray would make the meaning depend on whether an observation happens to equal the bound |
| `valid_range` | Treat values outside as fill values | Only a single value that is farther outside than the range is wide. A range of -180 to 180 on values of 0 to 360 would otherwise silently drop half of the grid |
| Default fill value of 16-bit types | Always, as netCDF4-python does, or never, as xarray does | Only without `_FillValue` and outside a dimension's coordinate: channel 65,535 is a value, but a packed longitude of -327.67 wraps to 32.33 |
| An undeclared -999 | Guess that it is a fill value; or call the coordinate no longitude | Neither. The first is a guess, and the second silently halves `slice(-20, 20)`. Only a slice that would wrap is refused |
| Column numbers 1 to 384 | The old limit, a span of 400, wraps them | At most 4 repeated columns, or 1% of a curvilinear grid. Bounds within a sorted axis never wrap |

The first version refused descending bounds on descending values of 500 to 610 as "would wrap". The differential test found that.
Column numbers 1 to 360 or fewer in `degrees_east` still wrap: nothing distinguishes them from a regional grid.

## Globs (`_globs.py`)

fsspec finds the candidates, and `fnmatch` filters each component. Hiding dot files in `_glob` itself was rejected, because
`get("store.zarr/*")` would then copy a store without `.zgroup`.

`t0.25, t0.5` cannot be told from `step.rank`, so no order is right for both. The integer order is checked against three other readings
(fractions, signed or exponential numbers, fixed width), and a disagreement raises. A reading under which two names are equal is
discarded, so ranks `1.1` to `1.12` still work. Raising whenever text and integer order differ would refuse `2, 10`, which is documented.
The old key also put `out.nc` after `out1.nc`.

## Shared indexes (`_shared_indexes.py`)

| Option | Result |
|---|---|
| Give unconfirmed files indexes of their own, as xarray's nested concatenation does | Rejected: `isel={"time": 2, "x": 0}` of two ranks would silently change from step 2 to step 1. It is `share_index=False` |
| Accept any variable that agrees and is distinct | Rejected: a counter of each rank's own files always is |
| Place the files by their labels | Rejected: downloads replay the present placement, so both would have to be kept |
| Keep the placement as a proposal, and confirm it by one label | Chosen. `_labels.py` and `_order_check.py` are gone, with the patterns for process names, provenance attributes and short vectors |

An auxiliary coordinate may be a counter too, and a date may be too coarse, so these confirm only if no other per-index variable
differs. Labels are read on opening, like the coordinates, which fixes AE3: a later loss no longer fails reads of other steps.
Requiring a distinct value at each index refused series whose restarts repeat a time, so only whole files must differ.
Diagnostics of ranks (AE6, AS2) no longer matter with a model time or `share_index`.

**Cost.** Ranks or variables without any label need `share_index=True`, even if their halos agree: equal values are no evidence (25b).
Four scripts now pass that argument. `list_movable_files` remains only because downloads of format 2 lack the bytes of those files.

## Bug 102

Conflicts of units, dimensions or types are recorded per variable, and raised by a selection that has it. Spellings of one product of
units are equal. A filesystem compares its configuration, not fsspec's cache key. `__values__` is named None, as in xarray.
