# K37: the target of a swapped-in link left the node

**Found by.** A model's review of 76973b8, from reading the code.

**Cause.** A node sent what it read at a published path, and left the verification to the receiver. Whoever can write to
the directory could so obtain blocks of any file that the node may read.

**Fix.** At each `open`, the node compares the inode with the published one, and the path in `/proc/self/fd` with the
canonical one. If either differs, it verifies every block against the root before it sends it.

**Alternatives.** Refusing links would stop serving data that was moved and linked. Trusting a file after the monitor
has hashed it races with a second swap.

**Cost.** A replaced or linked file is hashed again for each block, until it is published again.

**Test.** `no_byte_of_a_link_target_is_sent_unless_it_has_the_sealed_content` in `cep-store`.
