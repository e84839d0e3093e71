//! `cep verify`.

use std::path::PathBuf;

use anyhow::Result;
use cep_store::worker::{StoreError, verify_output};

use crate::terminal::print_line;

/// Check a complete output against the checksums of its version, without a cluster
///
/// Needs the state directory OUTPUT.cep that `cep get` left beside it. Exits with 1 if the output
/// has changed, and with 2 if it or its state is missing.
#[derive(clap::Args)]
pub struct Arguments {
    /// The --output of an earlier `cep get`
    output: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let verified = verify_output(&arguments.output).map_err(|error| match error {
        StoreError::OutputMismatch { .. } => cep_peer::Error::other(error),
        _ => error.into(),
    })?;
    print_line(format_args!(
        "{} is intact: {} bytes of {}, digest {}",
        arguments.output.display(),
        verified.requested_bytes,
        verified.version.name,
        verified.version.format_digest()
    ));
    Ok(())
}
