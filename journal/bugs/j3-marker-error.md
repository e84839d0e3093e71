# J3: an error on a marker dropped an acknowledged publication

**Found by.** The model tester `check-repairs`, with `marker_error_drops_acknowledged_publication.py`: an old disk, and
one EIO at the start.

**Cause.** The node only logged that it could not remove an undecided marker, and later took it for that of a killed
publisher.

**Fix.** The node remembers the markers of its start, and interprets no marker until it has resolved those.

**Alternatives.** Failing the start also worked, but made every sealed version of the node unavailable.

**Cost.** Seals that need the node fail while such a marker is unreadable.

**Test.** `marker_that_was_unreadable_at_the_start_is_not_taken_for_a_killed_publisher` in `cep-store`.
