# Relays of lost cells wait for each other, and nobody confirms the loss

**Open. It is a regression since 9f269689,** seen only in the simulator so far.

**Found by** a run of the fault simulator on new seeds, after the work on speed. Seeds 7,400,000 to 7,499,999 violate liveness 7 times at c4b6e40b, 9 times at 6d895e40, and never at 9f269689.
So it predates that work. The simulator's seeds in CI do not show it.

**How it shows.** Only seed 7,300,181 was traced. The only holder has damaged some cells. Five workers need them, and make no progress for 35 s, when the checker ends the run. The planner assigns those cells
from one worker to another. Each pull is deferred and ends as `Unready`, about 500 times, and is assigned again at once. Other violations may have other causes: seed 7,320,293 has one stalled worker.

**Probable cause,** not confirmed by a bisection. Since [the fix of 147](147-loss-confirmed-beside-idle-relay.md), a worker confirms no loss while a relay that is not silent has an assignment of the reported bytes. A relay that only waits for those bytes
answers every pull, so it never stops counting.

**No fix was tried.** A relay that has ended a pull as `Unready` should not postpone the confirmation again. The planner should also not offer cut-through of a cell whose only source has already lacked it.

**Test.** `relays_of_damaged_cells_are_expected_to_wait_for_each_other`, in the simulator.
