"""Selection files that exit with 0 and other bytes than they select.

CONTROL=1 uses the plain form of each file.
Expected: the selected bytes, or status 2.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.selection_cases import run_cases

A, B = "a.bin", "b.bin"
CASES = [
    ("# offset,length\n5,10\n# size, start of the second basin\n200,50\n", [A], [(A, 5, 10), (A, 200, 50)]),
    ("# length0,offset0\n10,500\n", [A], [(A, 500, 10)]),
    ("# name offset length\na.bin,0,10\nb.bin,100,20\n", [A, B], [(A, 0, 10), (B, 100, 20)]),
    ("name,offset,length\na.bin,0,10\nb.bin,100,20\n", [A, B], [(A, 0, 10), (B, 100, 20)]),
    ("# nbytes offset\n10 500\n", [A], [(A, 500, 10)]),
    ("#length offset\n10,500\n", [A], [(A, 500, 10)]),
    # numpy.savetxt(delimiter=",", header="length offset", comments="")
    ("length offset\n10,500\n", [A], [(A, 500, 10)]),
]
if IS_CONTROL:
    CASES = [("".join("{},{},{}\n".format(*row) for row in ranges), [], ranges) for _, _, ranges in CASES]
wrong_count = sum(status == 0 and not is_right for status, is_right in run_cases(CASES))
exit_with_verdict(wrong_count > 0, f"{wrong_count} of {len(CASES)} files yield wrong bytes with status 0")
