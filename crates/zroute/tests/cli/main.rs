//! The command line, against real agents.

mod command;
mod commands;
mod dev;
mod waits;
