//! `zroute_status`, and the barrier that keeps panics out of C.

use std::ffi::{CStr, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};

use zroute_table::LookupError;

/// An integer rather than an enum, because C may pass any value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub(crate) struct Status(c_int);

impl Status {
    pub(crate) const OK: Self = Self(0);
    pub(crate) const NO_ROUTE: Self = Self(1);
    pub(crate) const STALE: Self = Self(2);
    pub(crate) const STALE_NO_ROUTE: Self = Self(3);
    pub(crate) const HOST_CONFLICT: Self = Self(4);
    pub(crate) const ERROR_ARGUMENT: Self = Self(-1);
    pub(crate) const ERROR_IO: Self = Self(-2);
    pub(crate) const ERROR_FORMAT: Self = Self(-3);
    pub(crate) const ERROR_VERSION: Self = Self(-4);
    pub(crate) const ERROR_CORRUPT: Self = Self(-5);
    pub(crate) const ERROR_INTERNAL: Self = Self(-6);

    #[inline]
    pub(crate) fn from_lookup<T>(result: &Result<T, LookupError<T>>, has_route: bool) -> Self {
        match (result, has_route) {
            (Ok(_), true) => Self::OK,
            (Ok(_), false) => Self::NO_ROUTE,
            (Err(LookupError::Stale(_)), true) => Self::STALE,
            (Err(LookupError::Stale(_)), false) => Self::STALE_NO_ROUTE,
            (Err(LookupError::Corrupt), _) => Self::ERROR_CORRUPT,
        }
    }

    pub(crate) fn get_description(self) -> &'static CStr {
        match self {
            Self::OK => c"success",
            Self::NO_ROUTE => c"no routable instance matches",
            Self::STALE => c"the routes are stale: the agent is down, hung or catching up",
            Self::STALE_NO_ROUTE => c"no last known route matches, and the agent is down, hung or catching up",
            Self::HOST_CONFLICT => c"rows of several apps list the host",
            Self::ERROR_ARGUMENT => {
                c"invalid argument: a NULL pointer, invalid UTF-8, a query's size, split or flags, or over 32 excluded routes"
            }
            Self::ERROR_IO => c"cannot open the route table",
            Self::ERROR_FORMAT => c"the file is not a complete route table",
            Self::ERROR_VERSION => c"the route table has another format version than the library",
            Self::ERROR_CORRUPT => c"the route table is corrupt",
            Self::ERROR_INTERNAL => c"internal error in libzroute",
            _ => c"unknown status",
        }
    }
}

/// Runs the body of an exported function. A reader changes no shared state, so a table stays usable after a panic.
#[inline(always)]
pub(crate) fn catch_panic(body: impl FnOnce() -> Result<Status, Status>) -> Status {
    let (Ok(status) | Err(status)) = catch_unwind(AssertUnwindSafe(body)).unwrap_or(Err(Status::ERROR_INTERNAL));
    status
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_a_status() {
        assert_eq!(catch_panic(|| panic!("planted")), Status::ERROR_INTERNAL);
    }
}
