//! The rows of a run and the writes that each owner makes.

pub(crate) mod actions;
pub(crate) mod address;
pub(crate) mod dataset;
pub(crate) mod malformed;
pub(crate) mod model;
