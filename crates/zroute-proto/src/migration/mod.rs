//! The readers of what releases 0.1.0 to 0.3.0 have logged. All of a name's earlier changes become dots of
//! [`WriterId::LEGACY`](crate::WriterId::LEGACY), so every node converts them alike and none fetches anything.

pub(crate) mod log;
