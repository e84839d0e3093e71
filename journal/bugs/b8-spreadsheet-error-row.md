# B8: a row that starts with a spreadsheet's error value was skipped

**Found by.** The model tester `clients`.

**How it showed.** With the row `#N/A,100`, `cep get` exited with 0 without that range.

**Cause.** Any row that starts with `#` and has fewer than two numbers counted as a comment.

**Fix.** A value such as `#N/A` or `#WERT!`, or `###` before another value, makes the row a range, which then fails to parse.

**Cost.** A comment such as `#TODO!` is now an error.

**Test.** `error_value_of_a_spreadsheet_is_no_comment`; `python/spreadsheet_error_row_is_skipped.py`.
