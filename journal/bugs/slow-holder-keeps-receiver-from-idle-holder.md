# A holder with a slow link keeps a receiver from idle holders

**Open.** It is in 9f269689 too.

**Found by** a tester (a model) of [the window of an agent's tasks](../task-order.md), which made it much worse. Without that window, its script still failed now and then:
in 3 of 11 runs on a loaded machine, in 4 of 102 runs with small variations, and in 3 of 14 runs of 6d895e40.

**How it shows.** A receiver needs bytes of a holder whose link has 100 kbit/s, and of a healthy one. If it has only the slow holder's assignments for a few seconds, the healthy holder then gets none.
In a failed run of the tester's script, the status showed 5 MB assigned at the slow holder, and nothing at two idle ones, for over 30 s.

**Cause,** from that status and the code. The slow holder's delay is on the path, so it seems to have free capacity. Its late assignments therefore lower the estimated rate of the *receiver*.
At that rate the assignments that the receiver already has fill its window (`Budget::compute`), so it takes no other.

**No fix was tried.** It was found after the last change of the planner that could still be measured. Two directions: late assignments of one source lower the receiver's rate only if those of another are late too;
or they stop counting toward the window while a source without an assignment has needed bytes. Both must keep a really slow receiver from collecting assignments at every holder.

**Test.** `progress/slow_holder_keeps_receiver_from_idle_holder.py` forces that state with one download, by starting the healthy holder 3 s late. It fails 20 of 20 runs, and its control completes in 2 s.
With a longer wait, the healthy bytes took 20 to 31 s in 8 runs, and over 40 s in 4. With 9f269689 they took over 40 s in all 3.
It replaces the tester's script, `slow_holder_blocks_later_tasks_of_agent.py` of commit c4b6e40b, which needs a race to reach the same state.
