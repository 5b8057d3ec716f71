//! Authoritative DNS for `zroute.internal`, answered from the route table over UDP and TCP.
//!
//! [`DnsServer::start`] serves a pair of sockets until the server is dropped. Every query
//! reads the table and nothing is cached, so an answer is never older than the table.
//! `docs/dns.md` lists the names and response codes.

#![forbid(unsafe_code)]

mod name;
mod request;
mod responder;
mod response;
mod server;
mod statistics;
mod tcp;
mod udp;
mod zone;

pub use server::{DnsServer, DnsSockets};
pub use statistics::DnsStatistics;
pub use tcp::get_tcp_connection_limit;
pub use zone::MAX_ANSWER_INSTANCES;
