# D10, J15: selections that were documented as possibly wrong

**Found by** two auditors of the tests and the journal (models), with leads from two testers.

**How it showed.** Column numbers in `degrees_east` wrapped, the -1 of an omitted subdomain was a position, and names of months sorted as text. A coordinate of
`concat_dim` that only counted records confirmed a step. Bounds that differed by rounding wrapped around the globe, and a station at -180 hid one at 180.

**Cause.** Each case has two meanings, and the code chose one.

**Fix.** The first four are refused where the two meanings give different results; [the decision](../python-identity-and-values.md) has the rules and what remains.
Bounds that are equal in single precision name one column, and only an index loses a repeated column.

**Tests.** `test_coordinates.py`, `test_calendar_words_have_no_order` and `test_coordinate_that_counts_records_yields_to_an_attribute`.
