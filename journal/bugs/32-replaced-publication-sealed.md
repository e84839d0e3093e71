# Bug 32: files of replaced publications were sealed

**Found by.** The model tester `publishing`, with `tests/faults/publishing/replaced_publication_is_sealed.py`.

**Cause.** Replacement was computed only among the latest publications of each path, so a part returned when the part
that had replaced it was superseded. A path was known only by its canonical form, so a redirected link counted as
another path.

**Fix.** The catalog and the node keep all successful publications until the seal, and each replaces the earlier ones
for good. A description has a second line with the given path, which leaves the encoding as it is. A binding still falls
back to replaced parts, for versions that e2b03d5 has sealed.

**Cost.** A dry run no longer frees the hashes of superseded publications.

**Test.** `file_that_a_superseded_publication_has_replaced_is_not_sealed` in the cluster tests.
`replaced_file_does_not_return_but_is_bound_if_it_was_sealed` and
`publication_replaces_those_of_its_given_path_and_of_its_target` in `cep-store`.

The model tester `operator` later noticed that `--as run/` and `--as run` did not replace each other. A publication now also has
a description with its trimmed name (`publication_replaces_those_with_another_spelling_of_its_name`). The given one stays,
so that it still replaces a publication from before an upgrade.
