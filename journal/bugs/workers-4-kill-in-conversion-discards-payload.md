# A kill while the payload became a tree discarded the durable bytes

A tester, which is a model, found it by a kill at each rename of a conversion. The rerun resumed 0 of 1.4 MB.

**Cause.** The move takes two renames, and nothing recovered the state between them.

**Fix.** The tree is built as `payload.converted`. The next run renames it if `payload` is absent, and deletes it otherwise.

**Test.** `kill_in_conversion_discards_payload.py`.
