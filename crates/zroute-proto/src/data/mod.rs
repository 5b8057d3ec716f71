//! Rows, versions and the merge rule. Nothing here knows about peers or time.

pub(crate) mod archive;
pub(crate) mod change;
mod change_columns;
pub(crate) mod change_set;
mod check_results;
mod columns;
pub(crate) mod compression;
mod decoder;
mod encoder;
pub(crate) mod health;
mod id_set;
mod item_columns;
pub(crate) mod label;
pub(crate) mod order;
pub(crate) mod page;
pub(crate) mod pinned_rows;
pub(crate) mod planned_changes;
pub(crate) mod recovery;
pub(crate) mod replica;
pub(crate) mod rope;
pub(crate) mod snapshot;
pub(crate) mod store;
pub(crate) mod stream;
pub(crate) mod transaction;
pub(crate) mod version_set;
pub(crate) mod withdrawals;
mod zstd_frame;
