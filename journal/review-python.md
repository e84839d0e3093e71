# Review of the dataset rules and the Python errors

A model that wrote none of the code compared it with the rules of `dataset-rules.md`, with xarray and with Python's `glob`.
Each finding has a test that failed first.

## Wrong values that remained

| Input | Result | Fix |
|---|---|---|
| Ranks count their own records in an auxiliary coordinate. The step is in an attribute, a date vector or time bounds | Steps were mixed. d4e35c2 refused these | Such a label needs equal attributes and short vectors |
| Files of the variable `old` have a time, and later files of `new` have none | `new` got the times of `old` | The exemption for whole series needs their own coordinates |
| `missing_value` is a double or a text, and the coordinate has single precision | xarray moves it to the encoding without masking, so it matched | Declarations in the encoding count, in the variable's type |
| An unwritten element of a packed 16-bit index | -327.67 matched as 32.33 degrees | The default fill value is exempt only in a sorted index |
| Only `valid_min` or `valid_max` | -999 matched | The values supply the other limit |
| -99 beside `valid_range` 0 to 360 | It matched as 261 degrees | A slice that matches it raises. Dropping it would also drop the last station of a file with a wrong range |
| `slice(180, 90)` of a descending curvilinear longitude | The complement, while a latitude gave the range | It raises, as on an axis |
| `c0.25/h0.1` to `c0.5/h0.10` | Ranks 1 and 10 discarded the reading as fractions for the whole name, so 0.5 came first | A reading is discarded for one field |
| `6h`, `12h`, `1d` | `1d` came first | Numbers with different suffixes do not replace the text order |
| A glob with `..` | No match | It raises |

A direct read without a leader listed its ranges in `RetryError`, but logged no warning. It now logs one for each failed read.

**Not changed.** A coordinate of `concat_dim` confirms an index even if it may be a counter: xarray combines by it too, and members are
numbered in the same way. Column numbers up to 360 cannot be told from a regional grid. Patterns of `get` and `cat` match hidden files, since
released programs copy Zarr stores with them.

## Errors under zarr-python 2

Choosing the base class by the installed zarr broke the documented `except OSError` wherever zarr 2 was merely installed, which was not
intended. It also returned fill values if zarr 2 was installed after `import cep`, as in a notebook.

| Option | Verdict |
|---|---|
| Return to a plain `RuntimeError` | Compatible, but `except CepError` and `.ranges` fail again after an unrelated import |
| Patch zarr's `FSStore` | It cannot see cep below an archive or another unknown layer |
| Keep the base class, make each instance an `OSError` too, and remove that in the filesystem while zarr 2 is imported | Chosen. `except CepError`, and each clause that the released documentation permits, catch the error |

The cost is that `type(error)` is a subclass of the same name where zarr 2 is installed, so one test now compares that name.

## Speed

CPU seconds of one slice of 13 million curvilinear points, three runs each on a loaded machine.

| Slice | d4e35c2 | Before | After |
|---|---|---|---|
| Longitude, -60 to 20 | 0.18 to 0.19 | 0.40 to 0.42 | 0.27 |
| Longitude, 160 to -160 | 0.18 | 0.38 | 0.32 to 0.34 |
| Latitude | 0.03 | 0.22 to 0.23 | 0.08 |

The coordinate is no longer copied if it has no fill value, and the mask is no longer written through `flat`. The rest is the search
for fill values and the checks of plausibility and direction.

## Tried without a finding

- 60 random boxes of a real NEMO grid, against a mask in xarray; 19 patterns with unusual characters, and globs behind four layers of fsspec.
- Twelve downloads that d4e35c2's Python code wrote through the current binding open with the same values. Their calls resume, except two that the rules now refuse.
- A failure of each call behind `glob`, `find`, `walk`, `expand_path`, `isdir` and `lexists`, which is now `test_listings`.
- 26 spellings of a configuration file: each was read correctly, or refused with its cause.

## Changed tests

| Test | Verdict |
|---|---|
| Scripts and tests that now pass `share_index` | Right: their files have no label, and the data and expected values are the same |
| Descending bounds expect `ValueError` | Right: the documented rule has changed |
| `test_labels.py` to `test_shared_indexes.py` | As strict without a label, but it lost the comparison of attributes and vectors beside a counter. Restored |
| `test_zarr_2_sees_an_os_error_only_for_an_absent_chunk` | It was not wrong. Restored; `on_error="return"` may return the `RuntimeError`, which zarr 2 raises |
| `test_unselected_label_separates_steps`, `test_blocks_warn_only_of_selected_bytes` | As strict: the error comes earlier, and the second warning is the new confirmation |
| `loss_terminates_dask_workers.py` | Right: it closes its files only after all checks |

A second model read the three tests that this review changed itself (82e1271).

| Test | Verdict |
|---|---|
| `test_exception_types_do_not_depend_on_imports`, now `test_only_the_filesystem_under_zarr_2_raises_no_os_error` | The old one was wrong: it required that no error be an `OSError` where zarr 2 is only installed, against the released documentation. The new one keeps its check under an imported zarr 2, and has eight cases in place of two |
| `test_cat_ranges_reports_each_error_at_its_index` | As strict: the class and its name exclude every other error type |
| `test_ranges_survive_pickling` | Weaker, since any subclass passed. It now compares the name too |
