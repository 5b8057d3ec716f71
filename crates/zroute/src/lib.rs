//! The zroute agent and command line.

#![forbid(unsafe_code)]

mod agent;
mod api;
pub mod cli;
pub mod config;
pub mod daemon;
pub mod dev;
mod follow;
mod health;
mod socket_activation;
mod status_page;
