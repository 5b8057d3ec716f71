//! The errors of readers and of the writer.

use std::{io, path::PathBuf};

use crate::{MAX_OWNERS, MAX_REGIONS, MAX_ROWS, layout::header::FORMAT_VERSION};

/// The table has no room for a request. No row, owner or region was changed.
#[derive(Debug, thiserror::Error)]
pub enum CapacityError {
    /// The table already holds [`MAX_OWNERS`] owners.
    #[error("the route table holds its maximum of {MAX_OWNERS} owners")]
    Owners,
    /// The table already holds [`MAX_REGIONS`] regions.
    #[error("the route table holds its maximum of {MAX_REGIONS} regions")]
    Regions,
    /// The changes could take the table past [`MAX_ROWS`] rows.
    #[error("the route table would exceed its maximum of {MAX_ROWS} rows")]
    Rows,
    /// The file system is full, or the file has reached its maximum size.
    #[error("cannot grow the route table to {byte_count} bytes: {cause}")]
    Storage {
        /// The file size that was needed.
        byte_count: usize,
        /// The error of the file system.
        cause: io::Error,
    },
}

impl From<CapacityError> for io::Error {
    fn from(error: CapacityError) -> Self {
        Self::new(io::ErrorKind::StorageFull, error)
    }
}

/// A file cannot be read as a route table.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum OpenError {
    #[error("cannot open route table {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path:?} is not a route table")]
    Foreign { path: PathBuf },
    #[error("route table {path:?} is truncated: it has {byte_count} bytes, expected at least {expected_byte_count}")]
    Truncated { path: PathBuf, byte_count: usize, expected_byte_count: usize },
    #[error("route table {path:?} has format version {version}, expected {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u64 },
}

/// A lookup has no current answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookupError<T> {
    /// The agent has not renewed the table within [`STALE_TIMEOUT`](crate::STALE_TIMEOUT), or the lookup selects no live
    /// route and the table is incomplete. Holds the last known answer.
    #[error("the route table is stale: the agent is down, hung or catching up")]
    Stale(T),
    /// Something other than the agent has modified the file.
    #[error("the route table is corrupt")]
    Corrupt,
}

impl<T> LookupError<T> {
    /// Returns the last known answer of a stale table. Pass it to [`Result::or_else`] to keep serving.
    pub fn into_last_known(self) -> Result<T, Self> {
        match self {
            Self::Stale(answer) => Ok(answer),
            Self::Corrupt => Err(self),
        }
    }
}

/// A read met words that are not a valid structure: they were reused during the read, or the file is corrupt.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InvalidRead;

pub(crate) type ReadResult<T> = Result<T, InvalidRead>;
