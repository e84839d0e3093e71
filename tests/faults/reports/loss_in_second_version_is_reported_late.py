"""A read of more than 32 MiB from two versions reports the loss of the second one only after all bytes of the first have arrived.

Trigger: a reader has the members `ocean@v1/mean.nc` and `ocean@v2/mean.nc`, each on its own node. The holder of the second is
killed, and then the reader reads both at `download_limit`, at which the first member takes about 70 s.
Expected: a warning with `ranges` on the logger `cep`, or an exception, within 30 s. CONTROL=1 publishes both files in one
version.
"""

import logging
import signal
import threading
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

MEMBER_BYTES, DOWNLOAD_LIMIT, REPORT_TIMEOUT_S = 35_000_000, 500_000, 30


class ReportHandler(logging.Handler):
    def __init__(self):
        super().__init__()
        self.has_report = threading.Event()

    def emit(self, record):
        if getattr(record, "ranges", None):
            self.has_report.set()


def find_violations():
    with start_cluster(node_count=2) as cluster:
        versions, urls = ["ocean@v1", "ocean@v1" if IS_CONTROL else "ocean@v2"], []
        for index, version in enumerate(versions):
            path = cluster.create_directory() / f"mean-{index}.nc"
            xr.Dataset({"sst": ("x", np.full(MEMBER_BYTES // 4, index, "f4"))}).to_netcdf(path, format="NETCDF3_64BIT")
            cluster.publish_path(version, path, index)
            urls.append(f"cep://{version}/{path.name}")
        for version in set(versions):
            cluster.run_command("seal", version)
        reader = cep.DatasetReader(urls, concat_dim="member", storage_options={"download_limit": DOWNLOAD_LIMIT})
        handler, errors = ReportHandler(), []
        logging.getLogger("cep").addHandler(handler)

        def read_members():
            try:
                reader.read("sst")
            except Exception as error:
                errors.append(error)
            handler.has_report.set()

        cluster.send_signal("node-1", signal.SIGKILL)
        start_time, thread = time.monotonic(), threading.Thread(target=read_members, daemon=True)
        thread.start()
        assert handler.has_report.wait(140), "the read has neither ended nor reported a loss"
        delay_s = time.monotonic() - start_time
        thread.join(100)
        assert errors and isinstance(errors[0], cep.UnavailableError | cep.RetryError), errors
        print(f"the first report has come after {delay_s:.0f} s")
        if delay_s > REPORT_TIMEOUT_S + 5:
            yield f"the loss was first reported after {delay_s:.0f} s; expected at most {REPORT_TIMEOUT_S} s"


run_reproduction(find_violations)
