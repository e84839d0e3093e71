# Bug 76: a non-blocking pipe cut lines after 64 KiB

**Found by.** The model tester `worker`.

**How it showed.** The report and the last JSON line were invalid.

**Cause.** EAGAIN was treated like a closed pipe.

**Fix.** Lines and logs use the stream's writer, which polls.

**Test.** `standard_streams::full_nonblocking_pipe_gets_every_line_before_those_of_the_command`;
`worker/nonblocking_stdout_truncates_json.py`.
