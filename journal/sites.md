# Locations for readers without a planner, and caches per site

## Problem

A direct reader with a replica at its own site pulled half of its bytes from another. With the holder and all readers at one site, hot data was
cached on idle nodes of another, and the last of six readers took 47 s in place of 6.2 s. A remote reader's repeated reads all crossed its link.

## Decisions

- **Record pages carry the holders' locations,** from a table in the leader's memory. Replicating them would change the stored format. The price is that a
  lookup just after an election may lack them.
- **A reader rotates only among the nearest holders.** Comparisons and failures still lead to the others.
- **Each site has its own instance of the cache placement,** and a holder has one record of demand per remote site. A pull states the hash of its outermost
  label. The alternative, one table with a key per site, would have changed every function of the placement. Caches at every level of the location
  were rejected: a rack's one node would serve what many holders served before.
- **Remote bytes cross twice, not once.** Once would mean to cache on the first read, and so to store everything that is read only once.
- **A stated rate replaces the estimate** of a location's link. It is a planner setting, because every scheduler needs it and no peer does.

On the 10 seeds with racks among 801 to 840 of the family, the true rates take the geometric mean over the floor from 1.427 to 1.369, and seed 837
from 2.24 to 1.83. The other changes were tested for the bytes that each node sends (`crates/cep/tests/cluster/locations.rs`), and not timed over a slow link.

## What remains

- The estimate without a stated rate is unchanged.
- A scheduled request at a remote site may use a cache at the holder's site. No holder then sees its demand, so its own site does not cache those lines.
- A direct read whose near holder is busy tries a remote one before it asks the leader.
