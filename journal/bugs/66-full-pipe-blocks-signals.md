# Bug 66: a full JSON pipe blocked `--timeout` and SIGTERM

**Found by.** The model tester `worker`. The model tester `operator` found the same for a leader whose stderr is on a
blocked disk.

**How it showed.** The worker ran until SIGKILL. The leader kept leading, and every seal hung.

**Cause.** Lines were written by the threads that do the work.

**Fix.** `cep get` queues text that may block for a thread that starts on demand, and waits for it for at most 5 s after
an interruption. Servers queue every log line, and drop lines beyond 10,000. The first fix still wrote a short line to a
regular file directly, so a blocked disk under its log blocked `cep get`. All text for a file is now queued.

**Cost.** One thread per server, and per worker that logs to a file.

**Test.** `standard_streams::full_pipe_blocks_neither_the_timeout_nor_a_signal`;
`worker/full_json_pipe_blocks_termination.py`; `worker/blocked_log_file_blocks_termination.py`;
`operator/blocked_stderr_hangs_leader.py`.
