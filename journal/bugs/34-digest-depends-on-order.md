# Bug 34: the digest depended on the order of the parts

**Found by.** The model tester `publishing`, with `tests/faults/publishing/same_parts_yield_different_digests.py`. A
removed name could not be sealed again.

**Cause.** Parts with the same first byte kept the order of their nodes and publications, which shaped the extents of
the segments.

**Fix.** Such parts are ordered by their encoding. That is one of the orders that could occur before, so a digest that
did not depend on the order is unchanged.

**Alternatives.** At first, a name that e2b03d5 had sealed and removed could not be sealed again, as the model tester
`check-nodes` showed. If the digest does not match a removed name, the seal now also tries the former order.

**Cost.** Such a seal takes twice as long. In a new cluster, the same parts can have another digest than under e2b03d5.

**Test.** `order_of_the_parts_changes_no_segment` in `cep-layout`.

The tester's fuzzer, driven through the command line, still found two digests in 7 of 26 cases, and in none of 65 once no
part covered another. A part that a later one replaces on its node is not among the sealed parts.

**Open.** That remainder follows from two promises, so `tests/faults/publishing/covered_part_changes_digest.py` is expected to
fail. To keep the cuts of the earlier part would break replacement, and change the digest after every corrected
publication. To ignore the cuts of the later one would leave its file without a whole segment, and so unserved, as in bug 15.
The seal leaves the version open, and publishing the covered part again restores the digest.

Three more designs were rejected on paper. Serving the covered part as a fragment would cost one tree and the edge groups of its
whole segment for each such file, so 1,000 tiles beside their whole file could take 1,000 times its size. Ignoring it only if
it is in the same file would change digests, and leave the bug for other files. Trying both orders for a removed
name needs one attempt for each combination of files.
