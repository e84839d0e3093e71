# Waits for blocked files added up

**Found by:** Model testers (`record`, `review`).

**Symptom.** 83 s for 100 files, 45 s for six holders of one file, and 32 s for a holder that then paused.

**Cause.** A file is known to be blocked 5 s after its own first read, and the windows allow few pulls. A holder that failed before repeating its reply first had to fail a probe.

**Fix.** A newly blocked segment causes samples, which are pulls of one leaf outside the windows: from its other holders, and from 32 further segments of that holder. A negative reply is reported 3 s after it was due if its holder no longer answers. The three cases take 21.7, 20.5 and 20.9 s, and 1,000 files 21.7 s. K19 and K20 had this pattern, but were seen only once each.

Samples use up a blocked lane's threads sooner, so each mount of a version now has its own lane. Within one mount, K32 stays: 240 blocked threads leave none for its healthy files.

The first version ended up to 26 of 64 requests with status 3 on a holder with 0.05% of a core. We first blamed the change for bug 56; runs without a restart, and of the commit before it, showed that this was wrong. A thread that waited 5 s for a core looked blocked, and such a reply now covered its whole segment. A call whose thread is runnable is no longer blocked: 0 reports in 8 runs.

A model tester (`check-detector`) then ended 4 of 4 requests with one stall of 7 s on a disk with 0.25 s per read: the samples queued for over 5 s, counted as blocked, and caused more. A late return now restarts the time of the calls queued behind it. With that alone the requests completed, but in 108 s and with false reports. So a holder's own segments are sampled only after 6 s without a recovery, and a recovery ends the sharing of deadlines: 38 s and no report.

**Cost.** 32 small reads per blocked segment and worker.

**Tests.** `blocked_segment_reveals_the_others_of_its_disk_before_their_assignment`, `holders_of_a_blocked_file_are_tested_in_parallel`, `pause_of_a_holder_does_not_postpone_the_report_of_its_blocked_file`, `call_whose_thread_only_needs_a_core_is_not_blocked`, the three scripts of the bug, and `core/starved_holder_ends_requests.py`, whose fault showed the regression in about two thirds of the runs.
