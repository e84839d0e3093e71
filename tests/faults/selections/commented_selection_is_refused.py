"""Selection files in the standard column order exit with 2.

docs/cli.md says that rows starting with `# ` and titles are skipped.
CONTROL=1 omits the first line of each file.
Expected: status 0 and the selected bytes.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.selection_cases import run_cases

A = "a.bin"
STRIDED = [(A, 5, 10), (A, 105, 10)]
NESTED = [*STRIDED, (A, 1005, 10), (A, 1105, 10)]
CASES = [
    ("# offset length [stride count]...\n5,10,100,2\n", STRIDED),
    ("# offset length row_stride rows level_stride levels\n5,10,100,2,1000,2\n", NESTED),
    ("# offset length stride count\n5,10,100,2,1000,2\n", NESTED),
    ("# offset and length in bytes\n5,10,100,2,1000,2\n", NESTED),
    ("# offset length\n0,2\n5,10,100,2\n", [(A, 0, 2), *STRIDED]),
    ("# [file] offset length\n5,10\na.bin,105,10\n", STRIDED),
    ("Basin 3 2020\n5,10,100,2\n", STRIDED),
    ("5 , 10\n105 , 10\n", STRIDED),
]
if IS_CONTROL:
    CASES = [(text.split("\n", 1)[1], ranges) for text, ranges in CASES[:-1]]
results = run_cases([(text, [A], ranges) for text, ranges in CASES])
failure_count = sum(not is_right for _, is_right in results)
exit_with_verdict(failure_count > 0, f"{failure_count} of {len(CASES)} files fail")
