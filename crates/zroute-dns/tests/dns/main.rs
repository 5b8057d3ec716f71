//! The DNS server over real sockets, with a table that the test writes.

mod client;
mod protocol;
mod proxy_view;
mod records;
#[path = "../../../../tests/support/table.rs"]
mod table;
mod truncation;
