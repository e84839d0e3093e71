# 141: slices of coordinates with nested dimensions depended on their order

**Found by** a tester (a model).

**How it showed.** A WRF selection was refused if it named `XTIME` last. In the other order, the masks were not intersected.

**Cause.** Only masks with equal dimensions were intersected. The others were applied one after the other.

**Fix.** All masks that share a dimension are intersected, after the other indexers have reduced them.

**Tests.** `test_masks_with_common_dimensions_intersect_in_any_order` and `order_of_coordinate_slices_is_refused.py`.
