//! The extension module `cep._native`, a thin binding of [`cep_peer::Client`] and of the `cep`
//! command. The public Python API is in `python/cep`, and `_native.pyi` there has the signatures.
//!
//! No thread of this module ever acquires the GIL: a caller either waits for an
//! [`Operation`](operation::Operation) itself, or collects it from a
//! [`CompletionQueue`](completion::CompletionQueue).

mod buffer;
mod client;
mod completion;
mod convert;
mod errors;
mod hdf5;
mod logging;
mod operation;
mod runtime;
mod stream;

use pyo3::prelude::*;

#[pymodule(gil_used = true)]
mod _native {
    use std::ffi::OsString;

    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        client::Client, completion::CompletionQueue, convert::has_overlap,
        convert::is_version_name, hdf5::Hdf5Scan, hdf5::scan_hdf5, logging::log_warnings,
        operation::Operation, stream::Stream,
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// Makes clients start their agent with `program` and `program_arguments`.
    #[pyfunction]
    fn set_agent_command(program: OsString, program_arguments: Vec<OsString>) {
        cep_peer::set_agent_command(program, program_arguments);
    }

    /// Runs the command line `arguments` and returns its exit status. `program` with
    /// `program_arguments` starts another instance of the command.
    #[pyfunction]
    fn run_command(
        py: Python<'_>,
        arguments: Vec<OsString>,
        program: OsString,
        program_arguments: Vec<OsString>,
    ) -> u8 {
        let launcher = cep::Launcher::Embedded {
            program,
            arguments: program_arguments,
        };
        py.detach(|| cep::run(arguments, &launcher))
    }
}
