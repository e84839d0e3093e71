# An update reported only its probes, and then downloaded unchanged bytes

Two testers, which are models, found it. The report had 448 of 3,000,000 lost bytes. If the holder returned, the update received 33.6 MB in place of
66 kB.

**Cause.** Bytes under comparison were neither watched nor reported. To let the request end, a confirmed loss abandoned every comparison for good.

**Fix.** The worker watches and reports the bytes that wait for a probe, and they no longer keep a request from ending. The abandonment is gone.

**Tests.** `update_reports_only_probes.py`, `update_after_holder_reboot_downloads_unchanged_bytes.py`.
