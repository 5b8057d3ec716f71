//! Tests of the agent through its binary, its files and its HTTP API.

mod abandoned_writes;
mod access;
mod client;
mod configuration;
mod connections;
mod diagnostics;
mod fair_share;
mod faulty_peer;
mod harness;
mod health;
mod history;
mod hosts_and_ports;
mod invalid_writes;
mod lifecycle;
mod policy;
mod region_slots;
mod route_removal;
mod rows;
mod selection;
mod slow_readers;
mod stops;
mod storage;
mod upgrade;
mod watch;
mod watch_consistency;
mod watch_cursors;
