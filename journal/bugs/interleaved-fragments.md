# A node denied bytes that it had in another fragment

**Found by.** The model tester `operator`, as a lead. With 64 interleaved replicas on one node, 32 MiB took 34 s. No run had a
false report, but each pull was answered with a false `NotPublished`.

**Cause.** A block was read from one copy.

**Fix.** The node verifies the share of each copy, and combines their proofs. That download now took 0.3 s. The server first
reads each further file by itself, so that a blocked one is not charged to another.

**Test.** `interleaved_fragments_serve_a_block_together` in `cep-store`.
