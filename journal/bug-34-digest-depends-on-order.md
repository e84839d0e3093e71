# Bug 34: the digest depended on the order of the parts

**Found by.** The model tester `publishing`, with `tests/faults/publishing/same_parts_yield_different_digests.py`. A
removed name could not be sealed again.

**Cause.** Parts with the same first byte kept the order of their nodes and publications, which shaped the extents of
the segments.

**Fix.** Such parts are ordered by their encoding. That is one of the orders that could occur before, so a digest that
did not depend on the order is unchanged.

**Alternatives.** Trying the old order for a removed name would succeed only with the same node IDs and the same order
of publishers.

**Cost.** A name that e2b03d5 has sealed with an order-dependent digest and then removed may need a new version name.

**Test.** `order_of_the_parts_changes_no_segment` in `cep-layout`.
