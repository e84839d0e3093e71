//! Exit statuses, and the status of each error.

use cep_peer::{ClientError, ErrorKind};
use cep_transport::ConfigError;

use crate::terminal::{escape_controls, print_diagnostic};

pub const SUCCESS: u8 = 0;
pub const ERROR: u8 = 1;
pub const INVALID: u8 = 2;
pub const UNAVAILABLE: u8 = 3;
pub const RETRY: u8 = 4;

/// Returns an error that leads to the status [`INVALID`].
pub fn build_invalid_error(message: impl std::fmt::Display) -> anyhow::Error {
    cep_peer::Error::invalid(message).into()
}

/// Returns the error for an input file that cannot be read because of `cause`. It leads to the
/// status [`INVALID`] only if the path or the content is wrong, since other causes may pass.
pub fn build_input_error(cause: &std::io::Error, message: impl std::fmt::Display) -> anyhow::Error {
    use std::io::ErrorKind::{
        InvalidData, InvalidFilename, InvalidInput, IsADirectory, NotADirectory, NotFound,
        PermissionDenied,
    };
    match cause.kind() {
        InvalidData | InvalidFilename | InvalidInput | IsADirectory | NotADirectory | NotFound
        | PermissionDenied => build_invalid_error(message),
        _ => cep_peer::Error::other(message).into(),
    }
}

/// Returns `error` with its class, and with its causes in the message.
pub fn convert_error(error: &anyhow::Error) -> cep_peer::Error {
    let is_invalid = match error.downcast_ref::<ConfigError>() {
        Some(error) => !matches!(
            error,
            ConfigError::Io { .. } | ConfigError::ClockAccess { .. } | ConfigError::Certificate(_)
        ),
        None => error
            .downcast_ref()
            .is_some_and(cep_scheduler::Error::is_invalid),
    };
    let default_kind = if is_invalid {
        ErrorKind::Invalid
    } else if let Some(cep_scheduler::Error::NoLeader) = error.downcast_ref() {
        ErrorKind::Retry
    } else {
        ErrorKind::Other
    };
    let peer_error = match error.downcast_ref() {
        Some(ClientError::Failed(error)) => Some(error),
        _ => error.downcast_ref(),
    };
    let kind = peer_error.map_or(default_kind, cep_peer::Error::kind);
    cep_peer::Error::new(kind, format_args!("{error:#}"))
}

/// Prints `error` with its causes, and returns its exit status.
pub fn report_error(error: &anyhow::Error) -> u8 {
    let error = convert_error(error);
    let message = error.to_string();
    let lines: Vec<_> = message.lines().map(escape_controls).collect();
    print_diagnostic(format_args!("error: {}", lines.join("\n")));
    get_status(error.kind())
}

/// Returns the exit status of an error of `kind`.
pub fn get_status(kind: ErrorKind) -> u8 {
    match kind {
        ErrorKind::Invalid | ErrorKind::NotFound => INVALID,
        ErrorKind::Unavailable => UNAVAILABLE,
        ErrorKind::Retry => RETRY,
        ErrorKind::Cancelled | ErrorKind::Other => ERROR,
    }
}

/// Returns the `state` in the last JSON line of a command that has ended with `error`.
pub fn get_state_name(error: Option<&cep_peer::Error>) -> &'static str {
    match error.map(cep_peer::Error::kind) {
        None => "complete",
        Some(ErrorKind::Unavailable) => "unavailable",
        Some(ErrorKind::Invalid | ErrorKind::NotFound) => "invalid",
        Some(ErrorKind::Retry) => "retry",
        Some(ErrorKind::Cancelled) => "cancelled",
        Some(ErrorKind::Other) => "error",
    }
}
