//! The xDS server over a real gRPC connection, with a table that the test writes.

mod client;
mod grpc_clients;
mod protocol;
mod resources;
#[path = "../../../../tests/support/table.rs"]
mod table;
