# Bug B5: `download_dataset` replaced another file than `output`

**Found by.** The model tester `clients`, with `tests/faults/python/parent_of_link_overwrites_other_file.py`.

**Cause.** `os.path.abspath` removes `link/..` without following the link. The path of the configuration had the same defect.

**Fix.** Both keep `..`. No attempt failed, and it costs nothing.

**Test.** `test_parent_of_a_link_is_that_of_its_target`.
