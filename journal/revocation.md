# Revocation of credentials

**Decision.** The replicated state maps a name to a time, and a credential of that name is revoked
if it was issued at or before that time. Entries only grow, so a peer merges the list of any replica
without regard to terms. Replicas send the list on each session connection and at each change.

**Alternatives.**

- *A list of serial numbers (CRL).* `cep credential issue` works offline and keeps no record, so
  nobody knows the serials of a name.
- *A counter per name.* Issuing would need the cluster, also to replace an expired scheduler
  credential.
- *`notBefore` as the time of issue.* A host whose clock is behind would reject a new credential.
  The time is therefore in a second URI, and a certificate without it counts as issued at zero.

**Clocks.** The time is the later of the caller's and the leader's clock. An issuer whose clock is
ahead of both by more than the age of a credential would leave it valid; one that is behind issues
a revoked credential, which fails at its first use with a clear error.

**Open connections.** Each read and write of a TLS stream checks the other end's credential: one
atomic load and one reading of the clock. No service needs a timer or its own rule, and an idle
connection carries nothing. The server also checks in the handshake, where the alert tells the
client why.

**Not stored on nodes.** A node has no list until it reaches a replica, which it does within its
first second. A node that is cut off from all replicas after a restart accepts a revoked credential.
