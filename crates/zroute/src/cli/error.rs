//! The results of commands and their exit codes.

use std::io::{self, ErrorKind};
use std::process::ExitCode;

use zroute_client::{ErrorBody, ErrorDetail};

use super::output::{encode_json, escape_text, print_diagnostic};

const EXIT_NEGATIVE: u8 = 1;
/// The code that clap uses for usage errors.
const EXIT_INVALID: u8 = 2;
const EXIT_UNREACHABLE: u8 = 3;
const EXIT_REFUSED: u8 = 4;
const EXIT_IO: u8 = 5;

/// The result of a command that ran to completion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Success,
    /// The checked condition does not hold: not ready, not routed, not complete or not consistent.
    Negative,
}

impl Outcome {
    pub(super) fn from_condition(condition: bool) -> Self {
        if condition { Self::Success } else { Self::Negative }
    }
}

/// A command's failure.
#[derive(Debug, thiserror::Error)]
pub(super) enum Error {
    /// An argument or input file is invalid. Nothing was changed.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Client(#[from] zroute_client::Error),
    /// The agent has confirmed a write, and has then not answered the wait for it.
    #[error("the write is saved as version {version}, but the wait for it has failed: {cause}")]
    WaitFailed { version: u64, cause: Box<Self> },
    /// A transaction of a series has failed.
    #[error("{stored_count} of {batch_count} transactions are stored, and the next has failed: {cause}")]
    PartlyApplied { stored_count: usize, batch_count: usize, cause: zroute_client::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Returns the exit code and the `code` field of the JSON error.
    fn get_codes(&self) -> (u8, &str) {
        match self {
            Self::Invalid(_) => (EXIT_INVALID, "invalid"),
            Self::Client(zroute_client::Error::Api { code, .. })
                if matches!(&**code, "unknown_host" | "host_conflict") =>
            {
                (EXIT_NEGATIVE, code)
            }
            Self::Client(zroute_client::Error::Api { status: 400 | 404 | 413, code, .. }) => (EXIT_INVALID, code),
            Self::Client(zroute_client::Error::Api { code, .. }) => (EXIT_REFUSED, code),
            Self::Client(zroute_client::Error::MetadataDropped { .. }) => (EXIT_NEGATIVE, "metadata_dropped"),
            Self::Client(_) => (EXIT_UNREACHABLE, "unreachable"),
            Self::WaitFailed { .. } => (EXIT_NEGATIVE, "wait_failed"),
            Self::PartlyApplied { .. } => (EXIT_REFUSED, "partly_applied"),
            Self::Io(_) => (EXIT_IO, "io"),
        }
    }

    fn get_hint(&self) -> Option<&'static str> {
        match self {
            Self::Client(zroute_client::Error::Connect { .. }) => {
                Some("start the agent, or select another one with --api-addr or ZROUTE_API_ADDR")
            }
            Self::Client(zroute_client::Error::Api { status: 401, .. }) => {
                Some("pass the agent's token with --api-token-file or ZROUTE_API_TOKEN_FILE")
            }
            Self::PartlyApplied { .. } => Some("remove the cause, and repeat the command"),
            Self::WaitFailed { .. } => Some("repeat the wait with `zroute wait`"),
            _ => None,
        }
    }
}

/// Prints a failure to standard error, in the API's error format if `json` is true, and returns the exit code.
pub(super) fn report_result(result: Result<Outcome, Error>, json: bool) -> ExitCode {
    let error = match result {
        Ok(Outcome::Success) => return ExitCode::SUCCESS,
        Ok(Outcome::Negative) => return EXIT_NEGATIVE.into(),
        // The reader, such as `head`, has all the output that it needs.
        Err(Error::Io(error)) if error.kind() == ErrorKind::BrokenPipe => return ExitCode::SUCCESS,
        Err(error) => error,
    };
    let (exit_code, code) = error.get_codes();
    if json {
        let error = ErrorDetail { code: code.to_owned(), message: error.to_string() };
        print_diagnostic(format_args!("{}", encode_json(&ErrorBody { error })));
    } else {
        print_diagnostic(format_args!("error: {}", escape_text(&error.to_string())));
        if let Some(hint) = error.get_hint() {
            print_diagnostic(format_args!("hint: {hint}"));
        }
    }
    exit_code.into()
}
